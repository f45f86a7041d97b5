package routine

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// ListArgumentTypes implements plan.RoutineLinker. With the same argument types, an overload that loses to one of its own
// schema loses under any search path.
func (Linker) ListArgumentTypes(
	environment *plan.Environment, caller *schema.Routine, inputTypes []types.Type, callee *schema.Routine,
) (argumentTypes [][]types.Type, isKnown bool) {
	return listArgumentTypes(environment, caller, inputTypes, callee, false)
}

// MayCall implements plan.RoutineLinker.
func (Linker) MayCall(environment *plan.Environment, caller, callee *schema.Routine) bool {
	argumentTypes, isKnown := listArgumentTypes(environment, caller, nil, callee, true)
	isDynamic := slices.ContainsFunc(parse.ListTokens(caller.Body), func(token parse.Token) bool {
		return token.IsString && strings.Contains(strings.ToLower(token.Text), strings.ToLower(callee.Name))
	})
	return !isKnown || len(argumentTypes) > 0 || isDynamic
}

// listArgumentTypes assumes that the body can also run under other search paths than that of environment, unless hasExactPath.
func listArgumentTypes(
	environment *plan.Environment, caller *schema.Routine, inputTypes []types.Type, callee *schema.Routine, hasExactPath bool,
) (argumentTypes [][]types.Type, isKnown bool) {
	err := pgerror.Catch(func() {
		p := pgerror.Must(getProgram(caller))
		a := &activation{program: p, variables: make([]variable, len(p.Variables)), sites: make([]site, len(p.Queries))}
		knownVariables := a.declareStaticTypes(environment, inputTypes)
		a.declareRecordTypes(environment, knownVariables)
		hasName := func(call *pg_query.FuncCall) bool {
			return call.Funcname[len(call.Funcname)-1].GetString_().GetSval() == callee.Name
		}
		isOverload := func(call exec.RoutineCall) bool {
			return call.Routine.Namespace == callee.Namespace && call.Routine.Name == callee.Name
		}
		isKnown = !slices.ContainsFunc(p.Queries, func(query *plpgsql.Query) (isUnknown bool) {
			if !executor.IsPlanned(query.Node) || isProcedureStatement(query.Node) {
				return true
			} else if !slices.ContainsFunc(parse.ListNodes[*pg_query.FuncCall](query.Node), hasName) {
				return false
			} else if !hasKnownReferences(query, knownVariables) {
				return true
			}
			calls := a.compileQuery(environment, query, false).NamedCalls
			for _, call := range calls {
				if call.Routine.OID == callee.OID {
					argumentTypes = append(argumentTypes, call.Function.Arguments)
				}
			}
			return !hasExactPath && !slices.ContainsFunc(calls, isOverload)
		})
	})
	return argumentTypes, isKnown && err == nil
}

func hasKnownReferences(query *plpgsql.Query, knownVariables map[int]bool) bool {
	return !slices.ContainsFunc(query.References, func(reference plpgsql.Reference) bool { return !knownVariables[reference.Index] })
}

// declareRecordTypes adds to knownVariables each declared record that only static queries with one row type assign.
func (a *activation) declareRecordTypes(environment *plan.Environment, knownVariables map[int]bool) {
	sources := map[int][]*plpgsql.Query{}
	visitAssignments([]plpgsql.Statement{a.Body}, func(target *plpgsql.Variable, rows *plpgsql.Query) {
		sources[target.Index] = append(sources[target.Index], rows)
	})
	isUnknown := func(query *plpgsql.Query) bool {
		return query == nil || !executor.IsPlanned(query.Node) || !hasKnownReferences(query, knownVariables)
	}
	isAnonymous := func(column exec.Column) bool { return column.Type.Contains(types.Record.Is) }
	for index, declared := range a.Variables {
		if !a.variables[index].isRecord || declared.Type.Name == nil || declared.Default != nil || slices.ContainsFunc(sources[index], isUnknown) {
			continue
		}
		var rowTypes []types.Type
		hasStaticFields := true
		for _, query := range sources[index] {
			columns := a.compileQuery(environment, query, false).Columns
			rowTypes, hasStaticFields = append(rowTypes, newRowType(columns)), hasStaticFields && !slices.ContainsFunc(columns, isAnonymous)
		}
		if rowTypes = slices.CompactFunc(rowTypes, executor.AreInterchangeable); len(rowTypes) == 1 && hasStaticFields {
			a.variables[index].valueType, knownVariables[index] = rowTypes[0], true
		}
	}
}

// visitAssignments calls visit for each assignment of a whole variable. rows is nil unless that gets a row of this static query.
func visitAssignments(statements []plpgsql.Statement, visit func(target *plpgsql.Variable, rows *plpgsql.Query)) {
	visitTargets := func(targets []plpgsql.Reference, rows *plpgsql.Query) {
		if len(targets) > 1 {
			rows = nil
		}
		for _, target := range targets {
			if target.Field == "" {
				visit(target.Variable, rows)
			}
		}
	}
	for _, statement := range statements {
		switch action := statement.Action.(type) {
		case *plpgsql.Block:
			visitAssignments(action.Body, visit)
			for _, handler := range action.Handlers {
				visitAssignments(handler.Body, visit)
			}
		case *plpgsql.Conditional:
			for _, branch := range action.Branches {
				visitAssignments(branch.Body, visit)
			}
		case *plpgsql.While:
			visitAssignments(action.Body, visit)
		case *plpgsql.ForRange:
			visitAssignments(action.Body, visit)
		case *plpgsql.ForCursor:
			visitAssignments(action.Body, visit)
		case *plpgsql.ForRows:
			visitTargets(action.Targets, action.Source.Query)
			visitAssignments(action.Body, visit)
		case *plpgsql.ForEach:
			visitTargets(action.Targets, nil)
			visitAssignments(action.Body, visit)
		case *plpgsql.Command:
			visitTargets(action.Targets, action.Source.Query)
		case *plpgsql.Assignment:
			visitTargets([]plpgsql.Reference{action.Target}, nil)
		case *plpgsql.Fetch:
			visitTargets(action.Targets, nil)
		}
	}
}

// declareStaticTypes declares the inputs and the variables whose types are the same in every call, and returns the set of those.
func (a *activation) declareStaticTypes(environment *plan.Environment, inputTypes []types.Type) map[int]bool {
	isDeclared := map[int]bool{}
	declare := func(index int, t types.Type) {
		a.variables[index].declare(t)
		isDeclared[index] = !builtin.IsPolymorphic(t) && !t.Is(types.Record)
	}
	for i, input := range a.routine.ListInputs() {
		t, _ := environment.Catalog.GetType(input.Type) // An input's type cannot be dropped.
		if inputTypes != nil {
			t = inputTypes[i]
		}
		declare(a.inputs[i], t)
	}
	for index, declared := range a.Variables {
		if t := declared.Type; t.Name != nil || t.Relation != nil || t.Column != nil {
			declare(index, resolveDeclaredType(environment.NewResolver(), declared))
		}
	}
	return isDeclared
}
