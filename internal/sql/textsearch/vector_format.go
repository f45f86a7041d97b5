package textsearch

import (
	"strconv"

	"github.com/jackc/pgerrcode"
)

// ParseVector parses the text format of tsvector.
func ParseVector(text string) Vector {
	s := scanner{"tsvector", text, text}
	var entries []Entry
	for s.skipSpace(); s.rest != ""; s.skipSpace() {
		entry := Entry{Lexeme: s.readLexeme(":")}
		for hasMore := s.consume(":"); hasMore; {
			entry.Positions = append(entry.Positions, s.readPosition())
			hasMore = s.consume(",")
			s.require(hasMore || s.isAtSpaceOrEnd())
		}
		entries = append(entries, entry)
	}
	return NewVector(entries)
}

func (s *scanner) readPosition() Position {
	offset := s.readNumber()
	if s.require(offset >= 0); offset == 0 {
		fail(pgerrcode.SyntaxError, `wrong position info in tsvector: "%s"`, s.input)
	}
	if s.consume("*") {
		return newPosition(offset, Weight(len(weightLabels)-1))
	}
	weight, _ := s.readWeight()
	s.readNumber() // PostgreSQL ignores digits after a weight.
	return newPosition(offset, weight)
}

// AppendText appends the text format of v.
func (v Vector) AppendText(buffer []byte) []byte {
	var positions []Position
	start := len(buffer)
	for lexeme, encoded := range v.Iterate {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		buffer, positions = appendQuoted(buffer, lexeme), encoded.appendTo(positions[:0])
		for i, position := range positions {
			buffer = strconv.AppendInt(append(buffer, ":,"[min(i, 1)]), int64(position.GetOffset()), 10)
			if position.GetWeight() > 0 {
				buffer = append(buffer, position.GetWeight().String()...)
			}
		}
	}
	return buffer
}
