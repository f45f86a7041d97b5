// Package textsearch implements the types tsvector and tsquery: their formats, the conversion of documents and search
// terms, matching and ranking. Functions raise their errors with pgerror.Raise.
package textsearch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// The limits of PostgreSQL 15.
const (
	maxLexemeBytes    = 2046
	maxVectorBytes    = 1<<20 - 1
	maxPositionsCount = 256
	maxOffset         = 1<<14 - 1
	maxDistance       = 1 << 14
)

// Weight is the index of a label in weightLabels.
type Weight uint8

const weightLabels = "DCBA"

// ParseWeight accepts a label in either case.
func ParseWeight(label byte) (_ Weight, isValid bool) {
	index := strings.IndexByte(weightLabels, label&^0x20)
	return Weight(index), index >= 0
}

func (w Weight) String() string { return weightLabels[w : w+1] }

// Position is a weight in two bits, followed by the offset of a word in its document, which starts at 1.
type Position uint16

func newPosition(offset int, weight Weight) Position {
	return Position(weight)<<14 | Position(min(offset, maxOffset))
}

// GetOffset returns the number of the word.
func (p Position) GetOffset() int { return int(p & maxOffset) }

// GetWeight returns the weight of the word.
func (p Position) GetWeight() Weight { return Weight(p >> 14) }

// Entry is a lexeme with its positions, which may be absent.
type Entry struct {
	Lexeme    string
	Positions []Position
}

// Vector is a tsvector as it is stored. For each lexeme, in byte order, it has the lexeme, a zero byte, the number of
// positions and the positions, as big-endian 16-bit integers. PostgreSQL's binary format adds the number of lexemes.
type Vector string

// encodedPositions are the positions of one lexeme in a Vector.
type encodedPositions string

func (p encodedPositions) appendTo(positions []Position) []Position {
	for ; p != ""; p = p[2:] {
		positions = append(positions, Position(p[0])<<8|Position(p[1]))
	}
	return positions
}

// Iterate yields the entries in order.
func (v Vector) Iterate(yield func(lexeme string, positions encodedPositions) bool) {
	for v != "" {
		end := strings.IndexByte(string(v), 0)
		next := end + 3 + 2*(int(v[end+1])<<8|int(v[end+2]))
		if !yield(string(v[:end]), encodedPositions(v[end+3:next])) {
			return
		}
		v = v[next:]
	}
}

// CountLexemes returns the number of entries.
func (v Vector) CountLexemes() (count int) {
	for range v.Iterate {
		count++
	}
	return count
}

// ListEntries returns entries that the caller may modify.
func (v Vector) ListEntries() (entries []Entry) {
	for lexeme, positions := range v.Iterate {
		entries = append(entries, Entry{lexeme, positions.appendTo(nil)})
	}
	return entries
}

// NewVector sorts entries and merges those of one lexeme. It modifies them.
func NewVector(entries []Entry) Vector { return encodeEntries(entries, maxPositionsCount) }

func encodeEntries(entries []Entry, positionLimit int) Vector {
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Lexeme, b.Lexeme) })
	encoded, positions := make([]byte, 0, 12*len(entries)), make([]Position, 0, 8)
	for i, entry := range entries {
		if positions = append(positions, entry.Positions...); i+1 < len(entries) && entries[i+1].Lexeme == entry.Lexeme {
			continue
		}
		checkLexeme(entry.Lexeme)
		positions = normalizePositions(positions)
		positions = positions[:min(len(positions), positionLimit)]
		encoded = binary.BigEndian.AppendUint16(append(append(encoded, entry.Lexeme...), 0), uint16(len(positions)))
		for _, position := range positions {
			encoded = binary.BigEndian.AppendUint16(encoded, uint16(position))
		}
		if positions = positions[:0]; len(encoded) > maxVectorBytes {
			fail(pgerrcode.ProgramLimitExceeded, "string is too long for tsvector (max %d bytes)", maxVectorBytes)
		}
	}
	return Vector(encoded)
}

// normalizePositions sorts by offset, and keeps the highest weight of each.
func normalizePositions(positions []Position) []Position {
	slices.SortFunc(positions, func(a, b Position) int { return cmp.Or(a.GetOffset()-b.GetOffset(), int(b)-int(a)) })
	return slices.CompactFunc(positions, func(a, b Position) bool { return a.GetOffset() == b.GetOffset() })
}

func checkLexeme(lexeme string) {
	if len(lexeme) > maxLexemeBytes {
		fail(pgerrcode.ProgramLimitExceeded, "word is too long (%d bytes, max %d bytes)", len(lexeme), maxLexemeBytes)
	}
}

// Concatenate returns v followed by other, whose offsets continue those of v.
func (v Vector) Concatenate(other Vector) Vector {
	entries, lastOffset := v.ListEntries(), 0
	for _, entry := range entries {
		for _, position := range entry.Positions {
			lastOffset = max(lastOffset, position.GetOffset())
		}
	}
	for _, entry := range other.ListEntries() {
		for i, position := range entry.Positions {
			entry.Positions[i] = newPosition(position.GetOffset()+lastOffset, position.GetWeight())
		}
		entries = append(entries, entry)
	}
	return NewVector(entries)
}

// Transform returns the entries for which modify returns true, as it has left them.
func (v Vector) Transform(modify func(*Entry) (isKept bool)) Vector {
	entries := v.ListEntries()
	kept := entries[:0]
	for i := range entries {
		if modify(&entries[i]) {
			kept = append(kept, entries[i])
		}
	}
	return NewVector(kept)
}

// SetWeight gives weight to all positions.
func (e *Entry) SetWeight(weight Weight) {
	for i, position := range e.Positions {
		e.Positions[i] = newPosition(position.GetOffset(), weight)
	}
}

func fail(code, format string, arguments ...any) {
	pgerror.Raise(pgerror.New(code, format, arguments...))
}
