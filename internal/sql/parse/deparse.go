package parse

import (
	"slices"
	"strings"
	"sync"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// Deparse returns SQL text that parses to a statement with the meaning of statement. Views and
// expressions are stored as this text, so it is verified by parsing it.
func Deparse(statement *pg_query.Node) (string, error) {
	statement = proto.CloneOf(statement)
	canonicalizeSpelling(statement)
	fingerprint := ComputeFingerprint(statement)
	parenthesizeOperands(statement)
	quoteVerbatimNames(statement)
	text, err := deparseTree(statement)
	if err != nil {
		return "", err
	}
	if _, err := checkLimits(text); err != nil {
		return "", err
	}
	parsed, err := ParseOne(text)
	if err != nil || ComputeFingerprint(parsed.Node) != fingerprint {
		failure := pgerror.Unsupported("storing this form of expression or query")
		failure.Detail = "Its stored text would not have the same syntax tree: " + text
		return "", failure
	}
	return text, nil
}

// DeparseExpression is Deparse for a scalar expression.
func DeparseExpression(expression *pg_query.Node) (string, error) {
	text, err := Deparse(&pg_query.Node{Node: &pg_query.Node_SelectStmt{SelectStmt: &pg_query.SelectStmt{
		TargetList:  []*pg_query.Node{pg_query.MakeResTargetNodeWithVal(expression, 0)},
		LimitOption: pg_query.LimitOption_LIMIT_OPTION_DEFAULT,
		Op:          pg_query.SetOperation_SETOP_NONE,
	}}})
	return strings.TrimPrefix(text, "SELECT "), err
}

// ComputeFingerprint returns a string that two syntax trees share if and only if they are equal,
// apart from their source locations.
func ComputeFingerprint(tree *pg_query.Node) string {
	tree = proto.CloneOf(tree)
	walkTree(tree, func(message proto.Message) bool {
		if location := message.ProtoReflect().Descriptor().Fields().ByName("location"); location != nil {
			message.ProtoReflect().Clear(location)
		}
		return true
	})
	return string(pgerror.Must(proto.MarshalOptions{Deterministic: true}.Marshal(tree)))
}

// getTreeVersion returns the version that pg_query.Deparse requires of a tree.
var getTreeVersion = sync.OnceValue(func() int32 {
	empty, _ := pg_query.Parse("")
	return empty.GetVersion()
})

func deparseTree(statement *pg_query.Node) (text string, err error) {
	tree := &pg_query.ParseResult{Version: getTreeVersion(), Stmts: []*pg_query.RawStmt{{Stmt: statement}}}
	err = callWithStack(measureDepth(tree)*deparserStackBytesPerLevel, func() (err error) {
		text, err = pg_query.Deparse(tree)
		return convertError(err)
	})
	return text, err
}

// getBuiltinName returns NAME if names is pg_catalog.NAME, or else "".
func getBuiltinName(names []*pg_query.Node) string {
	if len(names) != 2 || names[0].GetString_().GetSval() != "pg_catalog" {
		return ""
	}
	return names[1].GetString_().GetSval()
}

// getSyntaxName returns the function that a special syntax such as AT TIME ZONE calls, or else "".
func getSyntaxName(call *pg_query.FuncCall) string {
	if call.Funcformat != pg_query.CoercionForm_COERCE_SQL_SYNTAX {
		return ""
	}
	return getBuiltinName(call.Funcname)
}

// quoteVerbatimNames quotes the identifiers that pg_query prints without quoting them.
func quoteVerbatimNames(tree *pg_query.Node) {
	quote := func(name *string) {
		if *name != "" {
			*name = types.QuoteIdentifier(*name)
		}
	}
	walkTree(tree, func(message proto.Message) bool {
		switch m := message.(type) {
		case *pg_query.WindowDef:
			quote(&m.Name)
		case *pg_query.NamedArgExpr:
			quote(&m.Name)
		case *pg_query.JoinExpr:
			if m.JoinUsingAlias != nil {
				quote(&m.JoinUsingAlias.Aliasname)
			}
		}
		return true
	})
}

// canonicalizeSpelling replaces the forms that pg_query cannot print by synonyms that it can.
func canonicalizeSpelling(tree *pg_query.Node) {
	for _, name := range ListNodes[*pg_query.TypeName](tree) {
		if getBuiltinName(name.Names) == "bpchar" && len(name.Typmods) == 0 {
			name.Names = name.Names[1:] // It would become "char", which has length 1.
		}
	}
	for _, cast := range ListNodes[*pg_query.TypeCast](tree) {
		// This would become a constant, even for an array type.
		literal := cast.Arg.GetAConst().GetSval().GetSval()
		if getBuiltinName(cast.TypeName.Names) == "bool" && (literal == "t" || literal == "f") {
			cast.TypeName.Names = cast.TypeName.Names[1:]
		}
	}
	for _, call := range ListNodes[*pg_query.FuncCall](tree) {
		if getBuiltinName(call.Funcname) == "overlay" && len(call.Args) == 4 {
			call.Funcformat = pg_query.CoercionForm_COERCE_SQL_SYNTAX
		}
	}
}

// parenthesizeOperands encloses each operator expression that is the operand of another, where
// pg_query would omit many necessary parentheses. A syntax tree has no node for parentheses, but an
// implicit row of one field prints as "(x)", which parses as x.
func parenthesizeOperands(tree *pg_query.Node) {
	var enclosed []*pg_query.Node
	for _, node := range ListNodes[*pg_query.Node](tree) {
		for _, operand := range listOperands(node) {
			if isOperatorExpression(operand) {
				enclosed = append(enclosed, operand)
			}
		}
		if base := node.GetAIndirection().GetArg(); base != nil && !isPrintableBase(base) {
			enclosed = append(enclosed, base)
		}
	}
	for _, window := range ListNodes[*pg_query.WindowDef](tree) {
		for _, offset := range []*pg_query.Node{window.StartOffset, window.EndOffset} {
			if offset.GetColumnRef() != nil { // Its name may be "unbounded".
				enclosed = append(enclosed, offset)
			}
		}
	}
	for _, node := range enclosed {
		node.Node = &pg_query.Node_RowExpr{RowExpr: &pg_query.RowExpr{
			Args:      []*pg_query.Node{{Node: node.Node}},
			RowFormat: pg_query.CoercionForm_COERCE_IMPLICIT_CAST,
		}}
	}
}

// isPrintableBase reports whether pg_query prints a subscript or a field of node correctly.
func isPrintableBase(node *pg_query.Node) bool {
	switch node.Node.(type) {
	case *pg_query.Node_ColumnRef, *pg_query.Node_FuncCall, *pg_query.Node_AExpr, *pg_query.Node_TypeCast,
		*pg_query.Node_AIndirection, *pg_query.Node_AArrayExpr, *pg_query.Node_RowExpr:
		return true
	}
	return false
}

// isOperatorExpression reports whether an adjacent operator could bind to a part of node's text.
func isOperatorExpression(node *pg_query.Node) bool {
	switch n := node.GetNode().(type) {
	case *pg_query.Node_TypeCast:
		return false // No operator binds more tightly than "::".
	case *pg_query.Node_BoolExpr:
		return true
	case *pg_query.Node_FuncCall:
		name := getSyntaxName(n.FuncCall)
		return name == "timezone" || name == "overlaps"
	}
	return len(listOperands(node)) > 0
}

// listOperands returns the operands of node that no brackets or commas delimit. Some may be nil. It
// omits those of AND, OR and NOT, which bind least tightly and which pg_query prints correctly.
func listOperands(node *pg_query.Node) []*pg_query.Node {
	switch n := node.GetNode().(type) {
	case *pg_query.Node_AExpr:
		return listInfixOperands(n.AExpr)
	case *pg_query.Node_TypeCast:
		return []*pg_query.Node{n.TypeCast.Arg}
	case *pg_query.Node_CollateClause:
		return []*pg_query.Node{n.CollateClause.Arg}
	case *pg_query.Node_NullTest:
		return []*pg_query.Node{n.NullTest.Arg}
	case *pg_query.Node_BooleanTest:
		return []*pg_query.Node{n.BooleanTest.Arg}
	case *pg_query.Node_SubLink:
		if n.SubLink.Testexpr != nil {
			return []*pg_query.Node{n.SubLink.Testexpr}
		}
	case *pg_query.Node_FuncCall:
		if name := getSyntaxName(n.FuncCall); name == "timezone" || name == "position" {
			return n.FuncCall.Args
		}
	}
	return nil
}

func listInfixOperands(expression *pg_query.A_Expr) []*pg_query.Node {
	left := []*pg_query.Node{expression.Lexpr}
	switch expression.Kind {
	case pg_query.A_Expr_Kind_AEXPR_NULLIF:
		return nil
	case pg_query.A_Expr_Kind_AEXPR_IN, pg_query.A_Expr_Kind_AEXPR_OP_ANY, pg_query.A_Expr_Kind_AEXPR_OP_ALL:
		return left
	case pg_query.A_Expr_Kind_AEXPR_SIMILAR:
		return slices.Concat(left, expression.Rexpr.GetFuncCall().GetArgs())
	}
	if bounds := expression.Rexpr.GetList(); bounds != nil {
		return slices.Concat(left, bounds.Items)
	}
	return append(left, expression.Rexpr)
}
