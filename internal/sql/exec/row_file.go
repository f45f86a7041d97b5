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
	reader    *RowReader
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

// RowReader is a position in a RowFile.
type RowReader struct {
	source *bufio.Reader
	row    types.UntypedRow
}

// NewReader returns a reader before the first row.
func (f *RowFile) NewReader() (*RowReader, error) {
	err := f.writePending()
	f.pending = nil
	// Only a copy of f.row has the field lists of the records.
	return &RowReader{source: bufio.NewReaderSize(io.NewSectionReader(f.file, 0, f.fileBytes), rowFileBufferBytes), row: f.row}, err
}

// ReadRow is that of the file's own reader.
func (f *RowFile) ReadRow() (_ []types.Value, err error) {
	if f.reader == nil {
		if f.reader, err = f.NewReader(); err != nil {
			return nil, err
		}
	}
	return f.reader.ReadRow()
}

// ReadRow returns the next row, which must exist. The row stays valid.
func (r *RowReader) ReadRow() ([]types.Value, error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(r.source, header[:]); err != nil {
		return nil, convertFileError(err)
	}
	record := make([]byte, binary.LittleEndian.Uint32(header[4:]))
	if _, err := io.ReadFull(r.source, record); err != nil {
		return nil, convertFileError(err)
	}
	r.row.Values = make([]types.Value, binary.LittleEndian.Uint32(header[:]))
	return r.row.Values, convertFileError(codec.Decode(record, &r.row))
}

// Close deletes the file.
func (f *RowFile) Close() {
	f.files.closeFiles(func(file TemporaryFile, _ *State) bool { return file == f.file })
}
