package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
)

// selectAll makes the query of s "SELECT * FROM source".
func (s *Scope) selectAll(source source, columns []column, dependencies dependencies) {
	s.query.from = newGraph(source, exec.CollectSlots(listValues(columns)...), dependencies)
	s.query.columns = slices.Clone(columns)
	s.items = []*rangeItem{{columns: columns}}
}

func (s *Scope) bindValues(lists []*pg_query.Node) {
	node := &exec.Values{}
	dependencies := s.trackDependencies(func() {
		for _, list := range lists {
			row := listValues(s.inClause("VALUES", 0).bindRowFields(list.GetList().Items))
			node.Rows = append(node.Rows, row)
			if len(row) != len(node.Rows[0]) {
				s.raiseAt(noLocation, pgerrcode.SyntaxError, "VALUES lists must all be the same length")
			}
		}
	})
	checkColumnCount(len(node.Rows[0]))
	var templates []column
	for i := range node.Rows[0] {
		values := mapSlice(node.Rows, func(row []exec.Expr) exec.Expr { return row[i] })
		commonType := s.unifyTypes("VALUES", values)
		templates = append(templates, s.newCollatedTemplate(fmt.Sprintf("column%d", i+1), commonType, values))
		for rowIndex, value := range values {
			node.Rows[rowIndex][i] = value
		}
	}
	node.FirstSlot = s.statement.Layout.SlotCount
	columns, _ := s.allocateColumns("", templates)
	s.selectAll(fixedSource{node, float64(len(node.Rows))}, columns, dependencies)
}

func (s *Scope) bindSetOperation(statement *pg_query.SelectStmt) {
	source := &setOperationSource{operation: statement.Op, isDistinct: !statement.All}
	dependencies := s.trackDependencies(func() {
		source.left, source.right = s.bindQuery(statement.Larg), s.bindQuery(statement.Rarg)
	})
	comparesRows := source.isDistinct || statement.Op != pg_query.SetOperation_SETOP_UNION
	var columns []column
	columns, source.slots = s.allocateColumns("", s.unifyBranches(strings.TrimPrefix(statement.Op.String(), "SETOP_"),
		source.left, source.right, comparesRows))
	s.selectAll(source, columns, dependencies)
	s.items[0].lock = func(kv.LockPolicy) {
		pgerror.Raise(pgerror.Unsupported("FOR UPDATE with UNION, INTERSECT or EXCEPT"))
	}
}

// unifyBranches converts the outputs of both queries to common types, and returns templates of the result.
func (c *compiler) unifyBranches(operation string, left, right *query, comparesRows bool) (templates []column) {
	if len(left.columns) != len(right.columns) {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "each %s query must have the same number of columns",
			operation))
	}
	for i := range left.columns {
		pair := []exec.Expr{left.columns[i].value, right.columns[i].value}
		commonType := c.unifyTypes(operation, pair)
		left.columns[i].value, right.columns[i].value = pair[0], pair[1]
		if comparesRows {
			requireComparable(commonType, "equality")
		}
		templates = append(templates, c.newCollatedTemplate(left.columns[i].name, commonType, pair))
	}
	return templates
}

type setOperationSource struct {
	operation   pg_query.SetOperation
	isDistinct  bool
	left, right *query
	slots       exec.SlotSet
}

// canFilterInputs reports whether filter may apply to both inputs in place of the result. Under EXCEPT it must
// treat equal values such as 1.0 and 1.00 alike, and must not fail on a row that the result lacks.
func (o *setOperationSource) canFilterInputs(filter exec.Expr) bool {
	if o.operation != pg_query.SetOperation_SETOP_EXCEPT {
		return true
	}
	return slices.ContainsFunc(listComparisons(filter), func(term comparison) bool {
		return !term.isLossy && o.slots.Contains(getSlot(term.subject)) && !readsAny(term.operand, o.slots)
	})
}

func (o *setOperationSource) plan(c *compiler, requested request) path {
	inputFilters, resultFilters := partitionSlice(requested.filters, o.canFilterInputs)
	inputRequest := request{filters: inputFilters}
	if o.operation == pg_query.SetOperation_SETOP_UNION {
		inputRequest.rowGoal, inputRequest.readFraction = requested.rowGoal, requested.readFraction
		inputRequest.ordering = requested.ordering
	}
	left := derivedSource{o.left, o.slots}.plan(c, inputRequest)
	right := derivedSource{o.right, o.slots}.plan(c, inputRequest)
	result := path{node: left.node, isOrdered: left.isOrdered && right.isOrdered, estimate: estimate{
		rowCount: left.rowCount + right.rowCount, startupCost: left.startupCost + right.startupCost,
		cost: left.cost + right.cost,
	}}
	switch {
	case result.isOrdered:
		keys := mapSlice(requested.ordering, func(key sortKey) sortKey {
			return sortKey{stripCasts(key.value), key.order}
		})
		result.node = &exec.Merge{
			Inputs: [2]exec.Node{left.node, right.node}, Slots: o.slots, Keys: convertOrdering(keys),
		}
	case o.operation == pg_query.SetOperation_SETOP_UNION:
		result.node = &exec.Append{Inputs: []exec.Node{left.node, right.node}, Slots: o.slots}
	default:
		result.rowCount, result.startupCost = left.rowCount, left.startupCost+right.cost
	}
	if (o.isDistinct || o.operation != pg_query.SetOperation_SETOP_UNION) && (o.left.hasSideEffects || o.right.hasSideEffects) {
		c.statement.DeduplicatesSideEffects = true
	}
	if o.isDistinct {
		result.node = &exec.Distinct{Input: result.node, Slots: o.slots}
	}
	if o.operation != pg_query.SetOperation_SETOP_UNION {
		result.node = &exec.SetOperation{
			Left: result.node, Right: right.node, Slots: o.slots,
			IsExcept: o.operation == pg_query.SetOperation_SETOP_EXCEPT,
		}
	}
	return c.addFilters(result, resultFilters, requested.rowGoal)
}
