package types

import (
	"unsafe"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// Limits on an array or record, which bound the stack and the time of every function that traverses one.
const (
	maxNestingDepth = 1000
	// maxExpandedBytes is PostgreSQL's limit on a value.
	maxExpandedBytes = 1 << 30
)

// extent is the size of an array, record or record type. A child that is shared counts once for each occurrence.
type extent struct{ depth, byteCount int }

func (e *extent) addChild(child extent) {
	e.depth = max(e.depth, child.depth+1)
	e.byteCount += child.byteCount + int(unsafe.Sizeof(Value{}))
}

func (e extent) check() error {
	if e.depth > maxNestingDepth {
		return pgerror.New(pgerrcode.StatementTooComplex, "records and arrays are nested more than %d deep",
			maxNestingDepth)
	}
	if e.byteCount > maxExpandedBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"array or record of %d bytes exceeds the maximum of %d bytes", e.byteCount, maxExpandedBytes)
	}
	return nil
}

func (v Value) getExtent() extent {
	switch v.kind {
	case ArrayKind:
		return v.Array().extent
	case RecordKind:
		return v.Record().extent
	}
	return extent{byteCount: v.MemorySize() - int(unsafe.Sizeof(v))}
}

func measureChildren(children []Value) (total extent) {
	for _, child := range children {
		total.addChild(child.getExtent())
	}
	return total
}

func measureFields(fields []Field) (total extent) {
	for _, field := range fields {
		var child extent
		if field.Type.Record != nil {
			child = field.Type.Record.extent
		}
		total.addChild(child)
	}
	return total
}

// CheckExtent returns 54001 for an array or record that is nested too deep, and 54000 for one that is too large.
func (v Value) CheckExtent() error {
	if v.kind < ArrayKind {
		return nil
	}
	return v.getExtent().check()
}

// CheckExtent is Value.CheckExtent for a record that has all the fields of t, at every depth.
func (t *RecordType) CheckExtent() error { return t.extent.check() }

// GetExpandedSize is GetPayloadSize, but includes the children of an array or record at every depth.
func (v Value) GetExpandedSize() int {
	if v.kind < ArrayKind {
		return len(v.Text())
	}
	return v.getExtent().byteCount
}
