package builtin

import (
	"regionsql/internal/sql/types"
)

func init() {
	for _, arguments := range []string{"(T, T) T", "(T, T, T) T"} {
		for _, signature := range expandSignature(arguments, "int4 int8") {
			defineSeries(signature, types.NewInt(0), types.NewInt(1),
				func(_ *Context, current, step Value) (Value, error) {
					next, fits := types.AddInt64(current.Int(), step.Int())
					return nullUnless(fits, types.NewInt(next)), nil
				})
		}
		defineSeries(expandSignature(arguments, "numeric")[0], types.NewNumeric(0, 0), types.NewNumeric(1, 0),
			func(_ *Context, current, step Value) (Value, error) {
				return types.AddNumerics(current, step)
			})
	}
	zero := types.NewInterval(types.Duration{})
	defineSeries("(timestamp, timestamp, interval) timestamp", zero, types.Null, newTimestampAddition(types.Timestamp))
	defineSeries("(timestamptz, timestamptz, interval) timestamptz stable", zero, types.Null,
		newTimestampAddition(types.TimestampTZ))
}

// defineSeries defines an overload of generate_series. A NULL from advance ends the series.
func defineSeries(signature string, zero, defaultStep Value, advance BinaryFunc) {
	Declare("generate_series"+signature, Function{Generate: func(c *Context, arguments []Value) (Generator, error) {
		current, last, step := arguments[0], arguments[1], getOptional(arguments, 2, defaultStep)
		for _, v := range arguments {
			if v.Kind() == types.NumericKind && !v.IsFinite() {
				return nil, newParameterError("start value, stop value and step size cannot be NaN or infinity")
			}
		}
		direction := types.Compare(step, zero)
		if direction == 0 {
			return nil, newParameterError("step size cannot equal zero")
		}
		return func(row []Value) (_ bool, err error) {
			if current.IsNull() || types.Compare(current, last) == direction {
				return false, nil
			}
			row[0] = current
			current, err = advance(c, current, step)
			return true, err
		}, nil
	}})
}
