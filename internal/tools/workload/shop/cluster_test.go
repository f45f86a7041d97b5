package shop

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/workloadtest"
)

// testShop is a loaded shop on a cluster that runs in virtual time.
type testShop struct {
	*testing.T
	cluster      *servertest.Cluster
	target       *client.Target
	logDirectory string
}

func runWithShop(t *testing.T, options servertest.Options, test func(*testShop)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.ClockSkew = 20 * time.Millisecond
		cluster := servertest.Start(t, options)
		s := &testShop{T: t, cluster: cluster, target: workloadtest.DescribeCluster(cluster), logDirectory: t.TempDir()}
		s.load()
		test(s)
	})
}

var singleNode = servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}

func (s *testShop) load() {
	if err := Init(s.Context(), s.target, NewDataset(minProductCount), io.Discard); err != nil {
		s.Fatal(err)
	}
}

func (s *testShop) execute(sql string) {
	if err := s.target.ExecuteAll(s.Context(), sql); err != nil {
		s.Error(err)
	}
}

func (s *testShop) runMix(config Config) *report.Report {
	config.Rate, config.Warmup, config.Duration, config.Seed = cmp.Or(config.Rate, 60), time.Second, cmp.Or(config.Duration, 4*time.Second), 1
	config.LogDirectory, config.Progress = s.logDirectory, io.Discard
	result, err := Run(s.Context(), s.target, config)
	if err != nil {
		s.Error(err)
		return new(report.Report)
	}
	return result
}

// requireCorrectRun also requires progress, and no failure unless config injects faults.
func (s *testShop) requireCorrectRun(config Config) *report.Report {
	s.Helper()
	result := s.runMix(config)
	if len(result.Violations) > 0 || result.CheckoutCount == 0 || config.InjectFaults == nil && len(result.Errors) > 0 {
		result.WriteText(s.Output())
		s.Fail()
	}
	return result
}

func (s *testShop) check() *CheckResult {
	result, err := Check(s.Context(), s.target, s.logDirectory, io.Discard)
	if err != nil {
		s.Fatal(err)
	}
	return result
}

func (s *testShop) requireConsistency() {
	s.Helper()
	if result := s.check(); len(result.Violations) > 0 || result.AcknowledgedCount == 0 {
		s.Errorf("check: %+v", result)
	}
}

func mixAllShapes() map[string]int {
	percentages := map[string]int{}
	for _, name := range ListShapeNames() {
		percentages[name] = 100 / len(shapes)
	}
	return percentages
}

func TestEveryShapeCommitsInRepeatedRuns(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		s.requireCorrectRun(Config{})
		percentages := mixAllShapes()
		result := s.requireCorrectRun(Config{IsUniform: true, ShapePercentages: percentages, Duration: 10 * time.Second})
		for name := range percentages {
			if !slices.ContainsFunc(result.Rows, func(row report.Row) bool { return strings.Contains(row.Operation, name) }) {
				s.Errorf("no checkout had shape %s", name)
			}
		}
		if result.SoldOutCount == 0 {
			s.Error("no checkout was sold out")
		}
		s.requireConsistency()
	})
}

// An exclusive lock on a hot row would make checkouts wait for WAN commits. Time is virtual.
func TestSingleStatementCheckoutsDoNotStallOthers(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		const maxP99 report.Milliseconds = 150
		result := s.requireCorrectRun(Config{Rate: 300, ShapePercentages: map[string]int{"cte": 5}, Duration: 15 * time.Second})
		rows := slices.DeleteFunc(result.Rows, func(row report.Row) bool { return row.Operation != "local checkout" })
		if len(rows) != len(s.target.Regions) || slices.ContainsFunc(rows, func(row report.Row) bool { return row.P99 > maxP99 }) {
			s.Errorf("local checkouts %+v; expected a p99 of at most %v ms in each region", rows, maxP99)
		}
		s.requireConsistency()
	})
}

func TestAcknowledgedOrdersSurvivePowerLossOfAllNodes(t *testing.T) {
	runWithShop(t, servertest.Options{}, func(s *testShop) {
		s.requireCorrectRun(Config{Duration: 12 * time.Second, InjectFaults: func(func(string)) error {
			s.cluster.Restart(s.cluster.ListNodes()...)
			return nil
		}})
		s.requireConsistency()
	})
}

func TestFailedLocalityProbeCounts(t *testing.T) { checkLocalityDuringCut(t, false) }

func TestExpectedFailureOfALocalityProbeDoesNotCount(t *testing.T) { checkLocalityDuringCut(t, true) }

func checkLocalityDuringCut(t *testing.T, mayRefuse bool) {
	const cutOffRegion = "eu-west"
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		result := s.requireCorrectRun(Config{
			Rate: 10, Duration: 8 * time.Second,
			MayRefuseReads: func(region string) bool { return mayRefuse && region == cutOffRegion },
			InjectFaults: func(func(string)) error {
				s.cluster.Isolate(s.cluster.ListNodes(cutOffRegion)...)
				return nil
			},
			EndFaults: func() error {
				s.cluster.Network.Heal()
				time.Sleep(5 * time.Second)
				return nil
			},
		})
		index := slices.IndexFunc(result.Criteria, func(c report.Criterion) bool { return c.Description == localityCriterion })
		if criterion := result.Criteria[index]; criterion.IsMet != mayRefuse {
			s.Errorf("%+v; expected IsMet = %v", criterion, mayRefuse)
		} else {
			s.Log(criterion.Measured)
		}
	})
}

func TestSeveralDrivers(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		var drivers sync.WaitGroup
		start := time.Now().Add(3 * time.Second)
		for regionIndex, region := range s.target.Regions {
			for shardIndex := range regionIndex + 1 {
				drivers.Go(func() {
					s.requireCorrectRun(Config{Regions: []string{region}, StartTime: start, ShardIndex: shardIndex, ShardCount: regionIndex + 1})
				})
			}
		}
		drivers.Wait()
		s.requireConsistency()
	})
}

func TestFlashSaleOfEveryConcurrentShapeAnswersAllBuyers(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		for _, shape := range []string{"check", "updated-at", "pipelined", "cte"} {
			sale := &FlashSale{Rate: 100, UnitCount: 52, HasFullCheckouts: true, Shape: shape, CancelledPercentage: 20}
			result := s.requireCorrectRun(Config{Rate: 10, FlashSale: sale})
			isMissed := slices.ContainsFunc(result.Criteria, func(c report.Criterion) bool { return !c.IsMet })
			isCancelled := func(row report.Row) bool { return row.Operation == flashSaleCancelled && row.Count > 0 }
			if isMissed || !slices.ContainsFunc(result.Rows, isCancelled) {
				s.Errorf("shape %s: criteria %+v; expected all to be met, and cancellations", shape, result.Criteria)
			}
		}
		s.requireConsistency()
	})
}

func TestFlashSaleAndRepricingComplete(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		for _, config := range []Config{
			{FlashSale: &FlashSale{Rate: 200, UnitCount: 52}},
			{FlashSale: &FlashSale{Rate: 100, UnitCount: 52, HasFullCheckouts: true}},
			{Repricing: &Repricing{BatchCount: 1}},
			{Repricing: &Repricing{BatchCount: 10}},
			{Repricing: &Repricing{BatchCount: 2, HoldDuration: time.Second}},
			{Repricing: &Repricing{BatchCount: 1, RollsBack: true}},
		} {
			if result := s.requireCorrectRun(config); len(result.Criteria) == 0 || !result.Criteria[0].IsMet {
				s.Errorf("criteria %+v; expected the first to be met", result.Criteria)
			}
		}
		s.requireConsistency()
	})
}

// The delays put the kill into the preload, the staging, the announcement and the commit entry.
func TestS15RepricingIsAtomicWhenTheGlobalLeaderIsKilled(t *testing.T) {
	options := servertest.Options{Regions: []string{"us-east", "us-west", "ap-northeast"}}
	options.Configure = func(_ clusterid.NodeID, config *server.Config) { config.TransactionMemoryBytes = 16 << 10 }
	runWithShop(t, options, func(s *testShop) {
		for delay := 50 * time.Millisecond; delay < 700*time.Millisecond; delay += 160 * time.Millisecond {
			halfway := make(chan struct{})
			repricing := &Repricing{BatchCount: 1, OnHalfway: func() { close(halfway) }}
			result := s.requireCorrectRun(Config{Rate: 20, Repricing: repricing, InjectFaults: func(func(string)) error {
				<-halfway
				time.Sleep(delay)
				s.cluster.Restart(1)
				s.cluster.WaitUntilReady(1)
				return nil
			}})
			if len(result.Criteria) == 0 || !result.Criteria[0].IsMet {
				s.Errorf("kill after %v: criteria %+v; expected the first to be met", delay, result.Criteria)
			}
			// The leadership returns to node 1.
			time.Sleep(5 * time.Second)
		}
		s.requireConsistency()
	})
}

func TestRunDetectsUnrecordedWrites(t *testing.T) {
	runWithShop(t, singleNode, func(s *testShop) {
		for sql, expected := range map[string]string{
			"UPDATE stock SET available = available + 1":     staleStock,
			"UPDATE stock SET available = 0":                 falseSoldOut,
			"UPDATE products SET price = price + 1":          wrongPrice,
			"UPDATE cart_items SET quantity = quantity + 10": wrongResult,
			"UPDATE orders SET total = 0":                    lostOrder,
		} {
			result := s.runMix(Config{InjectFaults: func(func(string)) error { return s.target.ExecuteAll(s.Context(), sql) }})
			if kinds := listKinds(result.Violations); !slices.Contains(kinds, expected) {
				s.Errorf("after %q: violations %q, expected %q", sql, kinds, expected)
			}
			s.load()
		}
	})
}

func TestCheckDetectsCorruptedData(t *testing.T) {
	const newest = " WHERE order_id = (SELECT order_id FROM orders ORDER BY order_id DESC LIMIT 1);"
	runWithShop(t, singleNode, func(s *testShop) {
		for sql, expected := range map[string]string{
			"DELETE FROM order_lines" + newest + "DELETE FROM orders" + newest: lostOrder,
			"DELETE FROM order_lines" + newest:                                 wrongResult,
			"UPDATE order_lines SET price_version = 77" + newest:               wrongPrice,
			"UPDATE stock SET available = available - 1 WHERE sku = 7":         stockMismatch,
			"DELETE FROM stock WHERE sku = 7":                                  wrongResult,
		} {
			s.requireCorrectRun(Config{Duration: time.Second})
			s.execute(sql)
			if kinds := listKinds(s.check().Violations); !slices.Contains(kinds, expected) {
				s.Errorf("after %q: violations %q, expected %q", sql, kinds, expected)
			}
			s.load()
		}
	})
}

func TestInitKeepsTablesThatItDidNotCreate(t *testing.T) {
	runWithShop(t, singleNode, func(s *testShop) {
		s.execute("DROP TABLE shop_dataset")
		if err := Init(s.Context(), s.target, NewDataset(minProductCount), io.Discard); err == nil || !strings.Contains(err.Error(), "exists") {
			s.Errorf("Init returned %v, expected an error about an existing table", err)
		}
	})
}
