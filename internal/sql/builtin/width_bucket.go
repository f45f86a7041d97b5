package builtin

import (
	"math"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineWidthBucket(types.Float8, findFloatBucket)
	defineWidthBucket(types.Numeric, findNumericBucket)
}

// defineWidthBucket leaves to findBucket only an operand from first up to, but not including, last.
func defineWidthBucket(t types.Type, findBucket func(operand, first, last Value, count int64) (Value, error)) {
	signature := expandSignature("width_bucket(T, T, T, int4) int4", t.Name())[0]
	Define(signature, func(_ *Context, arguments []Value) (Value, error) {
		operand, first, last, count := arguments[0], arguments[1], arguments[2], arguments[3].Int()
		direction := types.Compare(last, first)
		hasFiniteBounds := convertToNumeric(t, first).IsFinite() && convertToNumeric(t, last).IsFinite()
		switch {
		case count <= 0 || direction == 0 || !hasFiniteBounds || convertToNumeric(t, operand).IsNaN():
			return types.Null, pgerror.New(pgerrcode.InvalidArgumentForWidthBucketFunction,
				"width_bucket needs a positive count, distinct finite bounds and an operand other than NaN")
		case types.Compare(first, operand) == direction:
			return types.NewInt(0), nil
		case types.Compare(last, operand) != direction:
			return checkInteger(types.Int4, count+1, true)
		}
		return findBucket(operand, first, last, count)
	})
}

func findFloatBucket(operand, first, last Value, count int64) (Value, error) {
	offset := float64(count) * (operand.Float() - first.Float()) / (last.Float() - first.Float())
	return convertToInteger(types.Int4, types.NewFloat(math.Trunc(offset+1)))
}

func findNumericBucket(operand, first, last Value, count int64) (Value, error) {
	distance := types.AddUnbounded(operand, types.NegateNumeric(first))
	width := types.AddUnbounded(last, types.NegateNumeric(first))
	offset, err := types.DivideNumerics(types.MultiplyUnbounded(distance, types.NewNumeric(count, 0)), width)
	if err != nil {
		return types.Null, err
	}
	return convertToInteger(types.Int4, types.AddUnbounded(types.RoundNumeric(offset, 0, types.RoundFloor), numericOne))
}
