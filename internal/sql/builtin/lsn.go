package builtin

import (
	"strconv"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	subtract := adaptCheckedBinary(func(left, right Value) (Value, error) {
		return types.SubtractNumerics(convertLSNToNumeric(left), convertLSNToNumeric(right))
	})
	defineOperator("-(pg_lsn, pg_lsn) numeric", subtract)
	defineBinary("pg_wal_lsn_diff(pg_lsn, pg_lsn) numeric", subtract)
	add := adaptCheckedBinary(func(position, offset Value) (Value, error) {
		return convertNumericToLSN(types.AddUnbounded(convertLSNToNumeric(position), offset))
	})
	defineOperator("+(pg_lsn, numeric) pg_lsn", add)
	defineOperator("+(numeric, pg_lsn) pg_lsn", swapArguments(add))
	defineOperator("-(pg_lsn, numeric) pg_lsn", func(c *Context, position, offset Value) (Value, error) {
		return add(c, position, types.NegateNumeric(offset))
	})
}

func convertLSNToNumeric(position Value) Value {
	return pgerror.Must(types.ParseNumeric(strconv.FormatUint(position.LSN(), 10)))
}

func convertNumericToLSN(number Value) (Value, error) {
	if !number.IsFinite() {
		return types.Null, pgerror.New(pgerrcode.FeatureNotSupported, "cannot convert %s to pg_lsn", types.FormatText(nil, types.Numeric, number))
	}
	position, err := strconv.ParseUint(types.FormatText(nil, types.Numeric, types.RoundNumeric(number, 0, types.RoundHalfAway)), 10, 64)
	if err != nil {
		return types.Null, pgerror.New(pgerrcode.InvalidParameterValue, "pg_lsn out of range")
	}
	return types.NewLSN(position), nil
}
