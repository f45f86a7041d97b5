package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The new index makes the server replay the query string, and scan the literals of its first statement again.
func TestReplayKeepsTheLiteralsOfTheCurrentStatement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		connection, other := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE stock (id int, available int); CREATE TABLE notes (note int)")
		done := make(chan struct{})
		time.AfterFunc(time.Second, func() {
			defer close(done)
			servertest.Execute(t, other, "CREATE INDEX ON stock (id) WHERE available > 0")
		})
		servertest.Execute(t, connection,
			"SELECT FROM stock WHERE id = 7 AND available >= 1; SELECT pg_sleep(20); INSERT INTO notes VALUES (102)")
		<-done
		if note := servertest.QueryValue[int](t, connection, "SELECT note FROM notes"); note != 102 {
			t.Errorf("the inserted note is %d, expected 102", note)
		}
	})
}
