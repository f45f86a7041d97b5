package integration

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// A read of a table without read leases waits whenever the closed timestamp is late. Time is virtual.
func TestS15BulkWriteDoesNotDelayTheClosedTimestamp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, RoundTrip: 160 * time.Millisecond})
		writer, reader := cluster.Connect(1), cluster.Connect(3)
		if _, err := writer.Exec(t.Context(), `CREATE TABLE documents (id int PRIMARY KEY, body bytea) WITH (locality = 'global');
			CREATE TABLE probe (id int PRIMARY KEY) WITH (locality = 'global', read_lease = off)`); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		var isFinished atomic.Bool
		go func() {
			defer isFinished.Store(true)
			start := time.Now()
			if _, err := writer.Exec(t.Context(), `INSERT INTO documents SELECT id, sha512(id::text::bytea) || sha512((-id)::text::bytea) FROM generate_series(1, 100000) AS id`); err != nil {
				t.Error(err)
			}
			t.Logf("the write took %v", time.Since(start))
		}()
		var longestRead time.Duration
		for ; !isFinished.Load(); time.Sleep(5 * time.Millisecond) {
			start := time.Now()
			if _, err := reader.Exec(t.Context(), `SELECT id FROM probe`); err != nil {
				t.Error(err)
			}
			longestRead = max(longestRead, time.Since(start))
		}
		if t.Logf("the longest read took %v", longestRead); longestRead > 75*time.Millisecond {
			t.Error("a read waited for the bulk data")
		}
	})
}
