package exec

import (
	"bufio"
	"encoding/binary"
	"io"

	"regionsql/internal/base/codec"
	"regionsql/internal/sql/types"
)

const rowFileBufferBytes = 64 << 10

// RowFile is a temporary file of rows of any width. All rows are appended before the first is read.
type RowFile struct {
	files *TemporaryFiles
	file  TemporaryFile
	row   types.UntypedRow
	// pending holds the records that follow the fileBytes of the file: each is its numbers of values and of bytes,
	// and then those bytes.
	pending   []byte
	fileBytes int64
	reader    *bufio.Reader
}

// NewRowFile returns an empty file, which is deleted at the end of the execution at the latest.
// It requires TemporaryFiles.
func (s *State) NewRowFile() (*RowFile, error) {
	file, err := s.TemporaryFiles.createFile(s)
	if err != nil {
		return nil, err
	}
	return &RowFile{files: s.TemporaryFiles, file: file}, nil
}

// AppendRow adds a copy of values.
func (f *RowFile) AppendRow(values []types.Value) error {
	start := len(f.pending)
	f.row.Values = values
	f.pending = codec.Append(binary.LittleEndian.AppendUint64(f.pending, uint64(len(values))), &f.row)
	binary.LittleEndian.PutUint32(f.pending[start+4:], uint32(len(f.pending)-start-recordHeaderBytes))
	if len(f.pending) < rowFileBufferBytes {
		return nil
	}
	return f.writePending()
}

func (f *RowFile) writePending() error {
	_, err := f.file.Write(f.pending)
	f.fileBytes, f.pending = f.fileBytes+int64(len(f.pending)), f.pending[:0]
	return convertFileError(err)
}

// ReadRow returns the next row, which must exist. The row stays valid.
func (f *RowFile) ReadRow() ([]types.Value, error) {
	if f.reader == nil {
		if err := f.writePending(); err != nil {
			return nil, err
		}
		f.pending, f.reader = nil, bufio.NewReaderSize(io.NewSectionReader(f.file, 0, f.fileBytes), rowFileBufferBytes)
	}
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(f.reader, header[:]); err != nil {
		return nil, convertFileError(err)
	}
	record := make([]byte, binary.LittleEndian.Uint32(header[4:]))
	if _, err := io.ReadFull(f.reader, record); err != nil {
		return nil, convertFileError(err)
	}
	f.row.Values = make([]types.Value, binary.LittleEndian.Uint32(header[:]))
	return f.row.Values, convertFileError(codec.Decode(record, &f.row))
}

// Close deletes the file.
func (f *RowFile) Close() {
	f.files.closeFiles(func(file TemporaryFile, _ *State) bool { return file == f.file })
}
