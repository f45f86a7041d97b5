package contention

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/workloadtest"
)

var (
	mixRate     = flag.Float64("rate", 150, "checkouts per second in each region of TestMixedCarts")
	mixDuration = flag.Duration("mix-duration", 8*time.Second, "measured virtual time of TestMixedCarts")
	mixSeed     = flag.Uint64("seed", 1, "seed of TestMixedCarts")

	statementDelay = flag.Duration("statement-delay", 700*time.Microsecond, "time per statement in TestMixedCarts")
)

const (
	// Products are drawn with a probability inverse to their rank. Those beyond storedProductCount are too rare
	// to be contended, so their lines only take time.
	productCount, storedProductCount = 400_000, 5000
	checkoutTimeout                  = 10 * time.Second
	// rankingLifetime is the time after which other products become the best sellers.
	rankingLifetime = 30 * time.Second
	// maxQuietRowRate is the number of sales per second up to which a row should be within its budget.
	maxQuietRowRate = 0.5

	refusableClass = "exact cross-region"
	quietClass     = refusableClass + " of quiet rows"

	readLineSQL    = "SELECT available FROM stock WHERE region = $1 AND sku = $2"
	reserveLineSQL = "UPDATE stock SET available = available - 1 WHERE region = $1 AND sku = $2 AND available >= 1"
)

// exactShapes each have 5% of the checkouts.
var exactShapes = [][]string{
	{reserveLineSQL + " RETURNING available"},
	{readLineSQL + " FOR UPDATE", reserveLineSQL},
	{readLineSQL, reserveLineSQL},
}

type cartLine struct {
	region string
	sku    int
}

type cart struct {
	class      string
	lines      []cartLine
	statements []string
}

// cartOutcomes describes the checkouts of one class.
type cartOutcomes struct {
	latencies, refusalLatencies []time.Duration
	retryCount, failureCount    int
}

type cartMix struct {
	*testing.T
	target    *client.Target
	rate      float64
	duration  time.Duration
	start     time.Time
	running   sync.WaitGroup
	mutex     sync.Mutex
	outcomes  map[string]*cartOutcomes
	soldCount int
}

// With -v and its flags, this test is the benchmark for waits that spread from row to row. It has the
// arrivals, carts and skew of the shop in two regions, without the statements that touch no hot row.
func TestMixedCarts(t *testing.T) { runCartMix(t, *mixRate, *mixDuration) }

// At this rate the queues grow without limit if the locks of blocks wait for cross-region holds on hot rows.
func TestMixedCartsAtAHighRate(t *testing.T) { runCartMix(t, 400, 15*time.Second) }

func runCartMix(t *testing.T, rate float64, duration time.Duration) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		target := workloadtest.DescribeCluster(servertest.Start(t, servertest.Options{
			NodesPerRegion: 1, RoundTrip: 140 * time.Millisecond, ClockSkew: 20 * time.Millisecond, Seed: *mixSeed,
		}))
		m := &cartMix{T: t, rate: rate, duration: duration, target: target, outcomes: map[string]*cartOutcomes{}}
		m.createStock()
		m.start = time.Now().Add(m.duration / 6)
		m.running.Go(func() { m.runArrivals(0) })
		m.running.Go(func() { m.runArrivals(1) })
		m.running.Wait()
		m.checkOutcomes()
	})
}

func (m *cartMix) createStock() {
	statements := []string{`CREATE TABLE stock (region text, sku int, available int, PRIMARY KEY (region, sku))
		WITH (locality = 'regional_by_row', region_column = 'region')`}
	for _, region := range m.target.Regions[:2] {
		const insertSQL = "INSERT INTO stock SELECT $1, generate_series(1, $2), $3"
		statements = append(statements, client.InlineArguments(insertSQL, region, storedProductCount, deepStockUnits))
	}
	if err := m.target.ExecuteAll(m.Context(), statements...); err != nil {
		m.Fatal(err)
	}
}

func (m *cartMix) runArrivals(regionIndex int) {
	home, other := m.target.Regions[regionIndex], m.target.Regions[1-regionIndex]
	// The pool is first in, first out, so a retry never gets its previous connection.
	pool := make(chan *client.Conn, int(m.rate))
	for range cap(pool) {
		conn, err := m.target.Connect(m.Context(), m.target.ListNodes(home)[0])
		if err != nil {
			m.Error(err)
			return
		}
		m.Cleanup(conn.Close)
		pool <- conn
	}
	random := rand.New(rand.NewPCG(*mixSeed, uint64(regionIndex)))
	var rankings [2][]int
	for i := range rankings {
		rankings[i] = rand.New(rand.NewPCG(*mixSeed, uint64(2+i))).Perm(storedProductCount)
	}
	startedAt := time.Now()
	for time.Since(m.start) < m.duration {
		time.Sleep(time.Duration(random.ExpFloat64() / m.rate * float64(time.Second)))
		drawn := m.drawCart(random, rankings[time.Since(startedAt)/rankingLifetime%2], home, other)
		m.running.Go(func() { m.checkOut(pool, drawn) })
	}
}

// drawCart returns lines in the order of their SKUs, which is zero for a product that is not stored.
func (m *cartMix) drawCart(random *rand.Rand, skus []int, home, other string) cart {
	drawn := cart{class: "ordinary", statements: []string{reserveLineSQL}}
	if index := random.IntN(20); index < len(exactShapes) {
		drawn = cart{class: "exact", statements: exactShapes[index]}
	}
	const meanLineCount = 3
	// This is the limit of the sum of 1/rank.
	harmonicSum, highestRate := math.Log(productCount)+0.5772, 0.0
	for range 1 + random.IntN(2*meanLineCount-1) {
		line := cartLine{region: home}
		// This inverts the harmonic sum, whose limit is ln(rank + 0.5) + 0.5772.
		rank := int(math.Exp(random.Float64()*harmonicSum-0.5772) - 0.5)
		highestRate = max(highestRate, m.rate*meanLineCount/harmonicSum/float64(rank+1))
		if rank < storedProductCount {
			line.sku = skus[rank] + 1
		}
		if line.sku == 0 || !slices.Contains(drawn.lines, line) {
			drawn.lines = append(drawn.lines, line)
		}
	}
	slices.SortFunc(drawn.lines, func(a, b cartLine) int { return a.sku - b.sku })
	if random.IntN(10) != 0 {
		drawn.class += " local"
		return drawn
	}
	drawn.class += " cross-region"
	if drawn.class == refusableClass && highestRate <= maxQuietRowRate {
		drawn.class = quietClass
	}
	remote := &drawn.lines[random.IntN(len(drawn.lines))]
	remote.region = other
	if remote.sku == 0 {
		remote.sku = skus[storedProductCount/2+random.IntN(storedProductCount/2)] + 1
	}
	return drawn
}

func (m *cartMix) checkOut(pool chan *client.Conn, drawn cart) {
	start, retryCount := time.Now(), -1
	var err error
	for retryCount < 0 || (client.ClassifyError(err) == client.Conflict && time.Since(start) < checkoutTimeout) {
		conn := <-pool
		err = drawn.attempt(conn)
		conn.Rollback()
		pool <- conn
		retryCount++
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, line := range drawn.lines {
		if err == nil && line.sku != 0 {
			m.soldCount++
		}
	}
	if !start.Before(m.start) {
		m.recordOutcome(drawn.class, time.Since(start), retryCount, err)
	}
}

func (c *cart) attempt(conn *client.Conn) error {
	if _, err := conn.Query("BEGIN"); err != nil {
		return err
	}
	for _, line := range c.lines {
		for _, statement := range c.statements {
			time.Sleep(*statementDelay)
			if line.sku == 0 {
				continue
			}
			if _, err := conn.Query(statement, line.region, line.sku); err != nil {
				return err
			}
		}
	}
	// This stands for the three statements that store the order, and for replication.
	time.Sleep(5 * *statementDelay)
	_, err := conn.Query("COMMIT")
	return err
}

func (m *cartMix) recordOutcome(class string, latency time.Duration, retryCount int, err error) {
	if m.outcomes[class] == nil {
		m.outcomes[class] = new(cartOutcomes)
	}
	outcomes := m.outcomes[class]
	outcomes.retryCount += retryCount
	switch {
	case err == nil && latency < checkoutTimeout:
		outcomes.latencies = append(outcomes.latencies, latency)
	case client.GetSQLState(err) == pgerror.HotRowBudgetExceeded && strings.HasPrefix(class, refusableClass):
		outcomes.refusalLatencies = append(outcomes.refusalLatencies, latency)
	default:
		outcomes.failureCount++
	}
}

func (m *cartMix) checkOutcomes() {
	for _, class := range slices.Sorted(maps.Keys(m.outcomes)) {
		outcomes := m.outcomes[class]
		m.Logf("%-32s committed %s; refused %s; %d retries", class,
			formatLatencies(outcomes.latencies), formatLatencies(outcomes.refusalLatencies), outcomes.retryCount)
		if class == quietClass && 99*len(outcomes.refusalLatencies) > len(outcomes.latencies) {
			m.Errorf("over 1%% of the %s checkouts were refused", class)
		}
		if outcomes.failureCount > 0 {
			m.Errorf("%d %s checkouts failed or timed out", outcomes.failureCount, class)
		}
	}
	err := m.target.Retry(m.Context(), m.target.PrimaryRegion, func(conn *client.Conn) error {
		sold, err := conn.Query("SELECT sum($1 - available) FROM stock", deepStockUnits)
		if err == nil && sold.Int(0, 0) != m.soldCount {
			return fmt.Errorf("%d units are gone, but %d were sold", sold.Int(0, 0), m.soldCount)
		}
		return err
	})
	if err != nil {
		m.Error(err)
	}
}

func formatLatencies(latencies []time.Duration) string {
	count := len(latencies)
	if count == 0 {
		return "0"
	}
	slices.Sort(latencies)
	fastCount, _ := slices.BinarySearch(latencies, 25*time.Millisecond)
	return fmt.Sprintf("%d (p50 %d ms, p99 %d ms, %.2f%% over 25 ms)", count, latencies[count/2].Milliseconds(),
		latencies[count*99/100].Milliseconds(), 100*float64(count-fastCount)/float64(count))
}
