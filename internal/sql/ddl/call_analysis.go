package ddl

import (
	"slices"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// callAnalysis finds the overloads that quoted bodies call while expressions over the row of relation are evaluated. It
// uses the catalog before the statement.
type callAnalysis struct {
	*statement
	relation    *schema.Table
	expressions []string
	// results caches mayCall for callers that are not polymorphic, and so can be shared among relations.
	results map[[2]schema.OID]bool
	// inputTypes caches listInputTypes. A routine's entry is nil during its own computation.
	inputTypes map[schema.OID][][]types.Type
}

// mayCall is false only if the types in the body of caller select other overloads than callee.
func (a *callAnalysis) mayCall(caller, callee *schema.Routine) bool {
	pair := [2]schema.OID{caller.OID, callee.OID}
	result, isCached := a.results[pair]
	if !isCached {
		argumentTypes, isKnown := a.listArgumentTypes(caller, callee)
		if result = !isKnown || len(argumentTypes) > 0; !a.isPolymorphic(caller) {
			a.results[pair] = result
		}
	}
	return result
}

func (a *callAnalysis) isPolymorphic(routine *schema.Routine) bool {
	return slices.ContainsFunc(routine.ListInputs(), func(input schema.RoutineParameter) bool {
		t, _ := a.base.GetType(input.Type) // An input's type cannot be dropped.
		return builtin.IsPolymorphic(t)
	})
}

// listArgumentTypes returns those of each call of callee in the body of caller.
func (a *callAnalysis) listArgumentTypes(caller, callee *schema.Routine) (argumentTypes [][]types.Type, isKnown bool) {
	inputLists := [][]types.Type{nil}
	if a.isPolymorphic(caller) {
		if known := a.listInputTypes(caller); known != nil {
			inputLists = known
		}
	}
	environment := a.newStoredEnvironment(a.base)
	environment.IsStored = false // A quoted body has plain names.
	environment.SearchPath = []string{a.base.GetNamespace(callee.Namespace).Name, a.base.GetNamespace(caller.Namespace).Name}
	for _, inputTypes := range inputLists {
		a.checkCancellation()
		found, isKnown := environment.Routines.ListArgumentTypes(environment, caller, inputTypes, callee)
		if !isKnown {
			return nil, false
		}
		argumentTypes = append(argumentTypes, found...)
	}
	return argumentTypes, true
}

// listInputTypes returns those of each call of routine, or nil if some are unknown.
func (a *callAnalysis) listInputTypes(routine *schema.Routine) [][]types.Type {
	if a.inputTypes == nil {
		a.inputTypes = map[schema.OID][][]types.Type{}
	} else if cached, isCached := a.inputTypes[routine.OID]; isCached {
		return cached
	}
	a.inputTypes[routine.OID] = nil
	inputLists, err := a.listDirectInputTypes(routine)
	if err != nil {
		return nil
	}
	for _, oid := range a.base.ListEvaluationDependencies(a.relation, nil, a.expressions...) {
		caller := a.base.GetRoutine(oid)
		if caller == nil {
			continue
		}
		tokens := parse.ListTokens(caller.Body)
		hasDefaultCall := func(p schema.RoutineParameter) bool {
			return slices.Contains(schema.ListCalledRoutines(p.Default), routine.OID)
		}
		// A stored body names a routine by its OID and a name that it may have lost.
		hasStoredCall := slices.Contains(schema.ListCalledRoutines(caller.Body), routine.OID)
		if slices.ContainsFunc(caller.Parameters, hasDefaultCall) || hasStoredCall ||
			slices.ContainsFunc(tokens, func(token parse.Token) bool { return token.Is("execute") }) {
			return nil
		} else if !slices.ContainsFunc(tokens, func(token parse.Token) bool { return token.Name == routine.Name }) {
			continue
		}
		found, isKnown := a.listArgumentTypes(caller, routine)
		if !isKnown || a.base.HasNameOutsidePath(caller, routine) {
			return nil
		}
		inputLists = append(inputLists, found...)
	}
	a.inputTypes[routine.OID] = slices.CompactFunc(inputLists, func(first, second []types.Type) bool {
		return slices.EqualFunc(first, second, func(x, y types.Type) bool { return x == y })
	})
	return a.inputTypes[routine.OID]
}

// listDirectInputTypes is listInputTypes for the calls in expressions. It may add those of an overload.
func (a *callAnalysis) listDirectInputTypes(routine *schema.Routine) (inputLists [][]types.Type, err error) {
	err = pgerror.Catch(func() {
		scope := plan.NewScope(a.newStoredEnvironment(a.base))
		scope.AddRow(a.relation, a.relation.Name)
		for _, text := range a.expressions {
			exec.Walk(pgerror.Must(scope.CompileExpression(parseExpression(text))), func(e exec.Expr) bool {
				if call, isCall := e.(*exec.Call); isCall && call.Function.IsRoutine && len(call.Arguments) == len(routine.ListInputs()) &&
					strings.HasSuffix(call.Function.Name, "."+types.QuoteIdentifier(routine.Name)) {
					inputLists = append(inputLists, call.Function.Arguments)
				}
				return true
			})
		}
	})
	return inputLists, err
}
