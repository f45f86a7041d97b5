package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// The lock on job 2 moves the worker's snapshot past the schema change.
func TestLockingCursorConflictsOnlyWithChangesOfWhatItUses(t *testing.T) {
	for name, test := range map[string]struct{ output, change, fetch, code string }{
		"unrelated table": {"id", "CREATE TABLE unrelated ()", "FETCH 1 queue", ""},
		"skipped rows":    {"id", "CREATE TABLE unrelated ()", "MOVE 1 queue", ""},
		"own table":       {"id", "ALTER TABLE jobs RENAME TO tasks", "FETCH ALL queue", "40001"},
		// With a volatile call, DECLARE computes no row.
		"first use in the same fetch": {
			"CASE WHEN id = 4 AND random() < 1 THEN to_regclass('rates')::oid END", "DROP TABLE rates", "FETCH ALL queue", "40001",
		},
		"first use in a later fetch": {
			"CASE WHEN id = 4 AND random() < 1 THEN 'rates'::text::regclass::oid END", "DROP TABLE rates", "MOVE 2 queue; FETCH 1 queue", "42P01",
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, worker, other *pgx.Conn) {
				servertest.Execute(t, worker, `CREATE TABLE jobs (id int PRIMARY KEY, is_done bool) WITH (home_region = 'us-east');
					INSERT INTO jobs SELECT generate_series(1, 4), false`)
				servertest.Execute(t, other, "BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
				servertest.Execute(t, worker, "BEGIN; DECLARE queue CURSOR FOR SELECT "+test.output+
					" FROM jobs WHERE NOT is_done ORDER BY id FOR UPDATE SKIP LOCKED")
				time.Sleep(time.Second)
				for _, statement := range []string{"ROLLBACK", test.change} {
					servertest.Execute(t, other, statement)
				}
				table := servertest.QueryValue[string](t, other, "SELECT coalesce(to_regclass('tasks')::text, 'jobs')")
				servertest.Execute(t, other, "UPDATE "+table+" SET is_done = true WHERE id = 2")
				expectSQLState(t, worker, name, test.fetch, test.code)
				if test.code != "" {
					return
				}
				for _, expected := range []int{3, 4} {
					if id := servertest.QueryValue[int](t, worker, "FETCH 1 queue"); id != expected {
						t.Errorf("FETCH returned job %d, expected %d", id, expected)
					}
				}
				servertest.Execute(t, worker, "UPDATE jobs SET is_done = true WHERE id = 3; TABLE unrelated; COMMIT")
			})
		})
	}
}
