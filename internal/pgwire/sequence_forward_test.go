package pgwire_test

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

func TestForwardedStatementsDrawFromTheirGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := kvtest.NewStore()
		local, remote := startNode(t, home).Connect(t), startNode(t, home.NewGateway(2)).Connect(t)
		servertest.Execute(t, local, "CREATE TABLE events (id serial PRIMARY KEY, version int)")
		servertest.Execute(t, local, "INSERT INTO events DEFAULT VALUES")
		previous := servertest.QueryValue[int64](t, remote, "SELECT nextval('events_id_seq')")
		for _, statement := range []string{
			"INSERT INTO events DEFAULT VALUES RETURNING id",
			"INSERT INTO events (version) SELECT version FROM events WHERE id = 1 RETURNING id",
			"UPDATE events SET version = nextval('events_id_seq') WHERE id = 1 RETURNING version",
			"SELECT nextval('events_id_seq')",
		} {
			previous++
			expectInteger(t, remote, statement, previous)
		}
		// This needs more values than the gateway supplies one at a time.
		servertest.Execute(t, remote, "UPDATE events SET version = nextval('events_id_seq')")
		expectInteger(t, remote, "SELECT min(version) FROM events", previous+1)
		expectInteger(t, remote, "SELECT max(version) FROM events", previous+3)
	})
}

func TestFailedForwardedStatementSetsCurrval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := kvtest.NewStore()
		local, remote := startNode(t, home).Connect(t), startNode(t, home.NewGateway(2)).Connect(t)
		servertest.Execute(t, local, `CREATE SEQUENCE s; CREATE TABLE t (k int PRIMARY KEY, v int CHECK (v = 0));
			INSERT INTO t VALUES (1, 0)`)
		expectInteger(t, remote, "SELECT nextval('s')", 1)
		expectFailure(t, remote, "UPDATE t SET v = nextval('s') WHERE k = 1", "23514")
		expectInteger(t, remote, "SELECT currval('s')", 2)
	})
}
