package integration

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func newKernelErrorReader(nanoseconds *atomic.Int64) func() hlc.KernelError {
	return func() hlc.KernelError {
		reading := time.Duration(nanoseconds.Load())
		return hlc.KernelError{Bound: reading, Estimate: reading}
	}
}

func TestS2NodeRefusesServiceWhileItsClockErrorIsTooLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kernelErrors [4]atomic.Int64
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"us-east"},
			Configure: func(id clusterid.NodeID, config *server.Config) {
				config.ReadKernelClockError = newKernelErrorReader(&kernelErrors[id])
			},
		})
		affected, healthy := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, healthy, "CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 100)")
		waitForProblems := func(kernelError time.Duration, expected string) {
			t.Helper()
			kernelErrors[1].Store(int64(kernelError))
			servertest.WaitUntilTrue(t, healthy, 20*time.Second,
				"SELECT coalesce(string_agg(kind, ','), '') = $1 FROM regionsql.problems", expected)
		}

		waitForProblems(85*time.Millisecond, "clock_untrusted")
		servertest.Execute(t, healthy, "UPDATE prices SET price = 200")
		_, err := affected.Exec(t.Context(), "SELECT price FROM prices")
		if servertest.GetSQLState(err) != "58R01" || !strings.Contains(err.Error(), "clock error of 85ms") {
			t.Errorf("got %v, expected 58R01 for the clock error", err)
		}
		waitForProblems(time.Millisecond, "")
		waitForProblems(hlc.MaxKernelError, "clock_unsynchronized")
		cluster.WaitUntilReady(1)
		if price := servertest.QueryValue[int](t, affected, "SELECT price FROM prices"); price != 200 {
			t.Errorf("got the price %d, expected 200", price)
		}
	})
}

func TestSingleNodeIgnoresItsClockError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kernelError atomic.Int64
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"us-east"}, NodesPerRegion: 1,
			Configure: func(_ clusterid.NodeID, config *server.Config) {
				config.ReadKernelClockError = newKernelErrorReader(&kernelError)
			},
		})
		for _, reading := range []time.Duration{time.Second, hlc.MaxKernelError} {
			kernelError.Store(int64(reading))
			time.Sleep(time.Second)
			if count := servertest.QueryValue[int](t, cluster.Connect(1), "SELECT count(*) FROM regionsql.problems"); count != 0 {
				t.Errorf("got %d problems with a clock error of %v, expected none", count, reading)
			}
		}
	})
}
