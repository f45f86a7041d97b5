package textsearch

import (
	"bytes"
	"encoding/binary"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
)

// The binary formats start with the number of lexemes or nodes. A query lists each operator before its right operand,
// and that before its left one.
const (
	termTag     = 1
	operatorTag = 2
)

// AppendBinary appends PostgreSQL's binary format of v.
func (v Vector) AppendBinary(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(v.CountLexemes())), v...)
}

// AppendBinary appends PostgreSQL's binary format of q.
func (q *Query) AppendBinary(buffer []byte) []byte {
	return q.appendNodes(binary.BigEndian.AppendUint32(buffer, uint32(q.CountNodes())))
}

func (q *Query) appendNodes(buffer []byte) []byte {
	switch {
	case q == nil:
		return buffer
	case q.Operator == Term:
		buffer = append(buffer, termTag, q.weightMask, 0)
		if q.IsPrefix {
			buffer[len(buffer)-1] = 1
		}
		return append(append(buffer, q.Lexeme...), 0)
	}
	if buffer = append(buffer, operatorTag, byte(q.Operator)); q.Operator == Phrase {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(q.distance))
	}
	return q.Left.appendNodes(q.Right.appendNodes(buffer))
}

type binaryReader struct {
	typeName string
	rest     []byte
}

func (r *binaryReader) require(isValid bool) {
	if !isValid {
		fail(pgerrcode.InvalidBinaryRepresentation, "incorrect binary data format for type %s", r.typeName)
	}
}

func (r *binaryReader) readInteger(byteCount int) (number int) {
	r.require(len(r.rest) >= byteCount)
	for _, digit := range r.rest[:byteCount] {
		number = number<<8 | int(digit)
	}
	r.rest = r.rest[byteCount:]
	return number
}

func (r *binaryReader) readLexeme() string {
	lexeme, rest, isFound := bytes.Cut(r.rest, []byte{0})
	r.require(isFound && len(lexeme) > 0 && len(lexeme) <= maxLexemeBytes && utf8.Valid(lexeme))
	r.rest = rest
	return string(lexeme)
}

// DecodeVector parses the binary format of tsvector.
func DecodeVector(data []byte) Vector {
	r := binaryReader{"tsvector", data}
	var entries []Entry
	for range r.readInteger(4) {
		entry := Entry{Lexeme: r.readLexeme()}
		for i := range r.readInteger(2) {
			entry.Positions = append(entry.Positions, Position(r.readInteger(2)))
			r.require(entry.Positions[i].GetOffset() > 0)
		}
		entries = append(entries, entry)
	}
	r.require(len(r.rest) == 0)
	return NewVector(entries)
}

// DecodeQuery parses the binary format of tsquery.
func DecodeQuery(data []byte) (query *Query) {
	r := binaryReader{"tsquery", data}
	nodeCount := r.readInteger(4)
	if nodeCount > 0 {
		query = r.readNode(0)
	}
	r.require(len(r.rest) == 0 && query.CountNodes() == nodeCount)
	return query
}

func (r *binaryReader) readNode(depth int) *Query {
	checkNodeCount(depth)
	tag := r.readInteger(1)
	if tag == termTag {
		term := &Query{weightMask: uint8(r.readInteger(1)), IsPrefix: r.readInteger(1) != 0, Lexeme: r.readLexeme(), nodeCount: 1}
		r.require(term.weightMask < 1<<len(weightLabels))
		return term
	}
	operator, distance := Operator(r.readInteger(1)), 0
	r.require(tag == operatorTag && operator >= Not && operator <= Phrase)
	if operator == Phrase {
		distance = r.readInteger(2)
	}
	right := r.readNode(depth + 1)
	if operator == Not {
		return right.Negate()
	}
	return Combine(operator, distance, r.readNode(depth+1), right)
}
