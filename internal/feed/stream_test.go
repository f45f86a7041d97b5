package feed_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const feedName = "test"

// replica applies a stream to a map, and checks its order and its old rows.
type replica struct {
	t        *testing.T
	cluster  *servertest.Cluster
	rows     map[string]kvrow.Row
	prefixes map[string]bool
	resolved hlc.Timestamp
	// changeCount counts the changes of user tables.
	changeCount int
}

func runWithFeed(t *testing.T, options servertest.Options, created feed.Feed, test func(*testing.T, *servertest.Cluster, *replica)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, options)
		created.Name = feedName
		start, err := cluster.GetServer(1).Feeds().Create(t.Context(), created)
		testutil.RequireNoError(t, err)
		test(t, cluster, &replica{t: t, cluster: cluster, rows: map[string]kvrow.Row{}, prefixes: map[string]bool{}, resolved: start})
	})
}

// readUntil resumes through node, and reads until ctx ends or the stream has passed end.
func (r *replica) readUntil(ctx context.Context, node clusterid.NodeID, end hlc.Timestamp) error {
	stream := r.cluster.GetServer(node).Feeds().Open(feed.Options{After: r.resolved})
	defer stream.Close()
	var pending []feed.Change
	for r.resolved < end {
		batch, err := stream.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			if change.Timestamp <= r.resolved || len(pending) > 0 && change.Compare(&pending[len(pending)-1]) <= 0 {
				return fmt.Errorf("the change of %x at %d is out of order", change.Key, change.Timestamp)
			}
			pending = append(pending, change)
		}
		for r.resolved = batch.Resolved; len(pending) > 0 && pending[0].Timestamp <= r.resolved; pending = pending[1:] {
			r.applyChange(pending[0])
		}
	}
	return nil
}

func (r *replica) applyChange(change feed.Change) {
	if keyspace := change.Key[2:kvkey.KeyspacePrefixLength]; bytes.Compare(keyspace, []byte{0, 0, 0, byte(kvkey.FirstUserKeyspace)}) < 0 {
		return
	}
	key := string(change.Key)
	// Only the entries of secondary indexes have no fields, and they need no old row.
	if previous := r.rows[key]; len(previous) > 1 && !bytes.Equal(change.Old, previous) || previous == nil && change.Old != nil {
		r.t.Errorf("the change of %x has the old row %x, expected %x", change.Key, change.Old, previous)
	}
	r.changeCount++
	r.prefixes[key[:kvkey.IndexPrefixLength]] = true
	if r.rows[key] = change.New; change.New == nil {
		delete(r.rows, key)
	}
}

func (r *replica) catchUp(node clusterid.NodeID) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	return r.readUntil(ctx, node, hlc.Timestamp(time.Now().Add(time.Second).UnixNano()))
}

// checkRows catches up through node, and compares the rows with those of the cluster.
func (r *replica) checkRows(node clusterid.NodeID) {
	r.t.Helper()
	testutil.RequireNoError(r.t, r.catchUp(node))
	expected := map[string]kvrow.Row{}
	session := r.cluster.GetStore(node).NewSession()
	testutil.RequireNoError(r.t, kv.RunTransaction(r.t.Context(), session, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		for prefix := range r.prefixes {
			for scans := []kv.Scan{{Span: kvkey.PrefixSpan([]byte(prefix))}}; !scans[0].Done; {
				if err := txn.Scan(r.t.Context(), scans, kv.ReadOptions{Columns: kvrow.AllColumns}); err != nil {
					return err
				}
				for _, pair := range scans[0].Pairs {
					expected[string(pair.Key)] = pair.Row
				}
			}
		}
		return nil
	}))
	if len(expected) == 0 || !maps.EqualFunc(r.rows, expected, func(a, b kvrow.Row) bool { return bytes.Equal(a, b) }) {
		r.t.Errorf("the stream gives %d rows, which differ from the cluster's %d", len(r.rows), len(expected))
	}
}

const shopSchema = `
	CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (locality = 'global');
	CREATE TABLE stock (region text, id int, units int, note text, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE TABLE orders (id bigint PRIMARY KEY, item int);
	CREATE INDEX ON orders (item);
	INSERT INTO prices SELECT i, i FROM generate_series(0, 19) i;
	INSERT INTO stock SELECT r, i, 100000 FROM unnest(ARRAY['us-east', 'us-west']) r, generate_series(0, 19) i`

func drawTransaction(random *rand.Rand) string {
	item, region := random.IntN(20), []string{"us-east", "us-east", "us-east", "us-west"}[random.IntN(4)]
	switch random.IntN(20) {
	case 0:
		return fmt.Sprintf("UPDATE prices SET price = price + 1 WHERE id = %d", item)
	case 1:
		return fmt.Sprintf("DELETE FROM orders WHERE item = %d", item)
	case 2:
		return fmt.Sprintf("UPDATE stock SET note = '%d' WHERE region = '%s' AND id = %d", random.Int(), region, item)
	}
	return fmt.Sprintf(`UPDATE stock SET units = units - 1 WHERE region = '%s' AND id = %d AND units >= 1;
		INSERT INTO orders VALUES (%d, %d)`, region, item, random.Int64N(1<<40), item)
}

// startWriters ignores errors, since the stream is compared with whatever has committed.
func startWriters(t *testing.T, cluster *servertest.Cluster, nodes ...clusterid.NodeID) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index, node := range nodes {
		connection, random := cluster.Connect(node), rand.New(rand.NewPCG(uint64(index), 0))
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = connection.Exec(t.Context(), drawTransaction(random))
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// The reader resumes through other nodes, and so at other replicas, some of which have just restarted and lag.
func TestS33StreamHasEveryCommitAcrossMovesAndFailures(t *testing.T) {
	options := servertest.Options{Regions: []string{"us-east", "us-west"}, ClockSkew: 20 * time.Millisecond}
	runWithFeed(t, options, feed.Feed{IncludesIndexes: true}, func(t *testing.T, cluster *servertest.Cluster, reader *replica) {
		operator := cluster.Connect(1)
		servertest.Execute(t, operator, shopSchema)
		stopWriters := startWriters(t, cluster, 1, 1, 4)
		for round, fault := range []func(){
			func() { servertest.Execute(t, operator, "SELECT regionsql.split_range('stock', 'us-east', 10)") },
			func() { servertest.Execute(t, operator, "SELECT regionsql.move_range('stock', 'us-east', 10)") },
			func() { cluster.Restart(2, 5) },
			func() { servertest.Execute(t, operator, "SELECT regionsql.move_range('orders', 0)") },
			func() { cluster.Wipe(3); cluster.Restart(3, 6) },
			func() { cluster.Isolate(4); time.Sleep(2 * time.Second); cluster.Network.Heal() },
		} {
			fault()
			time.Sleep(2 * time.Second)
			cluster.WaitUntilReady(cluster.ListNodes()...)
			if round != 3 {
				testutil.RequireNoError(t, reader.catchUp(clusterid.NodeID(round+1)))
				testutil.RequireNoError(t, cluster.GetServer(1).Feeds().Confirm(t.Context(), feedName, reader.resolved))
			}
		}
		stopWriters()
		time.Sleep(5 * time.Second)
		for _, node := range cluster.ListNodes() { // The restart must not replay the unread changes from the Raft log.
			testutil.RequireNoError(t, cluster.GetServer(node).Feeds().Host.Engine.Flush())
		}
		cluster.Restart(cluster.ListNodes()...)
		cluster.WaitUntilReady(cluster.ListNodes()...)
		reader.checkRows(5)
		if reader.changeCount < 1000 {
			t.Errorf("the stream has only %d changes", reader.changeCount)
		}
	})
}

var oneRegion = servertest.Options{Regions: []string{"us-east"}}

func TestS33StreamHasTheRowsOfBulkCommitsButNotThoseOfMoves(t *testing.T) {
	runWithFeed(t, oneRegion, feed.Feed{}, func(t *testing.T, cluster *servertest.Cluster, reader *replica) {
		const rowCount = 6000
		connection := cluster.Connect(1)
		for _, statement := range []string{
			"CREATE TABLE t (id int PRIMARY KEY, n int, padding text)",
			fmt.Sprintf("INSERT INTO t SELECT i, i, repeat('x', 800) FROM generate_series(1, %d) i", rowCount),
			"UPDATE t SET n = n + 1 WHERE id = 7",
			"UPDATE t SET padding = repeat('y', 800)",
			"UPDATE t SET n = n + 1 WHERE id = 7",
			"SELECT regionsql.move_range('t', 1)",
		} {
			servertest.Execute(t, connection, statement)
		}
		time.Sleep(10 * time.Second)
		reader.checkRows(2)
		if expected := 2*rowCount + 2; reader.changeCount != expected {
			t.Errorf("the stream has %d changes, expected %d", reader.changeCount, expected)
		}
	})
}

// The global log still reaches us-west, and so its own change logs advance, but nothing leaves that region.
func TestS34StreamWaitsForTheExportOfACommit(t *testing.T) {
	runWithFeed(t, servertest.Options{}, feed.Feed{}, func(t *testing.T, cluster *servertest.Cluster, reader *replica) {
		connection := cluster.Connect(4)
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY) WITH (home_region = 'us-west')")
		servertest.Execute(t, connection, "INSERT INTO t VALUES (1)")
		time.Sleep(2 * time.Second)
		testutil.RequireNoError(t, reader.catchUp(4))
		for _, inside := range cluster.ListNodes("us-west") {
			for _, outside := range cluster.ListNodes("us-east", "eu-west") {
				cluster.Network.SetBlocked(servertest.GetHost(inside), servertest.GetHost(outside), true)
			}
		}
		servertest.Execute(t, connection, "INSERT INTO t VALUES (2)")
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := reader.readUntil(ctx, 4, hlc.MaxTimestamp); !errors.Is(err, context.DeadlineExceeded) || len(reader.rows) != 1 {
			t.Errorf("the stream has %d rows and the error %v, expected only the exported row", len(reader.rows), err)
		}
		cluster.Network.Heal()
		cluster.WaitUntilReady(4)
		reader.checkRows(4)
	})
}

func TestFeedPastItsQuotaIsInvalidated(t *testing.T) {
	runWithFeed(t, oneRegion, feed.Feed{QuotaBytes: 100 << 10}, func(t *testing.T, cluster *servertest.Cluster, reader *replica) {
		connection, service := cluster.Connect(1), cluster.GetServer(2).Feeds()
		servertest.Execute(t, connection, "CREATE TABLE t (padding text)")
		insertRows := func() {
			servertest.Execute(t, connection, "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 60)")
			time.Sleep(4 * time.Second)
		}
		insertRows()
		if usage := service.CollectUsages(t.Context())[feedName]; !usage.NeedsAlert() || usage.InvalidReason != "" {
			t.Errorf("the usage is %+v, expected an alert for a valid feed", usage)
		}
		insertRows()
		invalid, err := service.Find(t.Context(), feedName)
		if err != nil || !strings.Contains(invalid.InvalidReason, "quota of 100 KiB") {
			t.Errorf("the feed is %+v with the error %v, expected an invalid one", invalid, err)
		}
		if _, isGap := errors.AsType[*feed.GapError](reader.catchUp(3)); !isGap {
			t.Error("the stream of an invalid feed reports no gap")
		}
		if byteCount, _ := service.Host.CountRetainedBytes(0, 0); byteCount != 0 {
			t.Errorf("a node retains %d bytes for an invalid feed", byteCount)
		}
	})
}

func TestS33GroupRetiresOnlyAfterItsChangesAreConfirmed(t *testing.T) {
	runWithFeed(t, oneRegion, feed.Feed{}, func(t *testing.T, cluster *servertest.Cluster, reader *replica) {
		connection, registry := cluster.Connect(1), cluster.GetServer(1).Placement().Registry
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
		source := servertest.QueryValue[clusterid.GroupID](t, connection, "SELECT regionsql.move_range('t', 1)")
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "UPDATE t SET n = 2")
		servertest.Execute(t, connection, "SELECT regionsql.move_range('t', 1)")
		time.Sleep(time.Minute)
		reader.checkRows(2)
		testutil.RequireNoError(t, cluster.GetServer(1).Feeds().Confirm(t.Context(), feedName, reader.resolved))
		servertest.WaitUntil(t, time.Minute, func() error {
			if len(registry.Get().Groups[source].Voters) > 0 {
				return fmt.Errorf("the empty group %d has not retired", source)
			}
			return nil
		})
		servertest.Execute(t, connection, "UPDATE t SET n = 3")
		reader.checkRows(3)
	})
}
