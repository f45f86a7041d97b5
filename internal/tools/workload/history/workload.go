package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
)

const (
	// idsPerRun separates the row ids of successive runs on the same tables.
	idsPerRun = 1_000_000_000
	// probeIDOffset is where, within a run's ids, the rows of the availability probes begin.
	probeIDOffset = idsPerRun / 2

	// Clients contend on the bucketSize list rows of the current bucket in each
	// table and region. They move to the next bucket, whose rows do not exist
	// yet, after appendsPerBucket appends.
	bucketSize       = 4
	appendsPerBucket = 200

	// A counter starts with counterStock units and takes attemptsPerCounter reservations, so most sell out.
	counterStock       = 12
	attemptsPerCounter = 30
	countersPerSecond  = 5

	maxDuration = 6 * time.Hour
)

var localities = map[Table]string{
	GlobalLists:   "locality = 'global'",
	UnleasedLists: "locality = 'global', read_lease = off",
	RegionalLists: "locality = 'regional_by_row', region_column = 'region'",
	HomeOnlyLists: "locality = 'regional_by_row', region_column = 'region', read_replicas = 0",
	Counters:      "locality = 'regional_by_row', region_column = 'region', read_replicas = 2",
}

var tables = []Table{GlobalLists, UnleasedLists, RegionalLists, HomeOnlyLists, Counters}

// Init creates the workload's tables, unless they exist.
func Init(ctx context.Context, target *client.Target) error {
	var statements []string
	for _, table := range tables {
		columns := "bucket bigint NOT NULL, element_count int NOT NULL, elements text NOT NULL"
		if table == Counters {
			columns = "available int NOT NULL CHECK (available >= 0), reservations bigint NOT NULL"
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (region text NOT NULL, id bigint NOT NULL, %s, PRIMARY KEY (region, id))%s",
			table, columns, target.FormatLocality(localities[table])))
		if table != Counters {
			statements = append(statements, table.FormatCreateIndex())
		}
	}
	return target.ExecuteAll(ctx, strings.Join(statements, "; "))
}

// FormatCreateIndex returns the statement that creates the secondary index of a table of lists.
func (t Table) FormatCreateIndex() string {
	return fmt.Sprintf("CREATE INDEX IF NOT EXISTS %[1]s_bucket_idx ON %[1]s (bucket, element_count)", t)
}

// Config describes one run.
type Config struct {
	Seed     uint64
	Duration time.Duration
	// ClientsPerRegion is the number of closed-loop clients, besides the probes. The default is 4.
	ClientsPerRegion int
	// ThinkTime is the mean pause between a client's transactions. The default is 10 ms.
	ThinkTime time.Duration
}

// Workload is one run: Prepare it, Run it, end any faults, and Finish it.
type Workload struct {
	target       *client.Target
	config       Config
	firstID      int
	counterCount int // per region
	// roundTrips holds the round trip to each distant region.
	roundTrips map[string]time.Duration

	mutex             sync.Mutex
	history           History
	lastOffset        time.Duration
	appendCount       int
	reservationCounts map[string]int // by region
	lastWrites        map[string]Key // by Key.Region
}

// Prepare chooses row ids that no earlier run has used and inserts the counters.
func Prepare(ctx context.Context, target *client.Target, config Config) (*Workload, error) {
	if config.Duration <= 0 || config.Duration > maxDuration || config.ClientsPerRegion < 0 || config.ThinkTime < 0 {
		return nil, fmt.Errorf("duration %v must be in (0, %v], and client count %d and think time %v must not be negative",
			config.Duration, maxDuration, config.ClientsPerRegion, config.ThinkTime)
	}
	config.ClientsPerRegion, config.ThinkTime = cmp.Or(config.ClientsPerRegion, 4), cmp.Or(config.ThinkTime, 10*time.Millisecond)
	w := &Workload{
		target: target, config: config, counterCount: 1 + int(config.Duration.Seconds()*countersPerSecond), reservationCounts: map[string]int{},
		lastWrites: map[string]Key{}, roundTrips: map[string]time.Duration{},
		history: History{Regions: target.Regions, MaxClockOffset: target.MaxClockOffset()},
	}
	err := target.Retry(ctx, target.PrimaryRegion, func(conn *client.Conn) error {
		result, err := conn.QueryText("SELECT coalesce(max(id), -1) FROM " + string(Counters))
		if err == nil {
			w.firstID = (result.Int(0, 0) + idsPerRun) / idsPerRun * idsPerRun
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading %s, which `regionsql workload init history` creates: %w", Counters, err)
	}
	return w, w.runInEachRegion(ctx, "inserting the counters", func(conn *client.Conn) error {
		rows := make([]string, w.counterCount)
		for i := range rows {
			rows[i] = client.InlineArguments("($1, $2, $3, 0)", conn.Node.Region, w.firstID+i, counterStock)
		}
		_, err := conn.QueryText(fmt.Sprintf("INSERT INTO %s VALUES %s ON CONFLICT DO NOTHING", Counters, strings.Join(rows, ", ")))
		if err != nil {
			return err
		}
		return w.measureRoundTrip(conn)
	})
}

func (w *Workload) measureRoundTrip(conn *client.Conn) error {
	var samples [5]time.Duration
	for i := range samples {
		start := time.Now()
		if _, err := conn.Sync(nil); err != nil {
			return err
		}
		samples[i] = time.Since(start)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if roundTrip := slices.Min(samples[:]); roundTrip >= minDistantRoundTrip {
		w.roundTrips[conn.Node.Region] = roundTrip
	}
	return nil
}

// Run runs the clients for the configured duration, or until ctx ends. Errors are recorded, not returned.
func (w *Workload) Run(ctx context.Context) {
	w.history.Origin = time.Now()
	deadline := w.history.Origin.Add(w.config.Duration)
	seeds := rand.NewPCG(w.config.Seed, 0)
	var clients sync.WaitGroup
	startClient := func(region string, nodeIndex int, runNext func(*workloadClient, context.Context) time.Duration) {
		c := w.newClient(region, nodeIndex, seeds.Uint64())
		clients.Go(func() {
			defer c.close()
			for ctx.Err() == nil && time.Now().Before(deadline) {
				_ = ctxtime.Sleep(ctx, runNext(c, ctx)) // The loop condition handles cancellation.
			}
		})
	}
	for _, region := range w.target.Regions {
		for i := range w.config.ClientsPerRegion {
			startClient(region, i, (*workloadClient).runRandomTransaction)
		}
		startClient(region, w.config.ClientsPerRegion, (*workloadClient).runProbe)
		startClient(region, w.config.ClientsPerRegion+1, (*workloadClient).runGlobalWrite)
		for i := range w.target.ListNodes(region) {
			startClient(region, i, func(c *workloadClient, ctx context.Context) time.Duration { return c.runFreshnessRead(ctx, i) })
		}
	}
	clients.Wait()
	w.history.Duration = min(w.config.Duration, time.Since(w.history.Origin))
}

// Finish rewrites every row, which fails if a lock was left behind, and reads
// the final state from every region. It retries while the cluster recovers.
func (w *Workload) Finish(ctx context.Context) (*History, error) {
	if err := w.runInEachRegion(ctx, "rewriting every row", w.rewriteRows); err != nil {
		return nil, err
	}
	if err := w.runInEachRegion(ctx, "reading the final state", w.readFinalState); err != nil {
		return nil, err
	}
	return &w.history, nil
}

func (w *Workload) runInEachRegion(ctx context.Context, description string, work func(*client.Conn) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, region := range w.target.Regions {
		group.Go(func() error {
			if err := w.target.Retry(ctx, region, work); err != nil {
				return fmt.Errorf("%s in region %s: %w", description, region, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (w *Workload) rewriteRows(conn *client.Conn) error {
	for _, table := range tables {
		home, column := conn.Node.Region, "elements"
		if table == Counters {
			column = "available"
		} else if table.isGlobal() {
			if home != w.target.PrimaryRegion {
				continue
			}
			home = ""
		}
		if _, err := conn.Query(fmt.Sprintf("UPDATE %s SET %[2]s = %[2]s WHERE region = $1 AND id >= $2", table, column), home, w.firstID); err != nil {
			return fmt.Errorf("%s: %w", table, err)
		}
	}
	return nil
}

func (w *Workload) readFinalState(conn *client.Conn) error {
	keys := w.listWrittenKeys()
	t := w.beginTransaction(Final, conn.Node.Region)
	t.conn = conn
	err := t.runExplicit("BEGIN READ ONLY", func() error {
		for _, table := range tables {
			if err := t.readRows(table, keys[table], "id >= $1", w.firstID); err != nil {
				return err
			}
		}
		return nil
	})
	t.finish(err)
	return err
}

func (w *Workload) listWrittenKeys() map[Table][]Key {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	keys, isListed := map[Table][]Key{}, map[Key]bool{}
	for _, transaction := range w.history.Transactions {
		for _, operation := range transaction.Operations {
			if key := operation.Key; operation.Action != Read && !isListed[key] {
				keys[key.Table], isListed[key] = append(keys[key.Table], key), true
			}
		}
	}
	return keys
}

// readClockLocked returns a strictly increasing offset, which orders events even while virtual time stands still.
func (w *Workload) readClockLocked() time.Duration {
	w.lastOffset = max(w.lastOffset+1, time.Since(w.history.Origin))
	return w.lastOffset
}

// GetContendedID returns the id of a row of table that clients currently use in region.
func (w *Workload) GetContendedID(table Table, region string) int {
	if table == Counters {
		return w.getCounter(region).ID
	}
	return w.getBucket()*bucketSize + bucketSize/2
}

// getBucket returns the bucket of list rows that clients currently use.
func (w *Workload) getBucket() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.firstID/bucketSize + w.appendCount/appendsPerBucket
}

func (w *Workload) allocateElement() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appendCount++
	return w.appendCount
}

// getCounter returns the counter of region that clients currently use.
func (w *Workload) getCounter(region string) Key {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Key{Counters, region, w.firstID + min(w.reservationCounts[region]/attemptsPerCounter, w.counterCount-1)}
}

// allocateReservation returns a counter and an unused bit of it, or false if the region's counters are used up.
func (w *Workload) allocateReservation(region string) (key Key, bit int, ok bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := w.reservationCounts[region]
	w.reservationCounts[region]++
	return Key{Counters, region, w.firstID + count/attemptsPerCounter}, count % attemptsPerCounter, count/attemptsPerCounter < w.counterCount
}
