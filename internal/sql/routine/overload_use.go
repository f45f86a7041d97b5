package routine

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// MayCall implements plan.RoutineLinker. With the same argument types, an overload that loses to one of its own schema
// loses under any search path.
func (Linker) MayCall(environment *plan.Environment, caller, callee *schema.Routine) bool {
	mayCall := false
	err := pgerror.Catch(func() {
		p := pgerror.Must(getProgram(caller))
		a := &activation{program: p, variables: make([]variable, len(p.Variables)), sites: make([]site, len(p.Queries))}
		knownVariables := a.declareStaticTypes(environment)
		hasName := func(call *pg_query.FuncCall) bool {
			return call.Funcname[len(call.Funcname)-1].GetString_().GetSval() == callee.Name
		}
		isUnknown := func(reference plpgsql.Reference) bool { return !knownVariables[reference.Index] }
		isOverload := func(r *schema.Routine) bool { return r.Namespace == callee.Namespace && r.Name == callee.Name }
		mayCall = slices.ContainsFunc(p.Queries, func(query *plpgsql.Query) bool {
			if !executor.IsPlanned(query.Node) || isProcedureStatement(query.Node) {
				return true
			} else if !slices.ContainsFunc(parse.ListNodes[*pg_query.FuncCall](query.Node), hasName) {
				return false
			} else if slices.ContainsFunc(query.References, isUnknown) {
				return true
			}
			called := a.compileQuery(environment, query, false).Routines
			return !slices.ContainsFunc(called, isOverload) || slices.ContainsFunc(called, func(r *schema.Routine) bool { return r.OID == callee.OID })
		})
	})
	return mayCall || err != nil
}

// declareStaticTypes declares the inputs and the variables whose types are the same in every call, and returns the set of those.
func (a *activation) declareStaticTypes(environment *plan.Environment) map[int]bool {
	isDeclared := map[int]bool{}
	declare := func(index int, t types.Type) {
		a.variables[index].declare(t)
		isDeclared[index] = !builtin.IsPolymorphic(t) && !t.Is(types.Record)
	}
	for i, input := range a.routine.ListInputs() {
		t, _ := environment.Catalog.GetType(input.Type) // An input's type cannot be dropped.
		declare(a.inputs[i], t)
	}
	for index, declared := range a.Variables {
		if t := declared.Type; t.Name != nil || t.Relation != nil || t.Column != nil {
			declare(index, resolveDeclaredType(environment.NewResolver(), declared))
		}
	}
	return isDeclared
}
