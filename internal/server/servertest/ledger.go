package servertest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
)

const (
	// AccountCount is the number of accounts in each region, numbered from 0.
	AccountCount   = 40
	initialBalance = 5
	maxClientDelay = 200 * time.Millisecond
	requestTimeout = 30 * time.Second
)

const ledgerSchema = `
CREATE TABLE accounts (region text, id int, balance int NOT NULL CHECK (balance >= 0), PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region');
CREATE TABLE entries (region text, id int, transfer bigint, amount int, PRIMARY KEY (region, id, transfer, amount))
  WITH (locality = 'regional_by_row', region_column = 'region', colocate_with = 'accounts');
CREATE TABLE markers (region text, id int, client int, PRIMARY KEY (region, id, client))
  WITH (locality = 'regional_by_row', region_column = 'region', colocate_with = 'accounts');`

// Ledger is a checked workload with one client per node. A transfer changes two balances by escrow,
// inserts two entries, and moves the client's one marker row, so that a lost or repeated update,
// insert or delete each breaks an invariant.
type Ledger struct {
	cluster      *Cluster
	startTime    time.Time
	isStopping   atomic.Bool
	clients      sync.WaitGroup
	lastTransfer atomic.Int64

	mutex sync.Mutex
	// outcomes tells whether a transfer committed. It omits those whose outcome is unknown.
	outcomes map[int64]bool
	stats    LedgerStats
}

// LedgerStats counts the outcomes of a Ledger's transactions.
type LedgerStats struct {
	CommitCount, ConflictCount int
	// FailureCount counts refusals and unknown outcomes, DisconnectCount lost or refused connections.
	FailureCount, DisconnectCount int
	// MaxLocalLatency is that of the slowest transfer within the client's region.
	MaxLocalLatency time.Duration
}

// StartLedger creates the tables accounts, entries and markers, and starts the clients.
func (c *Cluster) StartLedger() *Ledger {
	c.t.Helper()
	l, connection := &Ledger{cluster: c, outcomes: map[int64]bool{}}, c.Connect(1)
	Execute(c.t, connection, ledgerSchema)
	Execute(c.t, connection,
		"INSERT INTO accounts SELECT r, i, $3 FROM unnest($1::text[]) r, generate_series(0, $2::int) i",
		c.Regions, AccountCount-1, initialBalance)
	var clients []*ledgerClient
	for _, id := range c.ListNodes() {
		region := c.nodes[id-1].region
		Execute(c.t, connection, "INSERT INTO markers VALUES ($1, 0, $2)", region, int(id))
		clients = append(clients, &ledgerClient{
			Ledger: l, node: id, region: region, random: rand.New(rand.NewPCG(c.Seed, uint64(id))),
		})
	}
	l.startTime = time.Now()
	for _, client := range clients {
		l.clients.Go(client.run)
	}
	c.t.Cleanup(l.stop)
	return l
}

func (l *Ledger) stop() {
	l.isStopping.Store(true)
	l.clients.Wait()
}

// GetStats returns the counts so far.
func (l *Ledger) GetStats() LedgerStats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stats
}

// StopAndCheck stops the clients and compares the tables, as each of nodes reads them, with the
// outcomes that the clients saw.
func (l *Ledger) StopAndCheck(nodes ...clusterid.NodeID) LedgerStats {
	t := l.cluster.t
	t.Helper()
	l.stop()
	for _, node := range nodes {
		connection := l.cluster.Connect(node)
		WaitUntilTrue(t, connection, requestTimeout, "SELECT count(*) > 0 FROM accounts")
		WaitUntilTrue(t, connection, 0, `SELECT bool_and(a.balance = $1 + coalesce(e.total, 0)) FROM accounts a
			LEFT JOIN (SELECT region, id, sum(amount) AS total FROM entries GROUP BY 1, 2) e USING (region, id)`,
			initialBalance)
		WaitUntilTrue(t, connection, 0,
			"SELECT count(*) = count(DISTINCT client) AND count(*) = max(client) FROM markers")
		stored := QueryValue[[]int64](t, connection, "SELECT array_agg(transfer ORDER BY transfer) FROM entries")
		for transfer, isCommitted := range l.outcomes {
			if _, isStored := slices.BinarySearch(stored, transfer); isStored != isCommitted {
				t.Errorf("transfer %d has committed=%t but stored=%t on node %d", transfer, isCommitted, isStored, node)
			}
		}
	}
	t.Logf("%+v", l.stats)
	if l.stats.CommitCount == 0 {
		t.Error("no transfer committed")
	}
	return l.stats
}

type ledgerClient struct {
	*Ledger
	node       clusterid.NodeID
	region     string
	random     *rand.Rand
	connection *pgx.Conn
}

func (c *ledgerClient) run() {
	for !c.isStopping.Load() {
		time.Sleep(time.Duration(c.random.Int64N(int64(maxClientDelay))))
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		var err error
		switch {
		case c.connection == nil || c.connection.IsClosed():
			c.connection, err = c.cluster.TryConnect(ctx, c.node)
		case c.random.IntN(10) == 0:
			err = c.checkSnapshot(ctx)
		default:
			err = c.runTransfer(ctx)
		}
		cancel()
		c.countError(err)
	}
	if c.connection != nil {
		c.connection.Close(context.Background())
	}
}

func (c *ledgerClient) countError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch code := GetSQLState(err); {
	case err == nil:
	case code == pgerrcode.SerializationFailure || code == pgerrcode.DeadlockDetected:
		c.stats.ConflictCount++
	case code == pgerror.RegionUnavailable || code == pgerrcode.StatementCompletionUnknown:
		c.stats.FailureCount++
	case code == "" && !pgconn.Timeout(err) || pgerrcode.IsOperatorIntervention(code):
		c.stats.DisconnectCount++
	default:
		c.cluster.t.Errorf("client of node %d: %v", c.node, err)
	}
}

// checkSnapshot verifies that a default or a bounded-stale snapshot is consistent, and that a
// default one includes every acknowledged transfer.
func (c *ledgerClient) checkSnapshot(ctx context.Context) error {
	hint, minEntryCount := "", 2*c.GetStats().CommitCount
	// An earlier stale snapshot could precede the tables.
	if c.random.IntN(3) == 0 && time.Since(c.startTime) > 3*time.Second {
		hint, minEntryCount = "/*+ max_staleness(2s) */", 0
	}
	var total, entryCount, extraMarkerCount int
	err := c.connection.QueryRow(ctx, hint+` SELECT (SELECT sum(balance) FROM accounts), (SELECT count(*) FROM entries),
		(SELECT count(*) - max(client) FROM markers)`).Scan(&total, &entryCount, &extraMarkerCount)
	if expected := len(c.cluster.Regions) * AccountCount * initialBalance; err == nil &&
		(total != expected || entryCount < minEntryCount || entryCount%2 != 0 || extraMarkerCount != 0) {
		c.cluster.t.Errorf(
			"node %d%s read a total of %d (expected %d), %d entries (at least %d, even) and %d extra markers",
			c.node, hint, total, expected, entryCount, minEntryCount, extraMarkerCount)
	}
	return err
}

var errInsufficientBalance = errors.New("the balance is insufficient")

func (c *ledgerClient) runTransfer(ctx context.Context) error {
	transfer, sourceRegion, start := c.lastTransfer.Add(1), c.region, time.Now()
	if c.random.IntN(4) == 0 {
		sourceRegion = c.cluster.Regions[c.random.IntN(len(c.cluster.Regions))]
	}
	err := pgx.BeginFunc(ctx, c.connection, func(tx pgx.Tx) error {
		return c.writeTransfer(ctx, tx, transfer, sourceRegion)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch code := GetSQLState(err); {
	case err == nil:
		c.outcomes[transfer] = true
		c.stats.CommitCount++
		if sourceRegion == c.region {
			c.stats.MaxLocalLatency = max(c.stats.MaxLocalLatency, time.Since(start))
		}
	case errors.Is(err, errInsufficientBalance):
		return nil
	case code != "" && code != pgerrcode.StatementCompletionUnknown && !c.connection.IsClosed():
		c.outcomes[transfer] = false
	}
	return err
}

func (c *ledgerClient) writeTransfer(ctx context.Context, tx pgx.Tx, transfer int64, sourceRegion string) error {
	source, target, amount := c.random.IntN(AccountCount), c.random.IntN(AccountCount), 1+c.random.IntN(3)
	tag, err := tx.Exec(ctx,
		"UPDATE accounts SET balance = balance - $3 WHERE region = $1 AND id = $2 AND balance >= $3",
		sourceRegion, source, amount)
	if err != nil {
		return err
	} else if tag.RowsAffected() == 0 {
		return errInsufficientBalance
	}
	var batch pgx.Batch
	batch.Queue("UPDATE accounts SET balance = balance + $3 WHERE region = $1 AND id = $2", c.region, target, amount)
	batch.Queue("INSERT INTO entries VALUES ($1, $2, $5, -$6::int), ($3, $4, $5, $6)", sourceRegion, source, c.region,
		target, transfer, amount)
	batch.Queue(fmt.Sprintf("DELETE FROM markers WHERE region = $1 AND id = ANY($2) AND client = %d", c.node),
		c.region, accountIDs[:])
	batch.Queue("INSERT INTO markers VALUES ($1, $2, $3)", c.region, target, int(c.node))
	return tx.SendBatch(ctx, &batch).Close()
}

// accountIDs lets a client find its marker by point lookups, which conflict with no other client.
var accountIDs = func() (ids [AccountCount]int) {
	for id := range ids {
		ids[id] = id
	}
	return ids
}()
