package logical

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
)

const (
	// maxSpoolMemoryBytes is the size from which a spool writes to a temporary file.
	maxSpoolMemoryBytes = 1 << 20
	spoolHeaderBytes    = 8
)

// spool is a queue of the messages of one transaction. Its methods raise their errors.
type spool struct {
	// Each entry of file and then of buffer is an index into relations, the length of a message, and that message.
	relations []*relation
	buffer    []byte
	file      exec.TemporaryFile
	fileBytes int64
}

func (s *spool) reset() {
	if s.file != nil {
		_ = s.file.Close() // The next start of the node deletes what remains.
	}
	clear(s.relations)
	*s = spool{relations: s.relations[:0], buffer: s.buffer[:0]}
}

// addMessage relies on the key order of changes to keep relations short.
func (s *spool) addMessage(d *Decoder, r *relation, message []byte) {
	if count := len(s.relations); count == 0 || s.relations[count-1] != r {
		s.relations = append(s.relations, r)
	}
	s.buffer = binary.BigEndian.AppendUint32(s.buffer, uint32(len(s.relations)-1))
	s.buffer = append(binary.BigEndian.AppendUint32(s.buffer, uint32(len(message))), message...)
	if len(s.buffer) < maxSpoolMemoryBytes {
		return
	}
	if s.file == nil {
		s.file = pgerror.Must(d.CreateTemporaryFile())
	}
	s.fileBytes += int64(pgerror.Must(s.file.Write(s.buffer)))
	s.buffer = s.buffer[:0]
}

func (s *spool) visitMessages(visit func(*relation, []byte)) {
	visitEntry := func(entry []byte) { visit(s.relations[binary.BigEndian.Uint32(entry)], entry[spoolHeaderBytes:]) }
	getLength := func(header []byte) int { return spoolHeaderBytes + int(binary.BigEndian.Uint32(header[4:])) }
	if s.file != nil {
		var entry []byte
		reader := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, s.fileBytes), maxSpoolMemoryBytes)
		for offset := int64(0); offset < s.fileBytes; offset += int64(len(entry)) {
			length := getLength(pgerror.Must(reader.Peek(spoolHeaderBytes)))
			entry = slices.Grow(entry[:0], length)[:length]
			pgerror.Must(io.ReadFull(reader, entry))
			visitEntry(entry)
		}
	}
	for rest := s.buffer; len(rest) > 0; rest = rest[getLength(rest):] {
		visitEntry(rest[:getLength(rest)])
	}
}
