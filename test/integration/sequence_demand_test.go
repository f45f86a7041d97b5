package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

func TestRestartedNodeDrawsFromABusySequenceWithoutAWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const drawQuery = "SELECT max(nextval('busy')) FROM generate_series(1, 500)"
		cluster := servertest.Start(t, servertest.Options{})
		neighbour := cluster.Connect(4)
		servertest.Execute(t, neighbour, "CREATE SEQUENCE busy; CREATE SEQUENCE unused")
		servertest.Execute(t, neighbour, drawQuery)
		cluster.Restart(5)
		cluster.WaitUntilReady(5)
		restarted := cluster.Connect(5)
		time.Sleep(4 * time.Second) // The reservation waits for the read lease of the killed process.
		startedAt := time.Now()
		servertest.Execute(t, restarted, drawQuery)
		if duration := time.Since(startedAt); duration > 10*time.Millisecond {
			t.Errorf("the first 500 draws took %v, expected no round trip to another region", duration)
		}
		servertest.WaitUntilTrue(t, neighbour, 0, "SELECT nextval('unused') = 1")
	})
}
