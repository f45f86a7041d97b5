package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// hangTimeout is the duration after which a transaction counts as hung.
	hangTimeout    = 40 * time.Second
	connectTimeout = 3 * time.Second
	maxThinkTime   = 300 * time.Millisecond
)

// These take the place of a SQLSTATE if the server sent none.
const (
	stateHung           = "hung"
	stateConnectionLost = "connection lost"
	stateInvalidResult  = "invalid result"
)

// workload is the state that all clients share.
type workload struct {
	startTime time.Time
	regions   []string
	rows      rowAllocator
	lastID    atomic.Int64
	// lastDrawnKey is the latest key that the sequence of tickets has returned.
	lastDrawnKey atomic.Int64

	mutex        sync.Mutex
	transactions []*transaction
}

func (w *workload) readClock() time.Duration { return time.Since(w.startTime) }

// runClients runs writers, readers and probes on every node until ctx ends.
func (w *workload) runClients(ctx context.Context, nodes []node, o options) {
	var clients sync.WaitGroup
	random := rand.New(rand.NewPCG(o.seed, 0))
	for nodeIndex, n := range nodes {
		roles := [][]shape{{newProbe(n.Region)}, {newProbe(globalHome)}}
		for regionIndex, region := range w.regions {
			// Of three consecutive nodes, one probes each other region.
			if region != n.Region && regionIndex%3 == nodeIndex%3 {
				roles = append(roles, []shape{newProbe(region)})
			}
		}
		for range o.writersPerNode {
			roles = append(roles, writeShapes, readShapes)
		}
		for range flashSaleBuyersPerNode {
			roles = append(roles, []shape{flashSaleShape})
		}
		for _, shapes := range roles {
			c := &client{workload: w, node: n, random: rand.New(rand.NewPCG(o.seed, random.Uint64()))}
			clients.Go(func() { c.runTransactions(ctx, shapes) })
		}
	}
	clients.Wait()
}

// client is one connection. It retries nothing, so each transaction is one attempt.
type client struct {
	*workload
	node               node
	random             *rand.Rand
	connection         *pgx.Conn
	unavailableTimeout time.Duration

	// These belong to the transaction in progress.
	current *transaction
	ctx     context.Context
	// isCommitWithheld is set while nothing that was sent can commit.
	isCommitWithheld bool
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (c *client) runTransactions(ctx context.Context, shapes []shape) {
	for ctx.Err() == nil {
		if err := c.connect(ctx); err != nil {
			time.Sleep(maxThinkTime) // The node may be down. It must answer at the end of the run.
			continue
		}
		for ctx.Err() == nil && !c.connection.IsClosed() {
			c.runTransaction(pickOne(c.random, shapes...))
			time.Sleep(time.Duration(c.random.Int64N(int64(maxThinkTime))))
		}
		c.connection.Close(ctx)
	}
}

func (c *client) connect(ctx context.Context) error {
	config, err := pgx.ParseConfig(c.node.URL)
	if err != nil {
		return err
	}
	c.unavailableTimeout = pickOne(c.random, 2*time.Second, 5*time.Second)
	config.RuntimeParams["unavailable_timeout"] = c.unavailableTimeout.String()
	config.ConnectTimeout = connectTimeout
	// The simple protocol inlines the parameters as literals, and sends a batch as one query string.
	config.DefaultQueryExecMode = pickOne(c.random, pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol)
	c.connection, err = pgx.ConnectConfig(ctx, config)
	return err
}

func (c *client) runTransaction(s shape) {
	ctx, cancel := context.WithTimeout(context.Background(), hangTimeout)
	defer cancel()
	t := &transaction{ID: c.lastID.Add(1), Shape: s.name, Node: c.node.ID, Region: c.node.Region, Start: c.readClock()}
	c.current, c.ctx, c.isCommitWithheld = t, ctx, false
	err := s.run(c)
	t.End, t.Outcome = c.readClock(), committed
	if err != nil {
		t.SQLState, t.Message, t.Outcome = c.getSQLState(err), err.Error(), failed
		if !c.isCommitWithheld && !provesRollback(t.SQLState) {
			t.Outcome = unknown
		}
	}
	if c.connection.PgConn().TxStatus() != 'I' {
		if _, err := c.connection.Exec(ctx, "ROLLBACK"); err != nil {
			c.connection.Close(ctx)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transactions = append(c.transactions, t)
}

func (c *client) getSQLState(err error) string {
	var serverError *pgconn.PgError
	switch {
	case errors.As(err, &serverError):
		return serverError.Code
	case c.ctx.Err() != nil:
		return stateHung
	case c.connection.IsClosed():
		return stateConnectionLost
	}
	return stateInvalidResult
}

func provesRollback(sqlState string) bool {
	switch sqlState {
	case pgerrcode.StatementCompletionUnknown, pgerrcode.AdminShutdown:
		return false
	case stateHung, stateConnectionLost, stateInvalidResult:
		return false
	}
	return true
}

// runBlock runs steps in a transaction block, with one round trip for each statement.
func (c *client) runBlock(steps ...func() error) error {
	c.isCommitWithheld = true
	if err := c.execute("BEGIN"); err != nil {
		return err
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	c.isCommitWithheld = false
	return c.execute("COMMIT")
}

func (c *client) execute(statement string, arguments ...any) error {
	_, err := c.connection.Exec(c.ctx, statement, arguments...)
	return err
}

// pickHome prefers the client's region.
func (c *client) pickHome(table string) string {
	switch {
	case table == "products":
		return globalHome
	case c.random.IntN(4) == 0:
		return pickOne(c.random, c.regions...)
	}
	return c.node.Region
}

// addWrite records a write to one of tables. It returns template for that table, and the home, id and amount.
func (c *client) addWrite(template string, tables ...string) (statement string, arguments []any) {
	table := pickOne(c.random, tables...)
	w := c.rows.allocateWrite(table, c.pickHome(table))
	c.current.Writes = append(c.current.Writes, w)
	return strings.ReplaceAll(template, "{table}", table), []any{w.Row.Home, w.Row.ID, w.Amount}
}

func (c *client) getLastWrite() *write { return &c.current.Writes[len(c.current.Writes)-1] }

// addRead records a value, which is nil for an absent row. It must include the first writeCount own writes.
func (c *client) addRead(row rowKey, value *int64, writeCount int) {
	r := read{Row: row, ReturnedAt: c.readClock()}
	if value != nil {
		r.Amounts = initialValue - *value
	}
	for _, w := range c.current.Writes[:writeCount] {
		if w.Row == row && !w.IsRolledBack {
			r.OwnAmounts += w.Amount
		}
	}
	c.current.Reads = append(c.current.Reads, r)
}

// queryValue returns nil if there is no row.
func (c *client) queryValue(query string, arguments ...any) (value *int64, err error) {
	err = c.connection.QueryRow(c.ctx, query, arguments...).Scan(&value)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return value, err
}
