package builtin

import (
	"slices"

	"regionsql/internal/sql/types"
)

func init() {
	defineEnumFunction("enum_range(anyenum) anyarray", func(values, _ []Value) Value { return types.NewArray(values) })
	defineEnumFunction("enum_range(anyenum, anyenum) anyarray", func(values, bounds []Value) Value {
		return types.NewArray(slices.DeleteFunc(values, func(v Value) bool {
			return !bounds[0].IsNull() && types.Compare(v, bounds[0]) < 0 || types.Compare(v, bounds[1]) > 0
		}))
	})
	defineEnumFunction("enum_first(anyenum) anyenum", func(values, _ []Value) Value {
		return getOptional(values, 0, types.Null)
	})
	defineEnumFunction("enum_last(anyenum) anyenum", func(values, _ []Value) Value {
		return getOptional(values, max(0, len(values)-1), types.Null)
	})
}

// defineEnumFunction passes compute a new slice with all values of the first argument's type.
func defineEnumFunction(signature string, compute func(values, arguments []Value) Value) {
	declareIn(functions, signature+" stable nonstrict", Function{Specialize: func(f *Function) error {
		f.Eval = func(_ *Context, arguments []Value) (Value, error) {
			var values []Value
			for _, label := range f.Arguments[0].ListLabels() {
				values = append(values, types.NewInt(label.Rank))
			}
			return compute(values, arguments), nil
		}
		return nil
	}})
}
