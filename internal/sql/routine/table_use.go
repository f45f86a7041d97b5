package routine

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// MayUseTables implements plan.RoutineLinker. A body resolves its names at run time, so each name counts as every routine
// that has it, and any type may be any domain.
func (Linker) MayUseTables(environment *plan.Environment, routine *schema.Routine) bool {
	catalog := environment.Catalog
	if environment.TemporaryRoutines != nil {
		return true
	}
	for pending, i := []*schema.Routine{routine}, 0; i < len(pending); i++ {
		names, mayUseTables := listCalledNames(pending[i])
		if mayUseTables {
			return true
		} else if len(names) > 0 {
			pending = append(pending, catalog.FilterRoutines(func(r *schema.Routine) bool {
				return slices.Contains(names, r.Name) && !slices.Contains(pending, r)
			})...)
		}
	}
	return catalog.HasDomainCheckWithRoutine()
}

// listCalledNames returns the unqualified names of the functions in the body of routine, unless that itself may use a table.
func listCalledNames(routine *schema.Routine) (names []string, mayUseTables bool) {
	p, err := getProgram(routine)
	isDynamic := func(token parse.Token) bool { return token.Is("execute") || token.Is("fetch") || token.Is("move") }
	if err != nil || p.MayEndTransaction || slices.ContainsFunc(parse.ListTokens(routine.Body), isDynamic) {
		return nil, true
	}
	// A stored body may name a routine by its OID and a former name, and so may a default.
	if slices.ContainsFunc(routine.ListStoredTexts(), func(text *string) bool { return len(schema.ListCalledRoutines(*text)) > 0 }) {
		return nil, true
	}
	usesTables := func(f *builtin.Function) bool { return !f.IsRepeatable() || f.Effects.HasAny(builtin.ReadsTables) }
	for _, query := range p.Queries {
		if query.Node.GetSelectStmt() == nil || len(parse.ListNodes[*pg_query.RangeVar](query.Node)) > 0 {
			return nil, true
		}
		for _, call := range parse.ListNodes[*pg_query.FuncCall](query.Node) {
			name := call.Funcname[len(call.Funcname)-1].GetString_().GetSval()
			if names = append(names, name); slices.ContainsFunc(builtin.ListOverloads(name), usesTables) {
				return nil, true
			}
		}
	}
	return names, false
}
