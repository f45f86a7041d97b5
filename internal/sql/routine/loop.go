package routine

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/types"
)

// iteration is the state of one running loop.
type iteration struct {
	*plpgsql.Loop
	// next is the flow after the loop.
	next   flow
	hasRun bool
}

// runIteration runs the body of a loop once, and reports whether the loop continues.
func (a *activation) runIteration(it *iteration) bool {
	pgerror.Raise(a.executor.CountStep())
	it.hasRun = true
	next := a.runStatements(it.Body)
	if next == proceeding {
		return true
	} else if next != returning && a.jumpTarget == it.Label {
		return next == continuing
	}
	it.next = next
	return false
}

func (a *activation) runWhile(loop *plpgsql.While) flow {
	it := iteration{Loop: &loop.Loop}
	for a.evaluateCondition(loop.Condition) && a.runIteration(&it) {
	}
	return it.next
}

func (a *activation) runForRange(loop *plpgsql.ForRange) flow {
	first := a.evaluateNotNull(loop.From, types.Int4, "lower bound of FOR loop cannot be null").Int()
	last := a.evaluateNotNull(loop.To, types.Int4, "upper bound of FOR loop cannot be null").Int()
	step, sign := int64(1), int64(1)
	if loop.Step != nil {
		if step = a.evaluateNotNull(loop.Step, types.Int4, "BY value of FOR loop cannot be null").Int(); step <= 0 {
			fail(pgerrcode.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
		}
	}
	if loop.IsReverse {
		sign = -1
	}
	it, counter := iteration{Loop: &loop.Loop}, &a.variables[loop.Variable.Index]
	counter.declare(types.Int4)
	for i := first; i*sign <= last*sign; i += step * sign {
		if counter.value = types.NewInt(i); !a.runIteration(&it) {
			break
		}
	}
	a.setFound(it.hasRun)
	return it.next
}

func (a *activation) runForRows(loop *plpgsql.ForRows) flow {
	it := iteration{Loop: &loop.Loop}
	rowType := requireRows(a.runSource(&loop.Source, func(row []types.Value, rowType types.Type) bool {
		a.assignRow(loop.Targets, row, rowType)
		return a.runIteration(&it)
	}))
	if !it.hasRun {
		a.assignRow(loop.Targets, nil, rowType)
	}
	a.setFound(it.hasRun)
	return it.next
}

func (a *activation) runForCursor(loop *plpgsql.ForCursor) flow {
	it, cursor := iteration{Loop: &loop.Loop}, loop.Open.Cursor
	name := a.variables[cursor.Index].value
	a.openCursor(loop.Open, true)
	a.variables[loop.Variable.Index].declare(types.Record)
	fetch := plpgsql.Fetch{Cursor: cursor, Count: 1, Targets: []plpgsql.Reference{{Variable: loop.Variable}}}
	for a.fetchRows(&fetch) > 0 && a.runIteration(&it) {
	}
	a.closeCursor(cursor)
	a.variables[cursor.Index].value = name
	a.setFound(it.hasRun)
	return it.next
}

func (a *activation) runForEach(loop *plpgsql.ForEach) flow {
	value, t := a.evaluate(loop.Array)
	array, first := value.Array(), loop.Targets[0]
	switch isArrayTarget := first.Field == "" && a.variables[first.Index].valueType.IsArray(); {
	case value.IsNull():
		fail(pgerrcode.NullValueNotAllowedDataException, "FOREACH expression must not be null")
	case array == nil:
		fail(pgerrcode.DatatypeMismatch, "FOREACH expression must yield an array, not type %s", t.Base())
	case loop.SliceDepth > len(array.Dimensions):
		fail(pgerrcode.ArraySubscriptError, "slice dimension (%d) is out of the valid range 0..%d",
			loop.SliceDepth, len(array.Dimensions))
	case loop.SliceDepth > 0 && !isArrayTarget:
		fail(pgerrcode.DatatypeMismatch, "FOREACH ... SLICE loop variable must be of an array type")
	case loop.SliceDepth == 0 && isArrayTarget:
		fail(pgerrcode.DatatypeMismatch, "FOREACH loop variable must not be of an array type")
	}
	dimensions, sliceLength := array.Dimensions[len(array.Dimensions)-loop.SliceDepth:], 1
	for _, dimension := range dimensions {
		sliceLength *= max(int(dimension.Length), 1)
	}
	it, elementType := iteration{Loop: &loop.Loop}, t.Element()
	for elements := range slices.Chunk(array.Elements, sliceLength) {
		switch record := elements[0].Record(); {
		case loop.SliceDepth > 0:
			a.assign(first, types.NewShapedArray(elements, dimensions), t.Base())
		case len(loop.Targets) == 1:
			a.assign(first, elements[0], elementType)
		case record != nil:
			a.assignRow(loop.Targets, record.Values, getRecordType(elements[0], elementType))
		case elements[0].IsNull():
			a.assignRow(loop.Targets, nil, newRowType(nil))
		default:
			fail(pgerrcode.DatatypeMismatch, "cannot assign non-composite value to a row variable")
		}
		if !a.runIteration(&it) {
			break
		}
	}
	a.setFound(it.hasRun)
	return it.next
}
