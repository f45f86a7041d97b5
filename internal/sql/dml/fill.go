package dml

import (
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// This file evaluates the volatile defaults of the columns that a schema change adds (schema.Change.Fill).

// fill generates the value of a hidden column.
type fill struct {
	ordinal  int
	generate func(*exec.State) (types.Value, error)
}

// sessionIndependentFunctions are not immutable, but depend on nothing of a session except types.Env.
var sessionIndependentFunctions = append([]string{
	"random", "clock_timestamp", "now", "current_timestamp", "transaction_timestamp", "current_date",
	"+", "-", "||", "concat", "concat_ws", "format", "to_char", "extract", "date_part", "date_trunc",
}, randomFunctionNames...)

// CanFillOnline reports whether another session can evaluate the volatile default value as this one does.
func CanFillOnline(value exec.Expr) bool {
	withoutDraws := exec.Rewrite(value, func(e exec.Expr) exec.Expr {
		if call, ok := e.(*exec.Call); ok && call.Function.Name == "nextval" && isConstantOID(call.Arguments[0]) {
			return exec.NewConstant(call.Type(), types.Null)
		}
		return nil
	})
	return !exec.Contains(withoutDraws, func(e exec.Expr) bool {
		call, ok := e.(*exec.Call)
		if !ok && exec.GetOwnEffects(e).HasAny(builtin.Varies) { // The check of a domain calls a volatile function.
			return true
		}
		return UsesObjectNames(e) || ok && call.Function.Volatility != builtin.Immutable &&
			!slices.Contains(sessionIndependentFunctions, call.Function.Name)
	})
}

// UsesObjectNames reports whether the text form of the result of e depends on the catalog and the search path.
func UsesObjectNames(e exec.Expr) bool {
	t := e.Type()
	return t.IsObjectIdentifier() || t.IsArray() && t.Element().IsObjectIdentifier()
}

func isConstantOID(e exec.Expr) bool {
	switch e.(type) {
	case *exec.Cast, *exec.Once:
		return isConstantOID(exec.GetArguments(e)[0])
	}
	constant, ok := e.(*exec.Constant)
	if !ok || constant.Value.Kind() != types.StringKind {
		return ok
	}
	_, err := strconv.ParseUint(constant.Value.Text(), 10, 32)
	return err == nil
}

// fillSession replaces the session of a writer during a fill. nextval then has the privileges of the role that
// runs the schema change, and does not affect the writer's lastval and currval.
type fillSession struct {
	builtin.Session
	sequences *table.Sequences
	catalog   *schema.Catalog
	user      schema.OID
}

// Unwrap lets a user-defined function find its executor.
func (f *fillSession) Unwrap() builtin.Session { return f.Session }

// NextSequenceValue implements builtin.Session.
func (f *fillSession) NextSequenceValue(ctx context.Context, oid schema.OID) (int64, error) {
	sequence := f.catalog.GetTable(oid)
	if sequence == nil || sequence.Kind != schema.SequenceKind {
		return 0, pgerror.New(pgerrcode.UndefinedTable, "sequence with OID %d does not exist", oid)
	}
	if err := f.catalog.CheckPrivilege(f.user, sequence, schema.Usage|schema.Update); err != nil {
		return 0, err
	}
	draw, err := f.sequences.NextValue(ctx, sequence)
	return draw.Value, err
}

func (r *rebuild) compileFills(scope *plan.Scope, source *schema.Table) error {
	r.fillSession = fillSession{catalog: scope.Environment.Catalog, user: source.Change.User}
	for _, id := range source.Change.Fill {
		generate := func(*exec.State) (types.Value, error) { return table.NewRowID(), nil }
		if sequence := source.Change.Sequences[id]; sequence != nil {
			generate = func(s *exec.State) (types.Value, error) {
				draw, err := s.Sequences.NextValue(s.Ctx, sequence)
				if session, isRepeated := s.Session.(*conversionSession); isRepeated {
					draw.Value, err = session.replaceExhaustedValue(s.Ctx, sequence, draw.Value, err)
				}
				return types.NewInt(draw.Value), err
			}
		} else if column := source.GetColumn(id); column.Default != "" {
			value, err := scope.CompileStoredValue(column.Default, column.Type, column.Name)
			if err != nil {
				return err
			}
			generate, r.callsRoutines = value.Eval, r.callsRoutines || exec.MayCallRoutine(value)
			excludesNull := source.Change.Target.GetColumn(id).NotNull || isRandomCall(value)
			r.hasNullableFill = r.hasNullableFill || !excludesNull
		}
		r.fills = append(r.fills, fill{source.GetOrdinal(id), generate})
	}
	return nil
}

// fillRow replaces NULL in the hidden columns of row. A backfill runs in the session of the schema change.
func (b *batch) fillRow(row []types.Value) error {
	s, r := b.state, b.rebuild
	if len(r.fills) == 0 {
		return nil
	}
	environment, session := r.enterEnvironment(s), s.Session
	defer func() { s.Env, s.Session = environment, session }()
	if !b.isBackfill {
		replacement := r.fillSession
		replacement.Session, replacement.sequences = session, s.Sequences
		s.Session = &replacement
	}
	return b.runAsAuthor(func() (err error) {
		for i := 0; i < len(r.fills) && err == nil; i++ {
			if f := r.fills[i]; row[f.ordinal].IsNull() {
				row[f.ordinal], err = f.generate(s)
			}
		}
		return err
	})
}
