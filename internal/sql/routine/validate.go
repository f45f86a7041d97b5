package routine

import (
	"fmt"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// ValidateRoutine implements plan.RoutineLinker. As in PostgreSQL, it resolves only the declared types of a body in
// PL/pgSQL, and all names of one in SQL whose argument types are known.
func (Linker) ValidateRoutine(environment *plan.Environment, routine *schema.Routine, bind plan.StatementBinder) error {
	p, err := getProgram(schema.Clone(routine))
	if err != nil {
		return err
	}
	err = pgerror.Catch(func() {
		for _, declared := range p.Variables {
			if t := declared.Type; t.Name != nil || t.Relation != nil || t.Column != nil {
				resolveDeclaredType(environment.NewResolver(), declared)
			}
		}
		if routine.Language == schema.SQLLanguage {
			p.validateStatements(environment, bind)
		}
	})
	if failure, ok := err.(*pgerror.Error); ok {
		located := *failure
		located.Position, located.Where = 0, fmt.Sprintf(`body of function "%s"`, routine.Name)
		return &located
	}
	return err
}

// compileQuery compiles query for the current types of the variables. bindsCalls is set while a StatementBinder runs.
func (a *activation) compileQuery(environment *plan.Environment, query *plpgsql.Query, bindsCalls bool) *exec.Statement {
	s, inner := a.bindVariables(query), *environment
	inner.Source, inner.Variables = query.Source, s.statement.Variables
	inner.HasBoundCalls = s.statement.HasBoundCalls && (!bindsCalls || environment.HasBoundCalls)
	inner.SkipsExecutionChecks = true // As in PostgreSQL, whose dumps create the index later.
	return pgerror.Must(plan.Compile(&inner, query.Node, slices.Clone(s.parameterTypes)))
}

func (p *program) validateStatements(environment *plan.Environment, bind plan.StatementBinder) {
	catalog := environment.Catalog
	a := &activation{program: p, variables: make([]variable, len(p.Variables)), sites: make([]site, len(p.Queries))}
	for i, input := range p.routine.ListInputs() {
		t, _ := catalog.GetType(input.Type)
		if builtin.IsPolymorphic(t) {
			return
		}
		a.variables[p.inputs[i]].declare(t)
	}
	final := &exec.Statement{}
	for _, query := range p.Queries {
		compile := func(environment *plan.Environment) { final = a.compileQuery(environment, query, bind != nil) }
		if final = new(exec.Statement); bind != nil {
			bind(query.Node, compile)
		} else if executor.IsPlanned(query.Node) {
			compile(environment)
		}
	}
	result, _ := catalog.GetType(p.routine.Result)
	if fields := plan.ListOutputFields(catalog, p.routine); result.Is(types.Record) && len(fields) > 0 {
		result = types.NewRecordType(fields)
	}
	if result.OID != types.VoidOID {
		matchFinalQuery(final, result, p.routine.IsProcedure)
	}
}
