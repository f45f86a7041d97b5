package builtin

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func newRecordCastError(target types.Type, detail string) error {
	return &pgerror.Error{Code: pgerrcode.CannotCoerce, Message: "cannot cast type record to " + target.String(), Detail: detail}
}

// CheckFieldCount returns 42846 unless the composite type target has fieldCount fields.
func CheckFieldCount(fieldCount int, target types.Type) error {
	switch expected := len(target.Record.Fields); {
	case fieldCount < expected:
		return newRecordCastError(target, "Input has too few columns.")
	case fieldCount > expected:
		return newRecordCastError(target, "Input has too many columns.")
	}
	return nil
}

// NewFieldCastError reports that source has no cast to the field of target at index.
func NewFieldCastError(source, target types.Type, index int) error {
	return newRecordCastError(target, fmt.Sprintf("Cannot cast type %s to %s in column %d.",
		source.WithoutModifier(), target.Record.Fields[index].Type.WithoutModifier(), index+1))
}

// newRecordCast returns the conversion of any record to the composite type target, which assigns by position.
func newRecordCast(target types.Type) CastFunc {
	return func(c *Context, v Value) (Value, error) {
		source := v.Record()
		values, err := slices.Clone(source.Values), CheckFieldCount(len(source.Values), target)
		for i := 0; i < len(values) && err == nil; i++ {
			cast, exists := FindCast(source.Fields[i].Type, target.Record.Fields[i].Type, Assignment)
			if !exists {
				err = NewFieldCastError(source.Fields[i].Type, target, i)
			} else if cast.Eval != nil && !values[i].IsNull() {
				values[i], err = cast.Eval(c, values[i])
			}
		}
		return types.NewRecord(target.Record.Fields, values), err
	}
}
