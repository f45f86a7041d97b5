package dml_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// updateGenerator draws updates of the table of TestWiderEscrowMatchesExclusiveLock.
type updateGenerator struct{ *rand.Rand }

func (g updateGenerator) pick(options ...string) string { return options[g.IntN(len(options))] }

// drawUpdate returns a statement in which KEY stands for the condition on the primary key.
func (g updateGenerator) drawUpdate() string {
	increment := g.pick("a = a + ", "a = a - ", "a = a - ", "b = b + ", "b = b - ") + g.pick("1", "2", "3", "32765")
	assignment := g.pick("state = "+g.pick("'a'", "'b'", "''", "NULL", "'too long'"), "note = "+g.pick("'x'", "NULL"),
		"c = "+g.pick("0", "4", "9", "NULL"), "added = "+g.pick("NULL", "DEFAULT", "1.5"), "note = 'y', state = 'c'")
	set := g.pick(increment, assignment, increment+", "+assignment, increment+", "+assignment, "c = c + 1", "a = 5")
	guard := g.pick("", "", " AND a >= 2", " AND a + b > 6", " AND c >= 4", " AND a * 20000::smallint < 0",
		" AND a = 3", " AND note = 'x'", " AND state <> 'a' AND a > 0")
	returning := g.pick("", "", "", " RETURNING state, note, added", " RETURNING *")
	return "UPDATE t SET " + set + " WHERE KEY" + guard + returning
}

func (g updateGenerator) drawTransaction() []string {
	statements := []string{"BEGIN"}
	for range 1 + g.IntN(3) {
		statements = append(statements, "SAVEPOINT s", g.drawUpdate(), g.pick("SAVEPOINT s", "SAVEPOINT s", ""),
			"ROLLBACK TO s", g.pick("", "", "", "TABLE t"))
	}
	return append(statements, "COMMIT", g.drawUpdate(), "TABLE t",
		"SELECT id FROM t WHERE shelf = 1 AND a > 0", "SELECT id FROM t WHERE shelf = 1 AND (a < b OR a = 3)")
}

// The reference, in another schema, locks exclusively: it names its row in a way that escrow does not recognize.
func TestWiderEscrowMatchesExclusiveLock(t *testing.T) {
	const definition = `CREATE SCHEMA %s; SET search_path = %[1]s;
		CREATE TABLE t (id int PRIMARY KEY, shelf int, a smallint CHECK (a >= 0), b smallint CHECK (b BETWEEN -9 AND 9),
			c bigint, state varchar(3) NOT NULL CHECK (state <> ''), note text, CHECK (a - b < 12))
			WITH (home_region = 'us-east');
		CREATE INDEX ON t (shelf) WHERE a > 0;
		CREATE INDEX ON t (shelf) WHERE a < b OR a = 3;
		INSERT INTO t VALUES (1, 1, 5, 0, 4, 'a');
		ALTER TABLE t ADD COLUMN added numeric DEFAULT 7`
	for seed, region := range []string{"us-east", "eu-west"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1,
				RoundTrip: 10 * time.Millisecond, MaxClockOffset: 5 * time.Millisecond})
			gateway := cluster.ListNodes(region)[0]
			escrow, locked := cluster.Connect(gateway), cluster.Connect(gateway)
			servertest.Execute(t, escrow, fmt.Sprintf(definition, "escrow"))
			servertest.Execute(t, locked, fmt.Sprintf(definition, "locked"))
			generator := updateGenerator{rand.New(rand.NewPCG(uint64(seed), 1))}
			for range 300 {
				statements := generator.drawTransaction()
				for _, statement := range statements {
					key := generator.pick("id = 1", "id = 1", "id IN (2, 1, NULL, 1)", "id IN (SELECT 1)")
					actual := describeOutcome(t, escrow, strings.Replace(statement, "KEY", key, 1))
					expected := describeOutcome(t, locked, strings.Replace(statement, "KEY", "id + 0 = 1", 1))
					if actual != expected {
						t.Fatalf("%q with %s in %q from %s: got %s, expected %s",
							statement, key, statements, region, actual, expected)
					}
				}
			}
		})
	}
}
