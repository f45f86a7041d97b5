package builtin

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for signature, compute := range map[string]func(*WindowRow) Value{
		"row_number() int8": func(row *WindowRow) Value { return newInt(row.Index + 1) },
		"rank() int8":       func(row *WindowRow) Value { return newInt(row.PeerStart + 1) },
		"dense_rank() int8": func(row *WindowRow) Value { return newInt(row.PeerGroup + 1) },
		"percent_rank() float8": func(row *WindowRow) Value {
			return types.NewFloat(float64(row.PeerStart) / float64(max(1, row.RowCount-1)))
		},
		"cume_dist() float8": func(row *WindowRow) Value {
			return types.NewFloat(float64(row.PeerEnd) / float64(row.RowCount))
		},
		"first_value(anyelement) anyelement": func(row *WindowRow) Value { return row.getFrameValue(row.FrameStart) },
		"last_value(anyelement) anyelement":  func(row *WindowRow) Value { return row.getFrameValue(row.FrameEnd - 1) },
	} {
		Declare(signature, Function{Window: func(row *WindowRow) (Value, error) { return compute(row), nil }})
	}
	for name, direction := range map[string]int{"lag": -1, "lead": 1} {
		for optionalCount, signature := range []string{
			"(anyelement) anyelement", "(anyelement, int4) anyelement",
			"(anycompatible, int4, anycompatible) anycompatible",
		} {
			Declare(name+signature, Function{
				Window: func(row *WindowRow) (Value, error) {
					return row.getOffsetValue(direction, optionalCount), nil
				},
			})
		}
	}
	Declare("nth_value(anyelement, int4) anyelement", Function{Window: getNthValue})
	Declare("ntile(int4) int4", Function{Window: findTile})
}

func (row *WindowRow) getFrameValue(index int) Value {
	if index < row.FrameStart || index >= row.FrameEnd {
		return types.Null
	}
	return row.GetArgument(index, 0)
}

// getOffsetValue implements lag and lead, with optionalCount of the arguments offset and default.
func (row *WindowRow) getOffsetValue(direction, optionalCount int) Value {
	optional := [...]Value{types.NewInt(1), types.Null}
	for i := range optionalCount {
		optional[i] = row.GetArgument(row.Index, i+1)
	}
	switch index := row.Index + direction*int(optional[0].Int()); {
	case optional[0].IsNull():
		return types.Null
	case index >= 0 && index < row.RowCount:
		return row.GetArgument(index, 0)
	}
	return optional[1]
}

func getNthValue(row *WindowRow) (Value, error) {
	position := row.GetArgument(row.Index, 1)
	if position.Int() <= 0 && !position.IsNull() {
		return types.Null, pgerror.New(pgerrcode.InvalidArgumentForNthValueFunction,
			"argument of nth_value must be greater than zero")
	}
	return row.getFrameValue(row.FrameStart + int(position.Int()) - 1), nil
}

// findTile gives one extra row to each of the first RowCount % tileCount tiles.
func findTile(row *WindowRow) (Value, error) {
	tileCount := row.GetArgument(0, 0)
	switch {
	case tileCount.IsNull() && !row.GetArgument(row.Index, 0).IsNull():
		return types.Null, pgerror.Unsupported("an argument of ntile that is NULL in only some rows of a partition")
	case tileCount.IsNull():
		return types.Null, nil
	case tileCount.Int() <= 0:
		return types.Null, pgerror.New(pgerrcode.InvalidArgumentForNtileFunction,
			"argument of ntile must be greater than zero")
	}
	size, largeCount := row.RowCount/int(tileCount.Int()), row.RowCount%int(tileCount.Int())
	if row.Index < largeCount*(size+1) {
		return newInt(row.Index/(size+1) + 1), nil
	}
	return newInt((row.Index-largeCount)/size + 1), nil
}
