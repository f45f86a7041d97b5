package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// The bits of pg_query.WindowDef.FrameOptions.
const (
	frameRows                  = 0x4
	frameGroups                = 0x8
	frameStartUnbounded        = 0x20
	frameEndUnbounded          = 0x100
	frameStartOffsetPreceding  = 0x800
	frameEndOffsetPreceding    = 0x1000
	frameExcludeRowGroupOrTies = 0x38000
)

// window is the calls that share a partitioning, an ordering and a frame.
type window struct {
	partition []exec.Expr
	ordering  []sortKey
	unit      exec.FrameUnit
	bounds    [2]exec.FrameBound
	calls     []*exec.AggregateCall
}

func (w *window) hasSameOrder(other *window) bool {
	return slices.EqualFunc(w.partition, other.partition, exec.AreEqual) &&
		slices.EqualFunc(w.ordering, other.ordering, func(a, b sortKey) bool {
			return a.order == b.order && exec.AreEqual(a.value, b.value)
		})
}

func (w *window) hasSameFrame(other *window) bool {
	return w.hasSameOrder(other) && w.unit == other.unit &&
		slices.EqualFunc(w.bounds[:], other.bounds[:], func(a, b exec.FrameBound) bool {
			return a.IsUnbounded == b.IsUnbounded && a.IsPreceding == b.IsPreceding && exec.AreEqual(a.Offset, b.Offset)
		})
}

func (s *Scope) bindWindowCall(node *pg_query.FuncCall) exec.Expr {
	if s.allowed&windowCalls == 0 {
		code := pgerrcode.WindowingError
		if s.clause == aggregateArguments {
			code = pgerrcode.GroupingError
		}
		s.raiseAt(node.Location, code, "window functions are not allowed in %s", s.clause)
	}
	if node.AggDistinct || node.AggOrder != nil {
		s.checkAt(node.Location, pgerror.Unsupported("DISTINCT or ORDER BY in the arguments of a window function"))
	}
	scope, q := s.inClause("a window function call", aggregateCalls), s.query
	call, w := scope.bindAggregateCall(node), scope.bindWindow(node.Over)
	checkColumnCount(len(q.windows))
	index := slices.IndexFunc(q.windows, w.hasSameFrame)
	if index < 0 {
		index, q.windows = len(q.windows), append(q.windows, w)
	}
	return s.addCall(&q.windows[index].calls, call)
}

// bindWindowClause resolves the references among the definitions of a WINDOW clause.
func (s *Scope) bindWindowClause(nodes []*pg_query.Node) {
	s.query.namedWindows = map[string]*pg_query.WindowDef{}
	for _, node := range nodes {
		definition := node.GetWindowDef()
		if s.query.namedWindows[definition.Name] != nil {
			s.raiseAt(definition.Location, pgerrcode.WindowingError, `window "%s" is already defined`, definition.Name)
		}
		s.query.namedWindows[definition.Name] = s.inheritWindow(definition)
	}
}

// checkUnusedWindows reports the errors in the definitions of a WINDOW clause that no call has bound.
func (s *Scope) checkUnusedWindows(nodes []*pg_query.Node) {
	for _, node := range nodes {
		definition := node.GetWindowDef()
		if !slices.Contains(s.query.usedWindows, definition.Name) {
			s.inClause("window definitions", aggregateCalls).bindWindow(definition)
		}
	}
}

func (s *Scope) findWindow(name string, location int32) *pg_query.WindowDef {
	definition := s.query.namedWindows[name]
	if definition == nil {
		s.raiseAt(location, pgerrcode.UndefinedObject, `window "%s" does not exist`, name)
	}
	return definition
}

// inheritWindow returns definition with the clauses of the window that it refers to.
func (s *Scope) inheritWindow(definition *pg_query.WindowDef) *pg_query.WindowDef {
	if definition.Refname == "" {
		return definition
	}
	const frameIsExplicit = 0x1
	base := s.findWindow(definition.Refname, definition.Location)
	if definition.PartitionClause != nil || definition.OrderClause != nil && base.OrderClause != nil ||
		base.FrameOptions&frameIsExplicit != 0 {
		s.raiseAt(definition.Location, pgerrcode.WindowingError,
			`cannot override the PARTITION BY, ORDER BY or frame clause of window "%s"`, definition.Refname)
	}
	return &pg_query.WindowDef{PartitionClause: base.PartitionClause,
		OrderClause:  slices.Concat(base.OrderClause, definition.OrderClause),
		FrameOptions: definition.FrameOptions, StartOffset: definition.StartOffset, EndOffset: definition.EndOffset,
		Location: definition.Location}
}

func (s *Scope) bindWindow(definition *pg_query.WindowDef) *window {
	s.query.usedWindows = append(s.query.usedWindows, definition.Name, definition.Refname)
	if definition.Name != "" {
		definition = s.findWindow(definition.Name, definition.Location)
	}
	definition = s.inheritWindow(definition)
	w := &window{partition: mapSlice(s.bindExpressions(definition.PartitionClause), s.resolveUnknown)}
	for _, value := range w.partition {
		requireComparable(value.Type(), "equality")
	}
	for _, item := range definition.OrderClause {
		w.ordering = append(w.ordering,
			newSortKey(s.resolveUnknown(s.bindExpression(item.GetSortBy().Node)), item.GetSortBy()))
	}
	options := definition.FrameOptions
	switch {
	case options&frameExcludeRowGroupOrTies != 0:
		pgerror.Raise(pgerror.Unsupported("EXCLUDE in a window frame"))
	case options&frameRows != 0:
		w.unit = exec.RowsUnit
	case options&frameGroups != 0:
		w.unit = exec.GroupsUnit
		if len(w.ordering) == 0 {
			s.raiseAt(definition.Location, pgerrcode.WindowingError, "GROUPS mode requires an ORDER BY clause")
		}
	}
	w.bounds = [2]exec.FrameBound{
		{
			IsUnbounded: options&frameStartUnbounded != 0, IsPreceding: options&frameStartOffsetPreceding != 0,
			Offset: s.bindFrameOffset(w, definition.StartOffset),
		},
		{
			IsUnbounded: options&frameEndUnbounded != 0, IsPreceding: options&frameEndOffsetPreceding != 0,
			Offset: s.bindFrameOffset(w, definition.EndOffset),
		},
	}
	return w
}

func (s *Scope) bindFrameOffset(w *window, node *pg_query.Node) exec.Expr {
	if node == nil || w.unit != exec.RangeUnit {
		return s.bindRowCount(node, "a window frame")
	}
	if len(w.ordering) != 1 {
		s.raiseAt(noLocation, pgerrcode.WindowingError,
			"RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	sortType := w.ordering[0].value.Type().Base()
	offset, offsetType := s.bindWithoutColumns(node, "a window frame"), sortType
	switch category := sortType.Category(); {
	case sortType.IsInteger():
		offsetType = types.Int8
	case sortType.Is(types.Float4):
		offsetType = types.Float8
	case category == types.DateTimeCategory:
		offsetType = types.Interval
	case category != types.NumericCategory && category != types.TimespanCategory:
		pgerror.Raise(pgerror.Unsupported("RANGE with offset PRECEDING/FOLLOWING for column type %s", sortType))
	}
	converted := s.tryCoerce(offset, offsetType, builtin.Implicit)
	if converted == nil || sortType.Is(types.Time) {
		pgerror.Raise(pgerror.Unsupported("RANGE with offset PRECEDING/FOLLOWING for column type %s and offset type %s",
			sortType, offset.Type()))
	}
	return converted
}

// finishWindows moves the keys of the windows into slots, and derives the thresholds of RANGE frames.
func (s *Scope) finishWindows() {
	q := s.query
	for _, w := range q.windows {
		for i, value := range w.partition {
			w.partition[i] = s.project(&q.windowInputs, value)
		}
		for i, key := range w.ordering {
			w.ordering[i].value = s.project(&q.windowInputs, key.value)
		}
		for i := range w.bounds {
			if bound := &w.bounds[i]; bound.Offset != nil && w.unit == exec.RangeUnit {
				s.bindThreshold(bound, w.ordering[0])
			}
		}
	}
}

func (s *Scope) bindThreshold(bound *exec.FrameBound, key sortKey) {
	operator, value := "+", key.value
	if bound.IsPreceding != key.order.Descending {
		operator = "-"
	}
	if value.Type().IsInteger() {
		value = s.coerceOperand(value, types.Numeric) // The threshold may lie outside the integer's range.
	}
	if bound.Offset.Type().Is(types.Float8) {
		bound.Threshold = s.newCall(newSaturatingOperator(operator), value, bound.Offset)
	} else {
		bound.Threshold = s.applyOperator(operator, value, bound.Offset, noLocation)
	}
	bound.SortValue = s.coerceOperand(value, bound.Threshold.Type())
}

// newSaturatingOperator returns + or - of floats, with an infinite result in place of an overflow error.
func newSaturatingOperator(name string) *builtin.Function {
	operator := newPrimitive(name, types.Float8, func(operands []types.Value) types.Value {
		if name == "-" {
			return types.NewFloat(operands[0].Float() - operands[1].Float())
		}
		return types.NewFloat(operands[0].Float() + operands[1].Float())
	})
	operator.CalledOnNull = false
	return operator
}

func (w *window) listSortKeys() []sortKey {
	return append(mapSlice(w.partition, func(value exec.Expr) sortKey { return sortKey{value: value} }), w.ordering...)
}

// planWindows adds the windows to input, whose rows are in the order available. It also returns the new order.
// The first window runs last, so the rows leave in its order.
func (p *pipeline) planWindows(input path, available []sortKey) (path, []sortKey) {
	input.node = addProjection(input.node, p.windowInputs, nil)
	for _, w := range slices.Backward(p.windows) {
		keys := w.listSortKeys()
		if countSortedKeys(available, keys) < len(keys) {
			input = p.addSort(input, available, keys, nil)
			available = keys
		}
		node := &exec.Window{Input: input.node, PartitionSlots: listSlots(w.partition),
			Order: convertOrdering(w.ordering), Unit: w.unit, Bounds: w.bounds, Calls: w.calls}
		input.node = node
		if !node.IsStreaming() {
			input.addBlockingCost(input.rowCount, 1/p.estimateGroups(w.partition, input.rowCount))
		}
	}
	return input, available
}
