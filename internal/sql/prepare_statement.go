package sql

import (
	"strconv"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// prepareInner returns the query within the utility statement outer, with outer's hint.
func prepareInner(outer *prepared, query *pg_query.Node) (*prepared, error) {
	if findUtility(query) != nil {
		return nil, pgerror.Unsupported("SELECT INTO within another statement")
	}
	source := outer.statement
	inner := &statement{tokenCount: source.tokenCount, statistics: source.statistics}
	inner.Statement = executor.Statement{
		Statement:      parse.Statement{Node: query, Source: source.Source, MaxStaleness: source.MaxStaleness},
		StalenessBound: source.StalenessBound, IsInner: true, Outer: &source.Statement, History: source.History,
	}
	return &prepared{text: outer.text, statement: inner}, nil
}

func (s *Session) runPrepare(st *step, node *pg_query.PrepareStmt) (completion, error) {
	p, err := prepareInner(st.prepared, node.Query)
	if err == nil && len(node.Argtypes) > 0 {
		err = s.refreshCatalogFor(p)
	}
	if err != nil {
		return completion{}, err
	}
	for _, typeName := range node.Argtypes {
		parameterType, err := plan.ResolveType(&s.txn.Schema.Resolver, typeName.GetTypeName())
		if err == nil {
			err = plan.CheckTypeNamespaces(&s.txn.Schema.Resolver, typeName)
		}
		if err != nil {
			return completion{}, err
		}
		p.declaredTypes = append(p.declaredTypes, parameterType.WithoutModifier())
	}
	s.txn.Request.IsIrreversible = true
	return newCompletion("PREPARE"), s.addPrepared(node.Name, p)
}

// findExecutable returns the statement that EXECUTE names.
func (s *Session) findExecutable(node *pg_query.ExecuteStmt) (*prepared, error) {
	p, err := s.findPrepared(node.Name)
	if err == nil && !p.isDescribed {
		return nil, pgerror.Unsupported("EXECUTE of a statement other than a query or DML")
	}
	return p, err
}

func (s *Session) describeExecute(node *pg_query.ExecuteStmt) (Description, error) {
	p, err := s.findExecutable(node)
	if err != nil {
		return Description{}, err
	}
	return s.describeResult(p)
}

func (s *Session) runExecute(st *step, node *pg_query.ExecuteStmt) (completion, error) {
	p, err := s.findExecutable(node)
	if err != nil {
		return completion{}, err
	}
	if len(node.Params) != len(p.parameterTypes) {
		return completion{}, pgerror.New(pgerrcode.SyntaxError,
			`wrong number of parameters for prepared statement "%s": expected %d, got %d`,
			node.Name, len(p.parameterTypes), len(node.Params))
	}
	if len(node.Params) > 0 {
		if s.mustStartPortalsBeforeWrite(true) { // An argument may write.
			if err := s.startBoundPortals(true); err != nil {
				return completion{}, err
			}
		}
		p.compileArguments = func() (*plan.Scope, []exec.Expr, error) {
			return s.compileArguments(node.Params, p.parameterTypes, st.prepared.statement.Source)
		}
		defer func() { p.compileArguments = nil }()
	}
	return s.runPlanned(st, p, nil)
}

func (s *Session) compileArguments(
	arguments []*pg_query.Node, parameterTypes []types.Type, source string,
) (_ *plan.Scope, _ []exec.Expr, err error) {
	scope, expressions := plan.NewScope(s.executor.NewEnvironment(source)), make([]exec.Expr, len(arguments))
	for i, argument := range arguments {
		if err := plan.CheckTypeNamespaces(&s.txn.Schema.Resolver, argument); err != nil {
			return nil, nil, err
		}
		t, _ := s.getCatalog().GetType(parameterTypes[i].GetCatalogOID()) // Its definition may have changed.
		if parameterTypes[i].HasIntervalFields() {
			t.Modifier = parameterTypes[i].Modifier
		}
		if expressions[i], err = scope.CompileAssignment(argument, t, "$"+strconv.Itoa(i+1)); err != nil {
			return nil, nil, err
		}
		if exec.Contains(expressions[i], func(e exec.Expr) bool {
			_, isSubquery := e.(*exec.Subquery)
			return isSubquery
		}) {
			return nil, nil, pgerror.New(pgerrcode.FeatureNotSupported, "cannot use subquery in EXECUTE parameter")
		}
	}
	return scope, expressions, nil
}

func (s *Session) runDeallocate(st *step, node *pg_query.DeallocateStmt) (completion, error) {
	s.txn.Request.IsIrreversible = true
	if node.Isall {
		s.deallocateAll()
		return newCompletion("DEALLOCATE ALL"), nil
	}
	_, err := s.findPrepared(node.Name)
	s.CloseStatement(node.Name)
	return newCompletion("DEALLOCATE"), err
}

func (s *Session) deallocateAll() {
	for name := range s.statements {
		if name != "" {
			s.CloseStatement(name)
		}
	}
}
