package sql

import (
	"cmp"
	"hash/maphash"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/types"
)

// PostgreSQL computes a cursor's rows as they are fetched, but suspendResult reads ahead. So the first fetch after a
// change of a setting runs the query again, in the read view of its start. It skips the rows that the client has under
// the old settings, and continues under the current ones. That execution does not read ahead, and so is the last.

// resultOrigin is what a result was started with, and what has been fetched from it.
type resultOrigin struct {
	statement  *exec.Statement
	parameters []types.Value
	// literalEnv keeps the meaning of the literals.
	literalEnv types.Env
	settings   *settings.Values
	fetched    rowDigest
}

// rowDigest identifies a sequence of rows.
type rowDigest struct {
	rowCount int
	hash     uint64
}

var rowDigestSeed = maphash.MakeSeed()

func (d *rowDigest) addRow(row []types.Value) {
	var key []byte
	for _, value := range row {
		key = types.AppendGroupKey(key[:0], value)
		d.hash = maphash.Comparable(rowDigestSeed, [2]uint64{d.hash, maphash.Bytes(rowDigestSeed, key)})
	}
	d.rowCount++
}

// newResultOrigin returns nil unless cursor, which runs p, may depend on a setting.
func (s *Session) newResultOrigin(p *prepared, cursor *exec.Cursor) *resultOrigin {
	if !p.plan.HasStableOperations {
		return nil
	}
	return &resultOrigin{
		statement: p.plan.Statement, parameters: slices.Clone(cursor.GetParameters()),
		literalEnv: *cmp.Or(p.getQuery().LiteralEnv, &s.execution.Env), settings: s.settings.Values,
	}
}

// recordFetch precedes the fetch of a row. It clears r.origin once no setting can invalidate what r has read ahead.
func (r *result) recordFetch() {
	switch {
	case r.origin == nil:
	case len(r.buffered) > 0 && r.origin.statement.ReadsSettingsAfterFirstRow():
		r.origin.fetched.addRow(r.buffered[0])
	default:
		r.origin = nil
	}
}

// takeOutdatedOrigin clears and returns r.origin if a setting has changed since.
func (s *Session) takeOutdatedOrigin(r *result) *resultOrigin {
	origin := r.origin
	if origin != nil && origin.settings != s.settings.Values {
		r.origin = nil
		return origin
	}
	if origin == nil && r.cursor == nil {
		r.close() // Only a restart needed the view.
	}
	return nil
}

// restartResult replaces the unfetched rows of r, whose view is inactive. It keeps them if the second execution starts
// with other rows than were fetched, as one of pg_stat_activity can, since a row could then be missed or repeated.
func (s *Session) restartResult(r *result, origin *resultOrigin) error {
	if r.cursor == nil && origin.statement.ReadsTables() {
		// pinResult has omitted this. If the snapshot moves, each read of the view must be the same at both snapshots.
		if err := s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.FixedSnapshot); err != nil {
			return err
		}
	}
	s.txn.HasSuspendedQueries = true
	r.view.SetActive(true)
	restarted, skipped, err := s.repeatFetchedRows(origin)
	if err == nil && skipped == origin.fetched {
		r.cursor, restarted.cursor = restarted.cursor, r.cursor
		r.buffered, r.deferredOutputs, r.err = nil, restarted.deferredOutputs, nil
	}
	restarted.close()
	return err
}

// repeatFetchedRows starts the query of origin, and skips as many rows as were fetched, under the settings of origin.
func (s *Session) repeatFetchedRows(origin *resultOrigin) (r result, skipped rowDigest, err error) {
	if origin.fetched.rowCount > 0 {
		defer s.settings.Override(origin.settings)()
	}
	s.execution.MaySuspend = true
	r.cursor, err = s.executor.Start(&origin.literalEnv, origin.statement, origin.parameters)
	s.execution.MaySuspend = false
	if err != nil {
		return r, skipped, err
	}
	r.deferredOutputs = r.cursor.DeferOutputs()
	r.cursor.FollowSettings()
	r.cursor.SetFetchCount(int64(origin.fetched.rowCount))
	for skipped.rowCount < origin.fetched.rowCount {
		row, ok, err := r.readCursor()
		if !ok {
			return r, skipped, err
		}
		skipped.addRow(row)
	}
	return r, skipped, nil
}
