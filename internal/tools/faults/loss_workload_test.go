package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// Each region has at least two groups: one for events and totals, and one for receipts.
const lossSchema = `
CREATE TABLE events (region text, id int, label text, PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region');
CREATE INDEX ON events (label);
CREATE TABLE totals (region text, id int, amount int NOT NULL, PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region');
CREATE TABLE receipts (region text, id int, PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 2);
CREATE TABLE probes (region text, id int, PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region');
CREATE TABLE notices (region text, id int PRIMARY KEY) WITH (locality = 'global', read_lease = off);`

const (
	totalsPerRegion    = 4
	maxLossClientDelay = 400 * time.Millisecond
)

// insertedRow is one row of a transaction. The region of a global row is topology.GlobalName.
type insertedRow struct {
	table, region string
	id            int
}

type lossTransaction struct {
	rows      []insertedRow
	startedAt time.Time
	// acknowledgedAt is zero unless the client saw the commit succeed.
	acknowledgedAt time.Time
	hasFailed      bool
	// isRegionDurable stands for commit_durability = 'region'.
	isRegionDurable bool
}

// isProbe reports whether t is too small to be a bulk transaction, and conflicts with no other.
func (t *lossTransaction) isProbe() bool { return len(t.rows) == 1 }

// lossWorkload inserts rows through every node, and records enough to tell which of them a loss may take.
type lossWorkload struct {
	t       *testing.T
	cluster *servertest.Cluster
	ctx     context.Context
	cancel  context.CancelFunc
	clients sync.WaitGroup
	// hasLostMostRegions allows the refusal of region-durable commits, which need three regions.
	hasLostMostRegions atomic.Bool

	mutex        sync.Mutex
	transactions []*lossTransaction
	// latestRows holds the last acknowledged row of each region.
	latestRows map[string]insertedRow
	// missedRows describes the fresh reads that did not find an acknowledged row.
	missedRows map[insertedRow]string
}

func startLossWorkload(t *testing.T, cluster *servertest.Cluster) *lossWorkload {
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, lossSchema)
	servertest.Execute(t, connection, `INSERT INTO totals SELECT region, id, 0
		FROM unnest($1::text[]) region, generate_series(0, $2::int) id`, cluster.Regions, totalsPerRegion-1)
	w := &lossWorkload{t: t, cluster: cluster, latestRows: map[string]insertedRow{},
		missedRows: map[insertedRow]string{}}
	w.ctx, w.cancel = context.WithCancel(t.Context())
	t.Cleanup(w.stop)
	for _, region := range cluster.Regions {
		for _, node := range cluster.ListNodes(region) {
			w.startClients(node, region)
		}
	}
	return w
}

func (w *lossWorkload) stop() {
	w.cancel()
	w.clients.Wait()
}

// startClients starts a client of node for probes, one for its own region and one for all homes.
func (w *lossWorkload) startClients(node clusterid.NodeID, region string) {
	w.startClient(node, 2, func(connection *pgx.Conn, _ *rand.Rand) {
		w.runTransaction(connection, w.newTransaction(insertedRow{table: "probes", region: region}))
	})
	receipt, event := insertedRow{table: "receipts", region: region}, insertedRow{table: "events", region: region}
	w.startClient(node, 0, func(connection *pgx.Conn, random *rand.Rand) {
		w.readLatestRow(connection, node, region)
		transaction := w.newTransaction(receipt, event)
		transaction.isRegionDurable = random.IntN(3) == 0
		w.runTransaction(connection, transaction)
	})
	homes := append(slices.Clone(w.cluster.Regions), topology.GlobalName)
	homes = slices.DeleteFunc(homes, func(home string) bool { return home == region })
	w.startClient(node, 1, func(connection *pgx.Conn, random *rand.Rand) {
		w.readLatestRow(connection, node, homes[random.IntN(len(homes))])
		remote := insertedRow{table: "events", region: homes[random.IntN(len(homes))]}
		if remote.region == topology.GlobalName {
			remote.table = "notices"
		}
		w.runTransaction(connection, w.newTransaction(receipt, event, remote))
	})
}

// startRewrite gives events new indexes, unless the loss interrupts that.
func (w *lossWorkload) startRewrite(node clusterid.NodeID) {
	connection, err := w.cluster.TryConnect(w.ctx, node)
	testutil.RequireNoError(w.t, err)
	w.clients.Go(func() {
		defer connection.Close(context.Background())
		_, err := connection.Exec(w.ctx, "ALTER TABLE events ALTER label TYPE varchar(9) USING lower(label)")
		w.t.Logf("%v: the rewrite returned %v", time.Now(), err)
	})
}

func (w *lossWorkload) startClient(node clusterid.NodeID, number uint64, runTurn func(*pgx.Conn, *rand.Rand)) {
	random := rand.New(rand.NewPCG(w.cluster.Seed, uint64(node)<<8|number))
	w.clients.Go(func() {
		for ctxtime.Sleep(w.ctx, maxLossClientDelay) == nil {
			connection, err := w.cluster.TryConnect(w.ctx, node)
			if err != nil {
				continue
			}
			for !connection.IsClosed() && ctxtime.Sleep(w.ctx, drawDuration(random, 0, maxLossClientDelay)) == nil {
				runTurn(connection, random)
			}
			connection.Close(context.Background())
		}
	})
}

func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(random.Int64N(int64(longest-shortest)))
}

func (w *lossWorkload) readLatestRow(connection *pgx.Conn, node clusterid.NodeID, region string) {
	w.mutex.Lock()
	row, exists := w.latestRows[region]
	w.mutex.Unlock()
	if !exists {
		return
	}
	var count int
	query := "SELECT count(*) FROM " + row.table + " WHERE region = $1 AND id = $2"
	err := connection.QueryRow(w.ctx, query, row.region, row.id).Scan(&count)
	if err == nil && count == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.missedRows[row] = fmt.Sprintf("node %d at %v", node, time.Now())
	}
}

// newTransaction gives rows their id.
func (w *lossWorkload) newTransaction(rows ...insertedRow) *lossTransaction {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for i := range rows {
		rows[i].id = len(w.transactions)
	}
	created := &lossTransaction{rows: rows, startedAt: time.Now()}
	w.transactions = append(w.transactions, created)
	return created
}

func (w *lossWorkload) runTransaction(connection *pgx.Conn, transaction *lossTransaction) {
	err := pgx.BeginFunc(w.ctx, connection, func(tx pgx.Tx) error {
		var batch pgx.Batch
		if transaction.isRegionDurable {
			batch.Queue("SET LOCAL commit_durability = 'region'")
		}
		for _, row := range transaction.rows {
			if row.table != "events" {
				batch.Queue("INSERT INTO "+row.table+" VALUES ($1, $2)", row.region, row.id)
				continue
			}
			batch.Queue("INSERT INTO events VALUES ($1, $2, 'label')", row.region, row.id)
			batch.Queue("UPDATE totals SET amount = amount + 1 WHERE region = $1 AND id = $2",
				row.region, row.id%totalsPerRegion)
		}
		return tx.SendBatch(w.ctx, &batch).Close()
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch code := servertest.GetSQLState(err); {
	case err == nil:
		transaction.acknowledgedAt = time.Now()
		for _, row := range transaction.rows {
			w.latestRows[row.region] = row
		}
	case code == "" || code == pgerrcode.StatementCompletionUnknown || pgerrcode.IsOperatorIntervention(code):
	case code == pgerror.RegionUnavailable || pgerrcode.IsTransactionRollback(code),
		code == pgerrcode.ObjectNotInPrerequisiteState && transaction.isRegionDurable && w.hasLostMostRegions.Load():
		transaction.hasFailed = true
	default:
		w.t.Errorf("transaction %v: %v", transaction.rows, err)
	}
}

// allowedLoss is what the recoveries have reported.
type allowedLoss struct {
	// A commit in the log of a home of completeThrough may be lost if it was acknowledged after that time and before until.
	completeThrough map[string]time.Time
	until           time.Time
	// exceedsTolerance is set if more regions are lost than their tolerated_losses.
	exceedsTolerance bool
	// acceptsPartialTransactions is set if a recovery has then refused, and was repeated with that option.
	acceptsPartialTransactions bool
}

// mayLoseTransaction reports whether a recovery may discard the whole of transaction.
func (w *lossWorkload) mayLoseTransaction(transaction *lossTransaction, allowed *allowedLoss) bool {
	isGlobal := len(transaction.rows) > 2
	// drawOptions makes bulk transactions, which commit in the global log, on even seeds.
	mayBeGlobal := isGlobal || !transaction.isProbe() && w.cluster.Seed%2 == 0
	if mayBeGlobal && allowed.covers(transaction, topology.GlobalName) {
		return true
	}
	isExported := isGlobal || transaction.isRegionDurable && !allowed.exceedsTolerance
	return !isExported && allowed.covers(transaction, transaction.rows[0].region)
}

// mayLoseRow reports whether a recovery may keep transaction without row.
func (w *lossWorkload) mayLoseRow(transaction *lossTransaction, row insertedRow, allowed *allowedLoss) bool {
	return allowed.acceptsPartialTransactions && (allowed.covers(transaction, row.region) || w.mayLoseTransaction(transaction, allowed))
}

// covers reports whether transaction was in progress between the reported timestamp of home and the loss.
func (l *allowedLoss) covers(transaction *lossTransaction, home string) bool {
	through, isRecovered := l.completeThrough[home]
	if transaction.acknowledgedAt.IsZero() {
		return isRecovered && !transaction.hasFailed && transaction.startedAt.Before(l.until)
	}
	return isRecovered && transaction.acknowledgedAt.After(through) && transaction.acknowledgedAt.Before(l.until)
}

// checkRows compares the rows that node reads with the outcomes that the clients saw.
func (w *lossWorkload) checkRows(node clusterid.NodeID, allowed *allowedLoss) {
	t, connection := w.t, w.cluster.Connect(node)
	servertest.Execute(t, connection, "SET unavailable_timeout = '1min'")
	isStored := map[string]bool{}
	for _, table := range []string{"events", "receipts", "probes", "notices"} {
		query := fmt.Sprintf("SELECT array_agg('{%[1]s ' || region || ' ' || id || '}') FROM %[1]s", table)
		for _, row := range servertest.QueryValue[[]string](t, connection, query) {
			isStored[row] = true
		}
	}
	lostCount, partialCount := 0, 0
	for _, transaction := range w.transactions {
		missing := slices.DeleteFunc(slices.Clone(transaction.rows), func(row insertedRow) bool {
			return isStored[fmt.Sprint(row)]
		})
		if len(missing) > 0 && len(missing) < len(transaction.rows) {
			partialCount++
		}
		if len(missing) > 0 && !transaction.acknowledgedAt.IsZero() {
			lostCount++
		}
		w.checkTransaction(transaction, missing, allowed)
	}
	t.Logf("node %d: of %d transactions, %d acknowledged ones lack rows, and %d are partial",
		node, len(w.transactions), lostCount, partialCount)
	for row, read := range w.missedRows {
		if isStored[fmt.Sprint(row)] {
			t.Errorf("a fresh read on %s missed the acknowledged row %v", read, row)
		}
	}
	servertest.WaitUntilTrue(t, connection, 0,
		"SELECT count(*) = (SELECT count(*) FROM events WHERE label = 'label') FROM events")
	w.checkTotals(connection, allowed)
}

// checkTotals lets each total differ from its events by no more than the transactions that may be partial.
func (w *lossWorkload) checkTotals(connection *pgx.Conn, allowed *allowedLoss) {
	tolerances := map[insertedRow]int{}
	for _, transaction := range w.transactions {
		for _, row := range transaction.rows {
			if row.table == "events" && w.mayLoseRow(transaction, row, allowed) {
				tolerances[insertedRow{"totals", row.region, row.id % totalsPerRegion}]++
			}
		}
	}
	for _, region := range w.cluster.Regions {
		differences := servertest.QueryValue[[]int](w.t, connection, `SELECT array_agg(
			abs(amount - (SELECT count(*) FROM events WHERE region = $1 AND id % $2 = totals.id)) ORDER BY id)
			FROM totals WHERE region = $1`, region, totalsPerRegion)
		for id, difference := range differences {
			total := insertedRow{"totals", region, id}
			if difference > tolerances[total] {
				w.t.Errorf("%v differs from its events by %d, expected at most %d",
					total, difference, tolerances[total])
			}
		}
	}
}

func (w *lossWorkload) checkTransaction(transaction *lossTransaction, missing []insertedRow, allowed *allowedLoss) {
	if transaction.hasFailed && len(missing) < len(transaction.rows) {
		w.t.Errorf("transaction %v failed, but has stored rows", transaction.rows)
	}
	if len(missing) == len(transaction.rows) && (transaction.acknowledgedAt.IsZero() || w.mayLoseTransaction(transaction, allowed)) {
		return
	}
	for _, row := range missing {
		if !w.mayLoseRow(transaction, row, allowed) {
			w.t.Fatalf("row %v of %v, acknowledged at %v, is lost", row, transaction.rows, transaction.acknowledgedAt)
		}
	}
}

// measureLongestGap returns the longest time since start in which region acknowledged no probe.
func (w *lossWorkload) measureLongestGap(region string, start time.Time) (gap time.Duration, gapStart time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	times := []time.Time{start, time.Now()}
	for _, transaction := range w.transactions {
		if transaction.isProbe() && transaction.rows[0].region == region && transaction.acknowledgedAt.After(start) {
			times = append(times, transaction.acknowledgedAt)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for i := range times[1:] {
		if times[i+1].Sub(times[i]) > gap {
			gap, gapStart = times[i+1].Sub(times[i]), times[i]
		}
	}
	return gap, gapStart
}
