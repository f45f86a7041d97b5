package contention

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/workloadtest"
)

var (
	localBuyerCount  = flag.Int("local-buyers", 3, "local buyers of TestShapes")
	remoteBuyerCount = flag.Int("remote-buyers", 0, "remote buyers of TestShapes")
	duration         = flag.Duration("duration", time.Second, "virtual time of each run of TestShapes")
)

// runOnCluster runs test in virtual time, on three regions of three nodes.
func runOnCluster(t *testing.T, test func(*testing.T, *client.Target)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{ClockSkew: 20 * time.Millisecond, Seed: 1})
		test(t, workloadtest.DescribeCluster(cluster))
	})
}

func runWithoutViolations(t *testing.T, target *client.Target, config Config) *Result {
	t.Helper()
	result, err := Run(t.Context(), target, config)
	if err != nil {
		t.Fatal(err)
	}
	Results{result}.WriteText(t.Output())
	if len(result.Violations) > 0 {
		t.Fail()
	}
	return result
}

// With -v and its flags, this test is also the benchmark in virtual time.
func TestShapes(t *testing.T) {
	for _, name := range ListShapeNames() {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, target *client.Target) {
				result := runWithoutViolations(t, target, Config{
					Shape: name, LocalBuyerCount: *localBuyerCount, RemoteBuyerCount: *remoteBuyerCount,
					Warmup: *duration / 4, Duration: *duration, ThinkTime: time.Millisecond,
				})
				if result.Local.PerSecond+result.Remote.PerSecond == 0 {
					t.Error("no checkout committed")
				}
			})
		})
	}
}

func TestBuyersStopWhenSoldOut(t *testing.T) {
	runOnCluster(t, func(t *testing.T, target *client.Target) {
		for _, name := range []string{"decrement", "check"} {
			config := Config{Shape: name, LocalBuyerCount: 2, RemoteBuyerCount: 2, Duration: time.Minute, UnitCount: 10}
			if result := runWithoutViolations(t, target, config); result.Elapsed > 5*time.Second {
				t.Errorf("%s: the last buyer was answered after %v", name, result.Elapsed)
			}
		}
	})
}

func TestChangeByAnotherClientIsAViolation(t *testing.T) {
	runOnCluster(t, func(t *testing.T, target *client.Target) {
		restocked := make(chan error, 1)
		time.AfterFunc(8*time.Second, func() {
			restocked <- target.ExecuteAll(t.Context(), "UPDATE contention_stock SET available = available + 1")
		})
		config := Config{Shape: "returning", LocalBuyerCount: 1, Duration: 8 * time.Second, ThinkTime: time.Second / 10}
		result, err := Run(t.Context(), target, config)
		if err != nil {
			t.Fatal(err)
		}
		if err := <-restocked; err != nil {
			t.Fatal(err)
		}
		if len(result.Violations) != 2 {
			t.Errorf("got the violations %+v, expected wrong totals and a repeated value", result.Violations)
		}
	})
}
