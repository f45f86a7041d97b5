package history

import (
	"context"
	"math/rand/v2"
	"time"

	"regionsql/internal/tools/workload/client"
)

const (
	// transactionTimeout exceeds the server's unavailable_timeout, so that refusals are observed.
	transactionTimeout = 12 * time.Second
	// probeTimeout is short, so that the probe leaves a paused gateway for another.
	probeTimeout  = time.Second
	probeInterval = 100 * time.Millisecond
	probesPerRow  = 50
	// refusalBackoff is added to the think time after a refusal or a lost connection.
	refusalBackoff = 50 * time.Millisecond

	// A client at least minDistantRoundTrip from its region extends each timeout by the round trips of a
	// probe that must prepare its statements.
	minDistantRoundTrip = 10 * time.Millisecond
	probeRoundTripCount = 6

	maxStatementCount = 4
)

// MaxStaleness is the largest bound of the workload's bounded-stale queries.
const MaxStaleness = 5 * time.Second

var stalenessBounds = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second, MaxStaleness}

// workloadClient generates the transactions of one connection.
type workloadClient struct {
	*Workload
	region     string
	session    *client.Session
	random     *rand.Rand
	probeCount int
	// previous is the client's latest transaction.
	previous *Transaction
	// followers are connections to other nodes: one in the same region, one in a drawn region.
	followers []*workloadClient
}

// newClient returns a client of the region's node number nodeIndex.
func (w *Workload) newClient(region string, nodeIndex int, seed uint64) *workloadClient {
	random := rand.New(rand.NewPCG(seed, 0))
	connect := func(region string, nodeIndex int) *workloadClient {
		return &workloadClient{Workload: w, region: region, session: w.target.NewSession(region, nodeIndex), random: random}
	}
	c := connect(region, nodeIndex)
	c.followers = []*workloadClient{connect(region, nodeIndex+1), connect(w.target.Regions[random.IntN(len(w.target.Regions))], nodeIndex+2)}
	return c
}

func (c *workloadClient) close() {
	c.session.Close()
	for _, follower := range c.followers {
		follower.close()
	}
}

// runFollowUp reads a row of the transaction that has just committed, or
// writes, through another node. Clock skew can only reorder transactions that
// are closer together than the skew, which independent clients rarely are.
func (c *workloadClient) runFollowUp(ctx context.Context) error {
	key, follower := c.previous.Operations[c.random.IntN(len(c.previous.Operations))].Key, c.followers[c.random.IntN(len(c.followers))]
	return follower.runTransaction(ctx, Implicit, transactionTimeout, func(t *openTransaction) error {
		if c.random.IntN(4) == 0 {
			return follower.write(t, true)
		}
		return t.readRow(key, "")
	})
}

// runRandomTransaction runs one transaction and returns the pause before the next.
func (c *workloadClient) runRandomTransaction(ctx context.Context) time.Duration {
	// Global commits are hundreds of times slower, so most writers stay local.
	isLocal := c.random.IntN(10) < 8
	var err error
	switch choice := c.random.IntN(100); {
	case choice < 35:
		err = c.runTransaction(ctx, Explicit, transactionTimeout, func(t *openTransaction) error {
			return t.runExplicit("BEGIN", func() error { return c.readAndWrite(t, isLocal) })
		})
	case choice < 50:
		err = c.runTransaction(ctx, Implicit, transactionTimeout, func(t *openTransaction) error { return c.write(t, isLocal) })
	case choice < 75:
		err = c.runTransaction(ctx, Implicit, transactionTimeout, func(t *openTransaction) error { return c.read(t, false) })
	case choice < 87 || c.target.IsPostgreSQL:
		err = c.runTransaction(ctx, ReadOnly, transactionTimeout, func(t *openTransaction) error {
			return t.runExplicit("BEGIN READ ONLY", func() error { return c.readSeveral(t) })
		})
	default:
		err = c.runTransaction(ctx, BoundedStale, transactionTimeout, c.readStale)
	}
	if err == nil && c.random.IntN(2) == 0 {
		err = c.runFollowUp(ctx)
	}
	pause := time.Duration(c.random.Int64N(int64(2 * c.config.ThinkTime)))
	if class := client.ClassifyError(err); class == client.Refused || class == client.Unknown {
		pause += refusalBackoff
	}
	return pause
}

// runProbe runs one availability probe and returns the pause before the next.
func (c *workloadClient) runProbe(ctx context.Context) time.Duration {
	id := c.firstID + probeIDOffset + c.probeCount/probesPerRow
	c.probeCount++
	_ = c.runTransaction(ctx, Probe, probeTimeout, func(t *openTransaction) error { // The history has the error.
		return t.runExplicit("BEGIN", func() error {
			if err := t.readRow(Key{Table: GlobalLists, ID: id}, ""); err != nil {
				return err
			}
			return t.appendElement(Key{RegionalLists, c.region, id}, c.probeCount)
		})
	})
	return probeInterval
}

func (c *workloadClient) runTransaction(ctx context.Context, kind Kind, timeout time.Duration, body func(*openTransaction) error) error {
	t := c.beginTransaction(kind, c.region)
	err := c.session.Attempt(ctx, timeout+probeRoundTripCount*c.roundTrips[c.region], func(conn *client.Conn) error {
		t.conn = conn
		return body(t)
	})
	t.finish(err)
	c.previous = t.Transaction
	return err
}

// readAndWrite sends a few statements, of which at least one writes.
func (c *workloadClient) readAndWrite(t *openTransaction, isLocal bool) error {
	statementCount := 1 + c.random.IntN(maxStatementCount)
	writeIndex := c.random.IntN(statementCount)
	for i := range statementCount {
		var err error
		switch choice := c.random.IntN(10); {
		case i == writeIndex || choice < 3:
			err = c.write(t, isLocal)
		case choice < 4 && c.random.IntN(3) == 0:
			err = t.readRow(c.getCounter(c.drawRegion(isLocal)), " FOR UPDATE")
		case choice < 4:
			err = t.readRow(c.drawListKey(!isLocal, c.drawRegion(isLocal)), " FOR UPDATE")
		default:
			err = c.read(t, isLocal)
		}
		if err != nil {
			return err
		}
	}
	if c.random.IntN(20) == 0 {
		return errRolledBack
	}
	return nil
}

func (c *workloadClient) readSeveral(t *openTransaction) error {
	for range 2 + c.random.IntN(maxStatementCount-1) {
		if err := c.read(t, false); err != nil {
			return err
		}
	}
	return nil
}

func (c *workloadClient) readStale(t *openTransaction) error {
	t.MaxStaleness = stalenessBounds[c.random.IntN(len(stalenessBounds))]
	return c.read(t, false)
}

// write appends to a list or reserves a unit. If isLocal, the row is homed in the client's region.
func (c *workloadClient) write(t *openTransaction, isLocal bool) error {
	region := c.drawRegion(isLocal)
	if c.random.IntN(3) == 0 {
		if key, bit, ok := c.allocateReservation(region); ok {
			return t.reserve(key, bit, c.random.IntN(4) == 0)
		}
	}
	return t.appendElement(c.drawListKey(!isLocal, region), c.allocateElement())
}

// read reads by key, by key range or by secondary index. If isLocal, the rows are global or homed in the client's region.
func (c *workloadClient) read(t *openTransaction, isLocal bool) error {
	region := c.drawRegion(isLocal)
	key := c.drawListKey(true, region)
	bucket := key.ID / bucketSize
	switch choice := c.random.IntN(10); {
	case choice < 2:
		return t.readRow(c.getCounter(region), "")
	case choice < 6:
		return t.readRow(key, "")
	case choice < 8:
		return t.readRows(key.Table, listBucketKeys(key.Table, bucket, key.Region),
			"region = $1 AND id >= $2 AND id < $3", key.Region, bucket*bucketSize, (bucket+1)*bucketSize)
	case choice < 9 || isLocal || key.Table.isGlobal():
		return t.readRows(key.Table, listBucketKeys(key.Table, bucket, key.Region), "region = $1 AND bucket = $2 AND element_count > 0", key.Region, bucket)
	}
	return t.readRows(key.Table, listBucketKeys(key.Table, bucket, c.target.Regions...), "bucket = $1", bucket)
}

func (c *workloadClient) drawRegion(isLocal bool) string {
	if isLocal || c.random.IntN(3) == 0 {
		return c.region
	}
	return c.target.Regions[c.random.IntN(len(c.target.Regions))]
}

func (c *workloadClient) drawListKey(mayBeGlobal bool, region string) Key {
	id := c.getBucket()*bucketSize + c.random.IntN(bucketSize)
	if mayBeGlobal && c.random.IntN(3) == 0 {
		return Key{Table: []Table{GlobalLists, UnleasedLists}[c.random.IntN(2)], ID: id}
	}
	return Key{[]Table{RegionalLists, HomeOnlyLists}[c.random.IntN(2)], region, id}
}

func listBucketKeys(table Table, bucket int, regions ...string) []Key {
	var keys []Key
	for _, region := range regions {
		for i := range bucketSize {
			keys = append(keys, Key{table, region, bucket*bucketSize + i})
		}
	}
	return keys
}
