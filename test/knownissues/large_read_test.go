//go:build knownissues

package knownissues

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

// The replies need 8 s on the link, and no node has a fault.
func TestLargeRemoteReadsStillGiveAFalseRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(3), `CREATE TABLE files (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 0);
			INSERT INTO files VALUES (1, repeat('x', 1 << 20))`)
		var readers sync.WaitGroup
		var refusalCount atomic.Int32
		start := make(chan struct{})
		for range 40 {
			reader := cluster.Connect(1)
			readers.Go(func() {
				<-start
				if _, err := reader.Exec(t.Context(), "SELECT length(body) FROM files WHERE id = 1"); err != nil && strings.Contains(err.Error(), "58R01") {
					refusalCount.Add(1)
				}
			})
		}
		cluster.Network.SetBandwidth(servertest.GetHost(3), 5<<20)
		close(start)
		if readers.Wait(); refusalCount.Load() == 0 {
			t.Errorf("no read got 58R01; %s", removalHint)
		}
	})
}
