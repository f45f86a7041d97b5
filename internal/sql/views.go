package sql

import (
	"net"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// The views of this file describe the sessions of one node.
func init() {
	registerView("pg_catalog.pg_settings", "name text, setting text, boot_val text", (*Session).listSettings)
	registerView("pg_catalog.pg_prepared_statements", "name text, statement text, prepare_time timestamptz, "+
		"parameter_types regtype[], from_sql bool, generic_plans int8, custom_plans int8",
		(*Session).listPreparedStatements)
	registerView("pg_catalog.pg_cursors",
		"name text, statement text, is_holdable bool, is_binary bool, is_scrollable bool", (*Session).listCursors)
	registerView("pg_catalog.pg_stat_activity",
		"datid oid, datname name, pid int4, usesysid oid, usename name, application_name text, backend_type text, "+
			"client_addr text, client_port int4, backend_start timestamptz, xact_start timestamptz, "+
			"query_start timestamptz, state_change timestamptz, "+
			"state text, query text", (*Session).listActivity)
	registerView("regionsql.statement_statistics",
		"query text, calls int8, errors int8, rows int8, retries int8, cross_region_round_trips int8, "+
			"total_ms float8, mean_ms float8, lock_wait_ms float8, global_commits int8, "+
			"learned_lock text", (*Session).listStatistics)
}

// getSession returns the client's session, which a forwarded statement and a job lack.
func getSession(c *builtin.Context) (*Session, error) {
	x := executor.FromContext(c)
	if x == nil {
		return nil, errJobHasNoClient
	}
	owner, err := x.GetConnection()
	if err != nil {
		return nil, err
	}
	x.Txn.DisableForwarding() // No other node could repeat the use, and a function of slots cannot be undone.
	return owner.(connection).Session, nil
}

func registerView(name, columns string, listRows func(*Session) [][]types.Value) {
	pgcatalog.Register(name, columns, func(c *exec.Context) (_ [][]types.Value, err error) {
		s, err := getSession(&c.Context)
		if err != nil {
			return nil, err
		}
		defer pgerror.RecoverRaised(&err)
		return listRows(s), nil
	})
}

func (s *Session) listPreparedStatements() (rows [][]types.Value) {
	for name, p := range s.statements {
		var parameterTypes []types.Value
		for _, parameterType := range p.parameterTypes {
			parameterTypes = append(parameterTypes, types.NewInt(int64(parameterType.GetCatalogOID())))
		}
		if name != "" {
			isFromSQL := types.NewBool(p.statement != nil && p.statement.IsInner)
			row := append(newTextRow(name, p.text), types.Null, types.NewArray(parameterTypes), isFromSQL)
			rows = append(rows, append(row, types.Null, types.Null))
		}
	}
	return rows
}

func (s *Session) listCursors() (rows [][]types.Value) {
	for name, p := range s.portals.named {
		rows = append(rows, append(newTextRow(name, p.prepared.text), types.NewBool(p.isHoldable),
			types.NewBool(p.formats.IsBinary(0)), types.False))
	}
	return rows
}

func newOptionalTimestamp(instant time.Time) types.Value {
	if instant.IsZero() {
		return types.Null
	}
	return types.NewTimestamp(instant)
}

func (r *activityReport) getState() string {
	switch {
	case r.isActive:
		return "active"
	case r.phase == sqltxn.Explicit:
		return "idle in transaction"
	case r.phase == sqltxn.Failed:
		return "idle in transaction (aborted)"
	}
	return "idle"
}

func (s *Session) listActivity() (rows [][]types.Value) {
	for _, other := range s.engine.listSessions() {
		report := other.getReport()
		if report.settings == nil {
			continue // It has not finished its handshake.
		} else if report.getState() == "idle" {
			report.transactionStart = time.Time{}
		}
		host, port := types.Null, types.Null
		if address, ok := other.address.(*net.TCPAddr); ok {
			host, port = types.NewString(address.IP.String()), types.NewInt(int64(address.Port))
		}
		private := []types.Value{host, port, types.NewTimestamp(other.startTime),
			newOptionalTimestamp(report.transactionStart),
			newOptionalTimestamp(report.queryStart), newOptionalTimestamp(report.stateChange),
			types.NewString(report.getState()), types.NewString(report.query)}
		if !s.canInspect(other.loginRole.OID) {
			clear(private)
			private[len(private)-1] = types.NewString("<insufficient privilege>")
		}
		rows = append(rows, append([]types.Value{types.NewInt(int64(other.database.OID)),
			types.NewString(other.database.Name), types.NewInt(int64(other.pid)),
			types.NewInt(int64(other.loginRole.OID)), types.NewString(other.loginRole.Name),
			types.NewString(report.settings.GetText("application_name")),
			types.NewString("client backend")}, private...))
	}
	return rows
}

var learnedLockNames = [...]string{
	kv.NoReadLock: "none", kv.SharedReadLock: "shared", kv.RowUpdateLock: "update", kv.SpanUpdateLock: "span update",
	kv.HoldUpdateLock: "update",
}

func (s *Session) listStatistics() (rows [][]types.Value) {
	if !s.isSuperuser() {
		return nil
	}
	now := hlc.Timestamp(time.Now().UnixNano())
	for _, t := range s.engine.statistics.list() {
		calls, milliseconds := t.calls.Load(), float64(t.nanoseconds.Load())/1e6
		if calls == 0 {
			continue
		}
		rows = append(rows, []types.Value{
			types.NewString(t.fingerprint), types.NewInt(calls), types.NewInt(t.errors.Load()),
			types.NewInt(t.rows.Load()), types.NewInt(t.retries.Load()), types.NewInt(t.roundTrips.Load()),
			types.NewFloat(milliseconds), types.NewFloat(milliseconds / float64(calls)),
			types.NewFloat(float64(t.lockWaitNanoseconds.Load()) / 1e6),
			types.NewInt(t.globalCommits.Load()),
			types.NewString(learnedLockNames[t.profile.GetHighestReadLock(now)]),
		})
	}
	return rows
}
