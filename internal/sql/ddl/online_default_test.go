package ddl_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// interleavedChange has two gateways of one store. The changer runs a schema change of the table t.
type interleavedChange struct {
	store           *kvtest.Store
	interleaving    *interleavingStore
	writer, changer *pgx.Conn
}

func newInterleavedChange(t *testing.T, setup string) *interleavedChange {
	c := &interleavedChange{store: kvtest.NewStore()}
	c.interleaving = newInterleavingStore(c.store)
	c.writer, c.changer = connect(t, c.store), connect(t, c.interleaving)
	servertest.Execute(t, c.writer, setup)
	synctest.Wait()
	return c
}

// runChange calls interleave once, after the schema.Change has committed and skippedCount further transactions of
// its job have begun. It reports whether that happened.
func (c *interleavedChange) runChange(t *testing.T, change string, skippedCount int64, interleave func()) (bool, error) {
	var transactionCount atomic.Int64
	c.interleaving.beforeSession.Store(new(func() {
		if loadTable(t, c.store).Change != nil && transactionCount.Add(1) == skippedCount+1 {
			interleave()
		}
	}))
	_, err := c.changer.Exec(t.Context(), change)
	c.interleaving.beforeSession.Store(nil)
	synctest.Wait()
	return transactionCount.Load() > skippedCount, err
}

func TestOnlineDefaultHasTheSessionOfItsStatement(t *testing.T) {
	for _, test := range []struct {
		expression, expected string
		isOnline             bool
	}{
		{"nextval('labels') / 1000000", "5", true},
		{"(interval '1 day' * ceil(1 - random()))::text", "P1D", true},
		{"current_user || repeat('', random()::int)", "root", false},
	} {
		t.Run(test.expression, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newInterleavedChange(t, `CREATE TABLE t (id serial PRIMARY KEY, note text);
					INSERT INTO t DEFAULT VALUES; CREATE SEQUENCE labels START 5000000;
					CREATE ROLE clerk; GRANT ALL ON t, t_id_seq TO clerk`)
				servertest.Execute(t, c.changer, "SET IntervalStyle = iso_8601")
				isOnline, err := c.runChange(t, "ALTER TABLE t ADD label text DEFAULT "+test.expression, 0, func() {
					for _, role := range []string{"clerk", "NONE"} {
						_, err := c.writer.Exec(t.Context(), "SET ROLE "+role+"; INSERT INTO t DEFAULT VALUES")
						if err != nil {
							t.Errorf("the insert of role %s returned %v", role, err)
						}
					}
				})
				if err != nil || isOnline != test.isOnline {
					t.Errorf("the change returned %v, and isOnline is %t", err, isOnline)
				}
				if !servertest.QueryValue[bool](t, c.writer, "SELECT lastval() = max(id) FROM t") {
					t.Error("lastval() of the writer is not the id of its last row")
				}
				labels := servertest.QueryValue[string](t, c.writer, "SELECT string_agg(DISTINCT label, ',') FROM t")
				if labels != test.expected {
					t.Errorf("the labels are %s, expected %s", labels, test.expected)
				}
			})
		})
	}
}

func TestOnlineDefaultThatReturnsNullLeavesNoStaleIndexEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInterleavedChange(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2);
			CREATE SEQUENCE labels`)
		isOnline, err := c.runChange(t, "ALTER TABLE t ADD code int UNIQUE DEFAULT nullif(nextval('labels'), 1)", 0,
			func() { servertest.Execute(t, c.writer, "INSERT INTO t VALUES (1)") })
		if err != nil || !isOnline {
			t.Fatalf("the change returned %v, and isOnline is %t", err, isOnline)
		}
		checkIndexes(t, c.store)
	})
}
