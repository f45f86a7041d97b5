package contention

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/tools/workload/client"
)

var progressSeedCount = flag.Int("seeds", 4, "seeds of the tests with random shapes, from -seed")

func TestLocalBuyersQueueInsteadOfFailing(t *testing.T) {
	for _, name := range []string{"read-then-decrement", "decrement-then-update", "count-then-insert"} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, target *client.Target) {
				config := Config{Shape: name, LocalBuyerCount: 64, Warmup: time.Second, Duration: time.Second}
				local := runWithoutViolations(t, target, config).Local
				// A transaction holds the lock for at most four round trips of 1 ms.
				if local.RetryCount > 0 || local.PerSecond < 250 {
					t.Errorf("after the warm-up, %.0f commits a second with %d retries",
						local.PerSecond, local.RetryCount)
				}
			})
		})
	}
}

func TestBuyersInAllRegionsCommitEverySecond(t *testing.T) {
	for _, name := range []string{"read-then-decrement", "decrement-then-update", "count-then-insert"} {
		for _, counts := range [][2]int{{0, 4}, {2, 2}, {0, 64}, {22, 42}} {
			t.Run(fmt.Sprint(name, counts), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, target *client.Target) {
					config := Config{Shape: name, Duration: 2 * time.Second}
					config.LocalBuyerCount, config.RemoteBuyerCount = counts[0], counts[1]
					if gap := runWithoutViolations(t, target, config).LongestGap; gap > time.Second {
						t.Errorf("nobody committed for %v", gap)
					}
				})
			})
		}
	}
}

// randomStatements use one of two rows of the region REGION, or of a global table.
var randomStatements = []string{
	"SELECT n FROM counters WHERE region = REGION AND id = ID",
	"SELECT n FROM counters WHERE region = REGION AND id = ID FOR UPDATE",
	"SELECT sum(n) FROM counters WHERE region = REGION",
	"SELECT sum(n) FROM counters WHERE id = ID",
	"UPDATE counters SET n = n + 1 WHERE region = REGION AND id = ID",
	"UPDATE counters SET n = (n * 2 + 1) % 1000 WHERE region = REGION AND id = ID",
	"INSERT INTO counters VALUES (REGION, 10 + CLIENT, 0) ON CONFLICT DO NOTHING",
	"SELECT n FROM settings WHERE id = ID",
	"UPDATE settings SET n = n + 1 WHERE id = ID",
}

// In each round, clients of all regions run one of two random transactions, and retry at once until it commits.
func TestRandomShapesMakeProgress(t *testing.T) {
	const roundCount, clientCount = 4, 9
	// This is a few rounds of a cross-region commit and of a deadlock across regions.
	const maxGap = 10 * time.Second
	for seed := *mixSeed; seed < *mixSeed+uint64(*progressSeedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, target *client.Target) {
				createCounters(t, target)
				random := rand.New(rand.NewPCG(seed, 0))
				for range roundCount {
					shapes := [][]string{drawStatements(random, target), drawStatements(random, target)}
					gap := measureLongestGap(t, target, shapes, clientCount)
					t.Logf("the longest gap was %d ms in %q", gap.Milliseconds(), shapes)
					if gap > maxGap {
						t.Errorf("nobody committed for %v in %q", gap, shapes)
					}
				}
			})
		})
	}
}

// Each client repeats one of two random transactions until all clients have committed twice.
func TestRetriedTransactionsDoNotStarve(t *testing.T) {
	const clientCount, minCommitCount = 9, 2
	for seed := *mixSeed; seed < *mixSeed+uint64(*progressSeedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, target *client.Target) {
				createCounters(t, target)
				random := rand.New(rand.NewPCG(seed, 1))
				shapes := [][]string{drawStatements(random, target), drawStatements(random, target)}
				var clients sync.WaitGroup
				var finishedCount atomic.Int64
				for i := range clientCount {
					clients.Go(func() {
						for commitCount := 1; finishedCount.Load() < clientCount && !t.Failed(); commitCount++ {
							if err := retryUntilCommitted(t, target, i, shapes[i%len(shapes)]); err != nil {
								t.Errorf("client %d, with %q: %v", i, shapes, err)
							}
							if commitCount == minCommitCount {
								finishedCount.Add(1)
							}
							time.Sleep(20 * time.Millisecond)
						}
					})
				}
				clients.Wait()
			})
		})
	}
}

func createCounters(t *testing.T, target *client.Target) {
	err := target.ExecuteAll(t.Context(),
		`CREATE TABLE counters (region text, id int, n int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region');
		CREATE TABLE settings (id int PRIMARY KEY, n int) WITH (locality = 'global')`,
		"INSERT INTO settings VALUES (0, 0), (1, 0)",
		fmt.Sprintf("INSERT INTO counters SELECT r, id, 0 FROM settings, unnest('{%s}'::text[]) r",
			strings.Join(target.Regions, ",")))
	if err != nil {
		t.Fatal(err)
	}
}

func drawStatements(random *rand.Rand, target *client.Target) (statements []string) {
	regions := []string{"gateway_region()", "'" + target.Regions[0] + "'", "'" + target.Regions[1] + "'"}
	for range 2 + random.IntN(3) {
		replacer := strings.NewReplacer("REGION", regions[random.IntN(len(regions))], "ID", fmt.Sprint(random.IntN(2)))
		statements = append(statements, replacer.Replace(randomStatements[random.IntN(len(randomStatements))]))
	}
	return statements
}

func measureLongestGap(t *testing.T, target *client.Target, shapes [][]string, clientCount int) (gap time.Duration) {
	start, ends := time.Now(), make([]time.Duration, clientCount+1)
	var clients sync.WaitGroup
	for i := range clientCount {
		clients.Go(func() {
			statements := shapes[i%len(shapes)]
			if err := retryUntilCommitted(t, target, i, statements); err != nil {
				t.Errorf("client %d, with %q: %v", i, statements, err)
			}
			ends[i] = time.Since(start)
		})
	}
	clients.Wait()
	slices.Sort(ends)
	for i, end := range ends[1:] {
		gap = max(gap, end-ends[i])
	}
	return gap
}

func retryUntilCommitted(t *testing.T, target *client.Target, clientIndex int, statements []string) error {
	conn, err := target.Connect(t.Context(), target.Nodes[clientIndex%len(target.Nodes)])
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(2 * time.Minute))
	failureCounts := map[string]int{}
	for {
		err = runTransaction(conn, clientIndex, statements)
		if err == nil {
			return nil
		}
		if client.ClassifyError(err) != client.Conflict && client.GetSQLState(err) != pgerror.HotRowBudgetExceeded {
			return fmt.Errorf("%w, after the failures %v", err, failureCounts)
		}
		failureCounts[client.GetSQLState(err)]++
		conn.Rollback()
		// Virtual time would otherwise stand still.
		time.Sleep(100 * time.Microsecond)
	}
}

func runTransaction(conn *client.Conn, clientIndex int, statements []string) error {
	if len(statements) > 1 {
		statements = slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"})
	}
	for _, statement := range statements {
		if _, err := conn.QueryText(strings.ReplaceAll(statement, "CLIENT", fmt.Sprint(clientIndex))); err != nil {
			return err
		}
	}
	return nil
}
