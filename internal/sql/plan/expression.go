package plan

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

func (s *Scope) bindExpression(node *pg_query.Node) exec.Expr {
	s.chargeMemory(expressionBytes)
	s.nesting.descend(1)
	defer s.nesting.ascend(1)
	referenceCount, nullCount := len(s.liveReferences), s.nullCount
	expression := s.bindNode(node)
	if s.OnExpressionType != nil && !expression.Type().Is(types.Unknown) {
		expression = s.reportExpressionTypes(node, expression)
	}
	if isNullConstant(expression) {
		s.nullCount++
	}
	if isDecidedByConstant(expression) || s.nullCount > nullCount && foldsToNull(expression) {
		s.liveReferences = s.liveReferences[:referenceCount]
	}
	return expression
}

func (s *Scope) bindNode(node *pg_query.Node) exec.Expr {
	switch n := node.Node.(type) {
	case *pg_query.Node_AConst:
		return s.bindLiteral(n.AConst)
	case *pg_query.Node_ParamRef:
		return s.bindParameter(n.ParamRef)
	case *pg_query.Node_ColumnRef:
		return s.resolveColumn(n.ColumnRef).value
	case *pg_query.Node_AExpr:
		return s.bindOperator(n.AExpr)
	case *pg_query.Node_BoolExpr:
		return s.bindConnective(n.BoolExpr)
	case *pg_query.Node_FuncCall:
		return s.bindFunction(n.FuncCall)
	case *pg_query.Node_SqlvalueFunction:
		return s.bindValueFunction(n.SqlvalueFunction)
	case *pg_query.Node_TypeCast:
		return s.bindCast(n.TypeCast)
	case *pg_query.Node_SubLink:
		return s.bindSubLink(n.SubLink)
	case *pg_query.Node_NullTest:
		if n.NullTest.Nulltesttype == pg_query.NullTestType_IS_NULL {
			return s.newCall(isNullFunction, s.bindExpression(n.NullTest.Arg))
		}
		return s.newCall(isNotNullFunction, s.bindExpression(n.NullTest.Arg))
	case *pg_query.Node_BooleanTest:
		function := newBooleanTest(n.BooleanTest.Booltesttype)
		return s.newCall(function, s.bindCondition(n.BooleanTest.Arg, function.Name))
	case *pg_query.Node_CaseExpr:
		return s.inConditional("CASE").bindCase(n.CaseExpr)
	case *pg_query.Node_CoalesceExpr:
		scope, isDecided := s.inConditional("COALESCE"), false
		arguments := mapSlice(n.CoalesceExpr.Args, func(node *pg_query.Node) (argument exec.Expr) {
			s.bindBranch(isDecided, func() { argument = scope.bindExpression(node) })
			isDecided = isDecided || isConstant(argument) && !isNullConstant(argument)
			return argument
		})
		resultType := s.unifyTypes("COALESCE", arguments)
		return s.inheritCollation(&exec.Coalesce{Operation: exec.NewOperation(resultType, arguments...)})
	case *pg_query.Node_MinMaxExpr:
		name, arguments := strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"), s.bindExpressions(n.MinMaxExpr.Args)
		return s.newCall(newExtremum(name, s.unifyTypes(name, arguments)), arguments...)
	case *pg_query.Node_AArrayExpr:
		return s.bindArray(n.AArrayExpr, types.Type{})
	case *pg_query.Node_RowExpr:
		return s.bindRowConstructor(n.RowExpr)
	case *pg_query.Node_AIndirection:
		return s.bindIndirection(n.AIndirection.Arg, n.AIndirection.Indirection)
	case *pg_query.Node_CollateClause:
		return s.bindCollation(n.CollateClause)
	case *pg_query.Node_SetToDefault:
		s.raiseAt(n.SetToDefault.Location, pgerrcode.SyntaxError, "DEFAULT is not allowed in this context")
	case *pg_query.Node_NamedArgExpr:
		pgerror.Raise(pgerror.Unsupported("named notation for function arguments"))
	case *pg_query.Node_GroupingFunc:
		return s.bindGroupingCall(n.GroupingFunc)
	}
	pgerror.Raise(pgerror.Unsupported("the expression %s", getNodeName(node)))
	return nil
}

func (s *Scope) bindExpressions(nodes []*pg_query.Node) []exec.Expr {
	return mapSlice(nodes, s.bindExpression)
}

func (s *Scope) bindCondition(node *pg_query.Node, clause string) exec.Expr {
	return s.coerceClause(s.bindExpression(node), types.Bool, clause)
}

// inConditional returns the scope of a construct that may skip its operands, which a set cannot follow.
func (s *Scope) inConditional(construct string) *Scope {
	if s.allowed&setReturningCalls == 0 {
		return s
	}
	return s.inClause(construct, s.allowed&^setReturningCalls)
}

func newInteger(value int64) exec.Expr { return exec.NewConstant(types.Int8, types.NewInt(value)) }

func newUntypedNull() exec.Expr { return exec.NewConstant(types.Unknown, types.Null) }

func (s *Scope) bindLiteral(node *pg_query.A_Const) exec.Expr {
	constant := bindConstant(node)
	s.chargeMemory(constant.(*exec.Constant).Value.MemorySize())
	if node.GetSval() != nil && s.Environment.Source != "" {
		if s.isOwnLiteral == nil {
			s.isOwnLiteral = map[exec.Expr]bool{}
		}
		s.isOwnLiteral[constant] = true
	}
	if node.GetSval() != nil && s.Environment.IsStored {
		if s.isStoredLiteral == nil {
			s.isStoredLiteral = map[exec.Expr]bool{}
		}
		s.isStoredLiteral[constant] = true
	}
	if onUse := s.Environment.OnLiteralUse; onUse != nil && node.GetSval() != nil {
		if s.literalUses == nil {
			s.literalUses = map[exec.Expr]func(types.Type){}
		}
		s.literalUses[constant] = func(t types.Type) { onUse(node.GetSval(), t) }
	}
	return constant
}

func bindConstant(constant *pg_query.A_Const) exec.Expr {
	switch value := constant.Val.(type) {
	case *pg_query.A_Const_Ival:
		return exec.NewConstant(types.Int4, types.NewInt(int64(value.Ival.Ival)))
	case *pg_query.A_Const_Boolval:
		return exec.NewConstant(types.Bool, types.NewBool(value.Boolval.Boolval))
	case *pg_query.A_Const_Sval:
		return exec.NewConstant(types.Unknown, types.NewString(value.Sval.Sval))
	case *pg_query.A_Const_Fval:
		for _, t := range [...]types.Type{types.Int4, types.Int8} {
			if integer, err := types.ParseText(nil, t, value.Fval.Fval); err == nil {
				return exec.NewConstant(t, integer)
			}
		}
		return exec.NewConstant(types.Numeric, pgerror.Must(types.ParseText(nil, types.Numeric, value.Fval.Fval)))
	case *pg_query.A_Const_Bsval:
		return exec.NewConstant(types.Bit, pgerror.Must(types.ParseText(nil, types.Bit, value.Bsval.Bsval)))
	}
	return newUntypedNull()
}

func (s *Scope) bindParameter(reference *pg_query.ParamRef) exec.Expr {
	index := int(reference.Number) - 1
	if index < 0 || index >= maxParameterCount {
		s.raiseAt(reference.Location, pgerrcode.UndefinedParameter, "there is no parameter $%d", reference.Number)
	}
	if constants := s.Environment.Variables.Constants; index < len(constants) {
		return constants[index]
	}
	s.declareParameters(make([]types.Type, max(0, index+1-len(s.isParameterUsed))))
	s.isParameterUsed[index] = true
	delete(s.hasProvisionalType, index)
	return &exec.Parameter{Operation: exec.NewOperation(s.statement.ParameterTypes[index]), Index: index}
}

func (s *Scope) bindConnective(expression *pg_query.BoolExpr) exec.Expr {
	name := strings.TrimSuffix(expression.Boolop.String(), "_EXPR")
	arguments := mapSlice(expression.Args, func(node *pg_query.Node) exec.Expr { return s.bindCondition(node, name) })
	if expression.Boolop == pg_query.BoolExprType_NOT_EXPR {
		return s.newCall(notFunction, arguments...)
	}
	return s.combineConditions(expression.Boolop == pg_query.BoolExprType_AND_EXPR, arguments)
}

func (s *Scope) bindCast(cast *pg_query.TypeCast) exec.Expr {
	target, err := s.resolveTypeName(cast.TypeName)
	s.checkAt(cast.TypeName.Location, err)
	if array := cast.Arg.GetAArrayExpr(); array != nil && target.IsArray() {
		return s.coerce(s.bindArray(array, target.Element()), target, builtin.Explicit)
	}
	return s.coerce(s.bindExpression(cast.Arg), target, builtin.Explicit)
}

func (s *Scope) bindCase(expression *pg_query.CaseExpr) exec.Expr {
	if expression.Arg == nil {
		return s.bindCaseArms(expression, func(arm *pg_query.CaseWhen) exec.Expr { return s.bindExpression(arm.Expr) })
	}
	return s.shareValues([]exec.Expr{s.resolveUnknown(s.bindExpression(expression.Arg))},
		func(shared []exec.Expr) exec.Expr {
			return s.bindCaseArms(expression, func(arm *pg_query.CaseWhen) exec.Expr {
				return s.applyOperator("=", shared[0], s.bindExpression(arm.Expr), arm.Location)
			})
		})
}

func (s *Scope) bindCaseArms(
	expression *pg_query.CaseExpr, bindCondition func(*pg_query.CaseWhen) exec.Expr,
) exec.Expr {
	var conditions, arguments []exec.Expr
	// The default result comes first in the choice of the common type.
	results := []exec.Expr{newUntypedNull()}
	isDecided := false
	for _, node := range expression.Args {
		arm := node.GetCaseWhen()
		s.bindBranch(isDecided, func() {
			conditions = append(conditions, s.coerceClause(bindCondition(arm), types.Bool, "CASE/WHEN"))
		})
		constant, isKnown := conditions[len(conditions)-1].(*exec.Constant)
		s.bindBranch(isDecided || isKnown && !constant.Value.Bool(), func() {
			results = append(results, s.bindExpression(arm.Result))
		})
		isDecided = isDecided || isKnown && constant.Value.Bool()
	}
	if expression.Defresult != nil {
		s.bindBranch(isDecided, func() { results[0] = s.bindExpression(expression.Defresult) })
	}
	resultType := s.unifyTypes("CASE", results)
	for i, condition := range conditions {
		arguments = append(arguments, condition, results[i+1])
	}
	return s.inheritCollation(&exec.Case{Operation: exec.NewOperation(resultType, append(arguments, results[0])...)})
}

// maxRepeatedNodes bounds an expression that is evaluated in several places, so that nesting cannot
// multiply its size without limit.
const maxRepeatedNodes = 32

func isSmall(expression exec.Expr) bool { return !exceedsNodeCount(expression, maxRepeatedNodes) }

func exceedsNodeCount(expression exec.Expr, limit int) bool {
	nodeCount := 0
	return exec.Contains(expression, func(exec.Expr) bool {
		nodeCount++
		return nodeCount > limit
	})
}

func hasCorrelatedSubquery(expression exec.Expr) bool {
	return exec.Contains(expression, func(e exec.Expr) bool {
		subquery, ok := e.(*exec.Subquery)
		return ok && len(subquery.OuterSlots) > 0
	})
}

// shareValues returns build(values), where build may use each value any number of times. Those that
// are volatile or costly are evaluated once.
func (c *compiler) shareValues(values []exec.Expr, build func(shared []exec.Expr) exec.Expr) exec.Expr {
	var assignments []exec.Expr
	body := build(mapSlice(values, func(value exec.Expr) exec.Expr {
		if isSmall(value) && !exec.IsVolatile(value) && !hasCorrelatedSubquery(value) {
			return value
		}
		slot := c.allocateSlots(1)
		assignments = append(assignments, &exec.Temporary{
			Operation: exec.NewOperation(value.Type(), value), Slot: slot,
		})
		return newTemporary(value.Type(), slot)
	}))
	if len(assignments) == 0 {
		return body
	}
	return c.newCall(newPrimitive("LET", body.Type(),
		func(values []types.Value) types.Value { return values[len(values)-1] }), append(assignments, body)...)
}

func newTemporary(t types.Type, slot int) exec.Expr {
	return &exec.Temporary{Operation: exec.NewOperation(t), Slot: slot}
}
