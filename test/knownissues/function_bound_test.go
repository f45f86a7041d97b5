//go:build knownissues

package knownissues

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The choice of a plan calls no routine that may read a table, so it expects many matching rows, and scans the primary key for the first five.
func TestFunctionAsABoundStillGivesAFullScan(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE events (id int PRIMARY KEY, created int); CREATE INDEX ON events (created);
		INSERT INTO events SELECT g, g FROM generate_series(1, 20000) g;
		CREATE TABLE cutoffs AS SELECT 19990 AS created;
		CREATE FUNCTION get_cutoff() RETURNS int STABLE LANGUAGE sql AS 'SELECT created FROM cutoffs'`)
	servertest.Execute(t, connection, "ANALYZE events")
	explainQuery := func(bound string) (plan string, usesIndex bool) {
		rows, _ := connection.Query(t.Context(), "EXPLAIN SELECT id FROM events WHERE created > "+bound+" ORDER BY id LIMIT 5")
		lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
		testutil.RequireNoError(t, err)
		plan = strings.Join(lines, "\n")
		return plan, strings.Contains(plan, "events_created_idx")
	}
	if plan, usesIndex := explainQuery("19990"); !usesIndex {
		t.Fatalf("the plan for a constant bound does not use events_created_idx:\n%s", plan)
	}
	if plan, usesIndex := explainQuery("get_cutoff()"); usesIndex {
		t.Errorf("the plan uses events_created_idx, expected a full scan; %s:\n%s", removalHint, plan)
	}
}
