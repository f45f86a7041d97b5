package types

import (
	"fmt"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// MaxValueBytes bounds a string that a function builds.
const MaxValueBytes = 64 << 20

// CheckValueSize returns 54000 if a string of size bytes would exceed MaxValueBytes.
func CheckValueSize(size int) error {
	if size > MaxValueBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "value of %d bytes exceeds the maximum of %d bytes",
			size, MaxValueBytes)
	}
	return nil
}

// RaiseIfTooLarge bounds the output of an array or record, which can be far larger than the value:
// elements may share one string, and each level of nesting doubles the quotes. The session recovers
// the raised error, which spares every caller of AppendText and AppendBinary an error path.
func RaiseIfTooLarge(size int) { pgerror.Raise(CheckValueSize(size)) }

func withDetail(err *pgerror.Error, format string, arguments ...any) error {
	err.Detail = fmt.Sprintf(format, arguments...)
	return err
}

func newSyntaxError(t Type, text string) error {
	code, name := pgerrcode.InvalidTextRepresentation, t.Base().String()
	if t.Category() == DateTimeCategory || t.Category() == TimespanCategory {
		code = pgerrcode.InvalidDatetimeFormat
	}
	if t.OID == TimestampOID || t.OID == TimeOID {
		name = t.Name()
	}
	return pgerror.New(code, `invalid input syntax for type %s: "%s"`, name, text)
}

// NewRangeError reports that a computed result does not fit in t.
func NewRangeError(t Type) error {
	switch {
	case t.OID == TimestampOID || t.OID == TimestampTZOID:
		return pgerror.New(pgerrcode.DatetimeFieldOverflow, "timestamp out of range")
	case t.Category() == DateTimeCategory || t.Category() == TimespanCategory:
		return pgerror.New(pgerrcode.DatetimeFieldOverflow, "%s out of range", t.Name())
	}
	return pgerror.New(pgerrcode.NumericValueOutOfRange, "%s out of range", t.Base())
}

func newBinaryFormatError(t Type) error {
	return pgerror.New(pgerrcode.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t.Base())
}

func newCorruptionError(subject string) error {
	return pgerror.New(pgerrcode.DataCorrupted, "malformed %s encoding", subject)
}
