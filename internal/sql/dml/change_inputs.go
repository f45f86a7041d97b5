package dml

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// ChangeInputs is what the expressions of a schema.Change use apart from the row, and ConvertRows needs again.
type ChangeInputs struct {
	// Objects are those that the expressions name, such as the argument of nextval.
	Objects []schema.OID
	// Settings holds the results of current_setting, by argument.
	Settings map[string]string
}

// visitChangeExpressions calls visit for each conversion and each default that source.Change evaluates.
func visitChangeExpressions(scope *plan.Scope, source *schema.Table, visit func(*schema.Column, exec.Expr)) error {
	scope.AddRowAt(source, source.Name, 0)
	for _, column := range source.Change.Target.Columns {
		texts := []string{source.Change.Conversions[column.ID]}
		columnTypes := []types.Type{column.Type}
		if slices.Contains(source.Change.Fill, column.ID) {
			filled := source.GetColumn(column.ID)
			if source.Change.Sequences[column.ID] == nil {
				texts, columnTypes = append(texts, filled.Default), append(columnTypes, filled.Type)
			}
		}
		for i, text := range texts {
			if text == "" {
				continue
			}
			value, err := scope.CompileStoredValue(text, columnTypes[i], column.Name)
			if err != nil {
				return err
			}
			visit(&column, value)
		}
	}
	return nil
}

// FindChangeInputs runs in the session of source.Change. For a name that is not a constant, such as the result of
// pg_get_serial_sequence, it assumes source or one of its sequences.
func FindChangeInputs(environment *plan.Environment, c *exec.Context, source *schema.Table) (ChangeInputs, error) {
	scope, inputs := plan.NewScope(environment), ChangeInputs{Settings: map[string]string{}}
	evaluateConstant := func(e exec.Expr) (types.Value, bool) {
		if !isCastConstant(e) {
			return types.Null, false
		}
		value, err := e.Eval(scope.NewState(c))
		return value, err == nil && !value.IsNull()
	}
	addInput := func(e exec.Expr) bool {
		if call, isCall := e.(*exec.Call); isCall && call.Function.Name == "current_setting" {
			if name, isKnown := evaluateConstant(call.Arguments[0]); isKnown {
				if value, err := c.Session.GetSetting(name.Text()); err == nil {
					inputs.Settings[name.Text()] = value
				}
			}
		} else if e.Type().IsObjectIdentifier() {
			if oid, isKnown := evaluateConstant(e); isKnown {
				inputs.Objects = append(inputs.Objects, schema.OID(oid.Int()))
			} else {
				inputs.Objects = append(inputs.Objects, source.OID)
				for _, sequence := range environment.Catalog.ListOwnedSequences(source.OID) {
					inputs.Objects = append(inputs.Objects, sequence.OID)
				}
			}
		}
		return false
	}
	err := visitChangeExpressions(scope, source, func(_ *schema.Column, e exec.Expr) { exec.Contains(e, addInput) })
	return inputs, err
}

func isCastConstant(e exec.Expr) bool {
	return !exec.Contains(e, func(e exec.Expr) bool {
		switch e.(type) {
		case *exec.Cast, *exec.Once, *exec.Constant:
			return false
		}
		return true
	})
}

// listVolatileColumns returns the names of the visible columns whose values source.Change cannot reproduce.
func listVolatileColumns(environment *plan.Environment, source *schema.Table) (names []string, err error) {
	for _, column := range source.Change.Target.Columns {
		if !column.Hidden && slices.Contains(source.Change.Fill, column.ID) {
			names = append(names, column.Name)
		}
	}
	err = visitChangeExpressions(plan.NewScope(environment), source, func(column *schema.Column, e exec.Expr) {
		if exec.IsVolatile(e) || !CanFillOnline(e) {
			names = append(names, column.Name)
		}
	})
	return names, err
}

// conversionSession gives ConvertRows the settings of the original session, and the sequences dropped since.
type conversionSession struct {
	builtin.Session
	conversion *Conversion
	recorded   fillSession
}

// Unwrap lets a user-defined function find its executor.
func (s *conversionSession) Unwrap() builtin.Session { return s.Session }

// GetSetting implements builtin.Session.
func (s *conversionSession) GetSetting(name string) (string, error) {
	if value, isRecorded := s.conversion.settings[name]; isRecorded {
		return value, nil
	}
	return s.Session.GetSetting(name)
}

// NextSequenceValue implements builtin.Session.
func (s *conversionSession) NextSequenceValue(ctx context.Context, oid schema.OID) (int64, error) {
	value, err := s.Session.NextSequenceValue(ctx, oid)
	if pgerror.GetCode(err) == pgerrcode.UndefinedTable {
		value, err = s.recorded.NextSequenceValue(ctx, oid)
	}
	if relation := s.recorded.catalog.GetTable(oid); relation != nil && relation.Sequence != nil {
		return s.replaceExhaustedValue(ctx, relation, value, err)
	}
	return value, err
}
