package exec

import (
	"io"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// maxTemporaryFiles bounds the open temporary files of a session.
const maxTemporaryFiles = 512

// TemporaryFile is deleted by Close. Write appends, and may modify its argument.
type TemporaryFile interface {
	io.WriteCloser
	io.ReaderAt
}

// TemporaryFiles tracks the files of a session, since an execution can be abandoned at any row.
type TemporaryFiles struct {
	create func() (TemporaryFile, error)
	owners map[TemporaryFile]*State
}

// NewTemporaryFiles returns an empty set whose files come from create.
func NewTemporaryFiles(create func() (TemporaryFile, error)) *TemporaryFiles {
	return &TemporaryFiles{create: create}
}

func (f *TemporaryFiles) createFile(s *State) (TemporaryFile, error) {
	if len(f.owners) == maxTemporaryFiles {
		return nil, pgerror.New(pgerrcode.ProgramLimitExceeded, "a session may have at most %d temporary files",
			maxTemporaryFiles)
	}
	file, err := f.create()
	if err != nil {
		return nil, convertFileError(err)
	}
	if f.owners == nil { // Every statement checks the length, which a nil map has without a cache miss.
		f.owners = map[TemporaryFile]*State{}
	}
	f.owners[file] = s.root
	return file, nil
}

func (f *TemporaryFiles) closeFiles(isSelected func(file TemporaryFile, owner *State) bool) {
	if f == nil || len(f.owners) == 0 {
		return
	}
	for file, owner := range f.owners {
		if isSelected(file, owner) {
			delete(f.owners, file)
			_ = file.Close() // The next start of the node deletes what remains.
		}
	}
}

// CloseAll deletes the files of executions whose Cursor was not closed. f may be nil.
func (f *TemporaryFiles) CloseAll() { f.closeFiles(func(TemporaryFile, *State) bool { return true }) }

func convertFileError(err error) error {
	if _, hasCode := err.(*pgerror.Error); hasCode || err == nil {
		return err
	}
	return pgerror.New(pgerrcode.IOError, "could not use the statement's temporary file: %v", err)
}
