package sql

import (
	"cmp"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// PostgreSQL runs no part of a cursor's query before its first fetch, but suspendResult reads ahead. So if a setting
// has changed by then, that fetch discards the rows and runs the query again, in the read view of its start.

// resultOrigin is what a result was started with.
type resultOrigin struct {
	statement  *exec.Statement
	parameters []types.Value
	// literalEnv keeps the meaning of the literals.
	literalEnv      types.Env
	settingsVersion uint64
}

// newResultOrigin returns nil unless cursor, which runs p, may depend on a setting and can be repeated.
func (s *Session) newResultOrigin(p *prepared, cursor *exec.Cursor) *resultOrigin {
	if !p.plan.HasStableOperations || p.plan.UnrepeatableCallCount > 0 {
		return nil
	}
	return &resultOrigin{
		statement: p.plan.Statement, parameters: slices.Clone(cursor.GetParameters()),
		literalEnv: *cmp.Or(p.getQuery().LiteralEnv, &s.execution.Env), settingsVersion: s.execution.SettingsVersion,
	}
}

// takeOutdatedOrigin clears r.origin, and returns it if a setting has changed since.
func (s *Session) takeOutdatedOrigin(r *result) *resultOrigin {
	origin := r.origin
	if r.origin = nil; origin != nil && origin.settingsVersion != s.execution.SettingsVersion {
		return origin
	}
	if r.cursor == nil {
		r.close() // Only a restart needed the view.
	}
	return nil
}

// restartResult replaces the rows of r, whose view is inactive.
func (s *Session) restartResult(r *result, origin *resultOrigin) (err error) {
	if r.cursor != nil {
		r.cursor.Close()
	} else if len(origin.statement.Accesses) > 0 {
		// pinResult has omitted this. If the snapshot moves, each read of the view must be the same at both snapshots.
		err = s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.FixedSnapshot)
	}
	if r.cursor, r.buffered, r.deferredOutputs = nil, nil, nil; err != nil {
		return err
	}
	s.txn.HasSuspendedQueries = true
	r.view.SetActive(true)
	s.execution.MaySuspend = true
	r.cursor, err = s.executor.Start(&origin.literalEnv, origin.statement, origin.parameters)
	s.execution.MaySuspend = false
	return err
}
