package types

import (
	"fmt"
	"regexp"
	"strconv"
)

// lsnBias makes the signed order of a Value that of the unsigned position.
const lsnBias = 1 << 63

// NewLSN returns a pg_lsn.
func NewLSN(position uint64) Value { return NewInt(int64(position ^ lsnBias)) }

// LSN returns the position of a pg_lsn.
func (v Value) LSN() uint64 { return uint64(v.first) ^ lsnBias }

var lsnPattern = regexp.MustCompile(`^([[:xdigit:]]{1,8})/([[:xdigit:]]{1,8})$`)

func parseLSN(text string) (Value, error) {
	match := lsnPattern.FindStringSubmatch(text)
	if match == nil {
		return Null, newSyntaxError(LSN, text)
	}
	high, _ := strconv.ParseUint(match[1], 16, 32) // The pattern bounds both halves.
	low, _ := strconv.ParseUint(match[2], 16, 32)
	return NewLSN(high<<32 | low), nil
}

func appendLSN(buffer []byte, v Value) []byte {
	return fmt.Appendf(buffer, "%X/%X", uint32(v.LSN()>>32), uint32(v.LSN()))
}
