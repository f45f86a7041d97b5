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

func (s *Scope) bindOperator(e *pg_query.A_Expr) exec.Expr {
	name := getBuiltinName(e.Name)
	switch e.Kind {
	case pg_query.A_Expr_Kind_AEXPR_OP_ANY, pg_query.A_Expr_Kind_AEXPR_OP_ALL:
		return s.compareWithArray(name, s.bindExpression(e.Lexpr), s.bindExpression(e.Rexpr),
			e.Kind == pg_query.A_Expr_Kind_AEXPR_OP_ALL, e.Location)
	case pg_query.A_Expr_Kind_AEXPR_DISTINCT:
		return s.bindDistinctTest(e)
	case pg_query.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return s.newCall(notFunction, s.bindDistinctTest(e))
	case pg_query.A_Expr_Kind_AEXPR_NULLIF:
		return s.bindNullIf(e)
	case pg_query.A_Expr_Kind_AEXPR_IN:
		return s.bindInList(name, e)
	case pg_query.A_Expr_Kind_AEXPR_BETWEEN, pg_query.A_Expr_Kind_AEXPR_BETWEEN_SYM:
		return s.bindBetween(e, e.Kind == pg_query.A_Expr_Kind_AEXPR_BETWEEN_SYM)
	case pg_query.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg_query.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return s.newCall(notFunction, s.bindBetween(e, e.Kind == pg_query.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM))
	}
	if e.Lexpr == nil {
		operand := s.bindExpression(e.Rexpr)
		operator := s.resolveOperator(name, types.Type{}, operand.Type(), e.Location)
		return s.newCall(operator, s.coerceArguments(operator, operand)...)
	}
	left, right := s.bindOperands(e.Lexpr, e.Rexpr, e.Location)
	return s.compareRows(name, left, right, e.Location)
}

// bindOperands returns the fields of two rows, or else one value for each side.
func (s *Scope) bindOperands(leftNode, rightNode *pg_query.Node, location int32) (left, right []exec.Expr) {
	if leftNode.GetRowExpr() == nil || !isRowOperand(rightNode) {
		return []exec.Expr{s.bindExpression(leftNode)}, []exec.Expr{s.bindExpression(rightNode)}
	}
	left, right = s.bindRowOperand(leftNode), s.bindRowOperand(rightNode)
	if len(left) != len(right) {
		s.raiseAt(location, pgerrcode.SyntaxError, "unequal number of entries in row expressions")
	}
	return left, right
}

func (s *Scope) resolveOperator(name string, left, right types.Type, location int32) *builtin.Function {
	operator, err := builtin.ResolveOperator(name, left, right)
	s.checkAt(location, err)
	return operator
}

func (s *Scope) applyOperator(name string, left, right exec.Expr, location int32) exec.Expr {
	operator := s.resolveOperator(name, left.Type(), right.Type(), location)
	return s.newCall(operator, s.coerceArguments(operator, left, right)...)
}

// compareRows applies the operator name to two rows of equal length. Any operator suits one field.
func (s *Scope) compareRows(name string, left, right []exec.Expr, location int32) exec.Expr {
	switch {
	case len(left) == 0:
		pgerror.Raise(pgerror.Unsupported("a comparison of rows of zero length"))
	case len(left) == 1:
		return s.applyOperator(name, left[0], right[0], location)
	case name == "=" || name == "<>":
		comparisons := make([]exec.Expr, len(left))
		for i := range left {
			comparisons[i] = s.applyOperator(name, left[i], right[i], location)
		}
		return s.combineConditions(name == "=", comparisons)
	case commutedOperators[name] == "":
		s.checkAt(location, pgerror.Unsupported("operator %s in a row comparison", name))
	}
	// (a, b) < (x, y) becomes a <= x AND (a < x OR b < y), whose first term can bound an index scan.
	return s.shareValues([]exec.Expr{left[0], right[0]}, func(first []exec.Expr) exec.Expr {
		return exec.NewAnd(s.applyOperator(name[:1]+"=", first[0], first[1], location),
			exec.NewOr(s.applyOperator(name[:1], first[0], first[1], location),
				s.compareRows(name, left[1:], right[1:], location)))
	})
}

func (c *compiler) combineConditions(isConjunction bool, conditions []exec.Expr) exec.Expr {
	if c.statement.HasVolatileCalls {
		conditions = moveConstantsFirst(conditions)
	}
	if isConjunction {
		return exec.NewAnd(conditions...)
	}
	return exec.NewOr(conditions...)
}

func (s *Scope) compareWithArray(name string, left, array exec.Expr, isAll bool, location int32) exec.Expr {
	elementType := array.Type()
	if elementType.IsArray() {
		elementType = elementType.Element()
	} else if !elementType.Is(types.Unknown) {
		s.raiseAt(location, pgerrcode.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	operator := s.resolveOperator(name, left.Type(), elementType, location)
	if !operator.Result.Is(types.Bool) {
		s.raiseAt(location, pgerrcode.WrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	}
	if operator.Arguments[1].IsArray() {
		s.raiseAt(location, pgerrcode.UndefinedObject, "could not find array type for data type %s",
			operator.Arguments[1])
	}
	if comparesWidenedDate(operator, 1, elementType) {
		array = s.widenComparedDate(array, operator.Arguments[1])
	} else if !operator.Arguments[1].Is(elementType) {
		array = s.coerce(array, pgerror.Must(types.ArrayOf(operator.Arguments[1].Base())), builtin.Explicit)
	}
	isEquality := operator.IsComparison && (name == "=" && !isAll || name == "<>" && isAll)
	_, isOnce := array.(*exec.Once)
	operator = selectForCollation(operator, s.mergeOperandCollations([]exec.Expr{left, array}))
	s.statement.HasStableOperations = s.statement.HasStableOperations || operator.Volatility != builtin.Immutable
	return &exec.ArrayComparison{
		Operation: exec.NewOperation(types.Bool, s.coerceArguments(operator, left)[0], array),
		Operator:  operator, IsAll: isAll, IsHashable: isEquality && (isOnce || exec.IsStatementConstant(array)),
		Local: s.allocateLocal(), FollowsSettings: exec.FollowsSettings(array),
	}
}

// bindInList binds IN, for which name is =, or NOT IN, for which it is <>.
func (s *Scope) bindInList(name string, e *pg_query.A_Expr) exec.Expr {
	items, isNegated := e.Rexpr.GetList().Items, name == "<>"
	if e.Lexpr.GetRowExpr() != nil {
		return s.bindRowInList(name, e)
	}
	operands, isVolatile := s.bindComparedValues(len(items), func() []exec.Expr { return []exec.Expr{s.bindExpression(e.Lexpr)} })
	subject := operands[0]
	var constants, variables []exec.Expr
	values := mapSlice(items, func(item *pg_query.Node) exec.Expr {
		firstName := len(s.nameDepths)
		value := s.bindExpression(item)
		if slices.Contains(s.nameDepths[firstName:], s.depth) {
			variables = append(variables, value)
			if onItem := s.Environment.OnVariableListItem; onItem != nil {
				onItem(item)
			}
		} else {
			constants = append(constants, value)
		}
		return value
	})
	compareCopies := func(first exec.Expr, remaining []exec.Expr) exec.Expr {
		return s.combineConditions(isNegated, append([]exec.Expr{first}, mapSlice(remaining, func(value exec.Expr) exec.Expr {
			return s.applyOperator(name, s.bindExpression(e.Lexpr), value, e.Location)
		})...))
	}
	if elements := s.unifyListItems(subject, constants); elements != nil {
		compareElements := func() exec.Expr {
			return s.compareWithArray(name, subject, s.newArray(elements[0].Type(), elements), isNegated, e.Location)
		}
		if variables == nil && len(exec.CollectSlots(elements...)) == 0 {
			return compareElements()
		} else if isVolatile {
			return compareCopies(compareElements(), variables)
		}
		values = append(elements, variables...)
	} else if isVolatile {
		return compareCopies(s.applyOperator(name, subject, values[0], e.Location), values[1:])
	}
	return s.shareValues([]exec.Expr{subject}, func(left []exec.Expr) exec.Expr {
		return s.combineConditions(isNegated, mapSlice(values, func(value exec.Expr) exec.Expr {
			return s.applyOperator(name, left[0], value, e.Location)
		}))
	})
}

// unifyListItems converts the items of an IN list that read no column of their own query to the type that they
// have in common with subject. It returns nil where PostgreSQL compares each of them in its own type.
func (c *compiler) unifyListItems(subject exec.Expr, items []exec.Expr) []exec.Expr {
	common, err := builtin.SelectCommonType("IN", mapSlice(append([]exec.Expr{subject}, items...), exec.Expr.Type))
	if err != nil || len(items) < 2 || common.Info().Array == 0 || common.Is(types.Record) {
		return nil
	}
	elements := mapSlice(items, func(item exec.Expr) exec.Expr {
		return c.tryCoerce(item, common.Base(), builtin.Implicit)
	})
	if slices.Contains(elements, nil) {
		return nil
	}
	return elements
}

// maxCopiedOperandBytes bounds the plan memory of an operand that is bound again. Each level of nesting doubles it.
const maxCopiedOperandBytes = 1 << 20

// bindComparedValues calls bind for the operands of BETWEEN or IN. If isVolatile, each comparison after the first must
// bind its own copy, which is evaluated separately as in PostgreSQL. Otherwise the comparisons share values.
func (s *Scope) bindComparedValues(comparisonCount int, bind func() []exec.Expr) (values []exec.Expr, isVolatile bool) {
	sideEffectCount, planBytes, firstInline := s.sideEffectCount, s.statement.PlanBytes, len(s.volatileInlineDepths)
	relationCount := s.relationCount
	values = bind()
	if s.sideEffectCount == sideEffectCount || s.statement.PlanBytes-planBytes > maxCopiedOperandBytes {
		return values, false
	}
	// The copies must leave half of maxRelationCount for the rest of the statement.
	if added := s.relationCount - relationCount; added > 0 && relationCount+added*comparisonCount > maxRelationCount/2 {
		return values, false
	}
	// A copy would repeat the side effects of an inlined WITH query that is defined outside the operands.
	if slices.ContainsFunc(s.volatileInlineDepths[firstInline:], func(depth int) bool { return depth < s.depth }) {
		return values, false
	}
	return values, true
}

func (s *Scope) bindRowInList(name string, e *pg_query.A_Expr) exec.Expr {
	items := e.Rexpr.GetList().Items
	fields, isVolatile := s.bindComparedValues(len(items), func() []exec.Expr { return s.bindRowOperand(e.Lexpr) })
	compareItems := func(left []exec.Expr) exec.Expr {
		return s.combineConditions(name == "<>", mapSlice(items, func(item *pg_query.Node) exec.Expr {
			if isVolatile && item != items[0] {
				left = s.bindRowOperand(e.Lexpr)
			}
			if !isRowOperand(item) {
				record := s.newRecord(mapSlice(left, func(value exec.Expr) column { return column{value: value} }))
				return s.applyOperator(name, record, s.bindExpression(item), e.Location)
			}
			right := s.bindRowOperand(item)
			if len(left) != len(right) {
				s.raiseAt(e.Location, pgerrcode.SyntaxError, "unequal number of entries in row expressions")
			}
			return s.compareRows(name, left, right, e.Location)
		}))
	}
	if isVolatile {
		return compareItems(fields)
	}
	return s.shareValues(fields, compareItems)
}

func (s *Scope) bindBetween(e *pg_query.A_Expr, isSymmetric bool) exec.Expr {
	const maxBetweenComparisons = 4
	bounds := e.Rexpr.GetList().Items
	nodes := []*pg_query.Node{e.Lexpr, bounds[0], bounds[1]}
	operands, isVolatile := s.bindComparedValues(maxBetweenComparisons, func() []exec.Expr { return s.bindExpressions(nodes) })
	compareBounds := func(values []exec.Expr) exec.Expr {
		var isUsed [3]bool
		getOperand := func(index int) exec.Expr {
			if isVolatile && isUsed[index] {
				return s.bindExpression(nodes[index])
			}
			isUsed[index] = true
			return values[index]
		}
		testRange := func(lowerIndex, upperIndex int) exec.Expr {
			return s.combineConditions(true, []exec.Expr{
				s.applyOperator(">=", getOperand(0), getOperand(lowerIndex), e.Location),
				s.applyOperator("<=", getOperand(0), getOperand(upperIndex), e.Location),
			})
		}
		if isSymmetric {
			return exec.NewOr(testRange(1, 2), testRange(2, 1))
		}
		return testRange(1, 2)
	}
	if isVolatile {
		return compareBounds(operands)
	}
	return s.shareValues(operands, compareBounds)
}

func (s *Scope) bindDistinctTest(e *pg_query.A_Expr) exec.Expr {
	left, right := s.bindOperands(e.Lexpr, e.Rexpr, e.Location)
	if e.Lexpr.GetAConst().GetIsnull() || e.Rexpr.GetAConst().GetIsnull() {
		return s.newCall(isDistinctFunction, left[0], right[0], newUntypedNull()) // The type needs no equality.
	}
	tests := make([]exec.Expr, len(left))
	for i := range left {
		operator := s.resolveOperator("=", left[i].Type(), right[i].Type(), e.Location)
		tests[i] = s.shareValues(s.coerceArguments(operator, left[i], right[i]), func(pair []exec.Expr) exec.Expr {
			return s.newCall(isDistinctFunction, pair[0], pair[1], s.newCall(operator, pair...))
		})
	}
	return s.combineConditions(false, tests)
}

func (s *Scope) bindNullIf(e *pg_query.A_Expr) exec.Expr {
	left, right := s.bindExpression(e.Lexpr), s.bindExpression(e.Rexpr)
	operator := s.resolveOperator("=", left.Type(), right.Type(), e.Location)
	return s.shareValues(s.coerceArguments(operator, left, right), func(pair []exec.Expr) exec.Expr {
		t := pair[0].Type()
		if t.IsDomain() {
			t = t.Base()
		}
		return &exec.Case{
			Operation: exec.NewOperation(t, s.newCall(operator, pair...), exec.NewConstant(t, types.Null), pair[0]),
		}
	})
}
