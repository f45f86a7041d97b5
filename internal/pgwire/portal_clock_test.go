package pgwire_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// The query reads the table distant only for its last row. The leader of that table has a slower clock, and the reader's
// timestamps reach it later than the writer's statement does.
func TestSuspendedQueryExcludesALaterCommitOfASlowerClock(t *testing.T) {
	const query = "SELECT CASE WHEN k = 9000 THEN (SELECT v FROM distant WHERE id = k) END FROM nearby"
	for name, test := range map[string]struct{ open, fetch string }{
		"cursor": {"DECLARE c CURSOR FOR " + query, "FETCH ALL c"},
		"portal": {"Parse _ " + query + " | Bind c _ | Execute c 1 | Sync", "Execute c 0 | Sync"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{
					NodesPerRegion: 1, RoundTrip: 140 * time.Millisecond,
					Configure: func(id clusterid.NodeID, config *server.Config) {
						if id == 3 {
							config.Clock.SetSkew(-40 * time.Millisecond)
						}
					},
				})
				reader, writer := cluster.Connect(1), cluster.Connect(3)
				servertest.Execute(t, reader, `CREATE TABLE nearby (k int PRIMARY KEY);
					CREATE TABLE distant (id int PRIMARY KEY, v int) WITH (home_region = 'eu-west');
					INSERT INTO nearby SELECT generate_series(1, 9000); INSERT INTO distant VALUES (9000, 1)`)
				time.Sleep(5 * time.Second)
				servertest.Execute(t, reader, "BEGIN")
				exchangeMessages(t, reader, test.open)
				servertest.Execute(t, writer, "UPDATE distant SET v = 2 WHERE id = 9000")
				if response := exchangeMessages(t, reader, test.fetch); !strings.Contains(response, `["1"]`) {
					t.Errorf("the response ends with %q, expected the row from before the update", response[max(0, len(response)-60):])
				}
			})
		})
	}
}
