package txn_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var (
	skippedKey = newKey(partitionA, "skipped")
	laterKey   = newKey(partitionB, "later")
)

func (c *testCluster) beginQuery(node clusterid.NodeID) *client {
	session := c.nodes[node].gateway.NewSession()
	return &client{cluster: c, session: session, Txn: session.Begin(kv.TxnOptions{ReadOnly: true, IsSingleQuery: true})}
}

// query reads keys in turn in one statement. In its first try it calls afterFirstRead, which may be nil.
func (c *client) query(afterFirstRead func() error, keys ...[]byte) string {
	c.cluster.Helper()
	values, rows := make([]int64, len(keys)), make([]kvrow.Row, 1)
	c.cluster.expectCode(c.runStatement(func() (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = c.Get(c.cluster.Context(), keys[i:i+1], kv.ReadOptions{Columns: valueColumn.Set()}, rows)
			values[i] = getValue(rows[0])
			if err == nil && afterFirstRead != nil {
				err = afterFirstRead()
				afterFirstRead = nil
			}
		}
		return err
	}), "")
	return fmt.Sprint(values)
}

// commitSlowly starts the commit of writer, whose prepare in group A takes logDelay to be logged.
func (c *testCluster) commitSlowly(writer *client, logDelay time.Duration) {
	c.logs[groupA].setHoldsCommits(true)
	committed := startOperation(writer.tryCommit)
	time.AfterFunc(logDelay, func() { c.logs[groupA].setHoldsCommits(false) })
	c.Cleanup(func() { c.expectCode(<-committed, "") })
	time.Sleep(time.Millisecond)
}

func TestS18OnlyASingleQuerySkipsAnUnloggedPrepare(t *testing.T) {
	for _, otherKey := range [][]byte{newKey(partitionA, "same group"), newKey(partitionB, "other group")} {
		runCluster(t, nil, func(c *testCluster) {
			c.commitSlowly(c.begin(1).put(skippedKey, 1).put(otherKey, 1), 20*time.Millisecond)
			wait := measureDuration(func() {
				expectEqual(c, "single query", c.beginQuery(2).query(nil, skippedKey, laterKey), "[-1 -1]")
			})
			expectEqual(c, "wait", wait, 0)
			expectEqual(c, "read of a longer transaction", c.read(2, skippedKey), 1)
		})
	}
}

// The notice of the commit reaches the leader of A after the client has its acknowledgement.
func TestS18QueryWaitsForALoggedPrepare(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.setRoundTrip(1, 3, 10*time.Millisecond)
		c.begin(3).put(skippedKey, 1).put(laterKey, 1).commit()
		c.logs[groupA].publishedClosed.Store(0) // An entry need not have a closed timestamp.
		expectEqual(c, "value", c.beginQuery(1).query(nil, skippedKey), "[1]")
	})
}

func TestS18QueryWaitsForAWriteThatAReadReplicaAppliedFirst(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(1).put(skippedKey, 1)
		remoteValue := startOperation(func() int64 { return c.read(4, skippedKey) })
		time.Sleep(maxOffset - time.Millisecond)
		c.logs[groupA].setStalled(true, 1)
		c.commitSlowly(writer, 0)
		time.AfterFunc(time.Second, func() { c.logs[groupA].setStalled(false, 1) })
		expectEqual(c, "value at the read replica", <-remoteValue, 1)
		expectEqual(c, "later value at the leader", c.beginQuery(1).query(nil, skippedKey), "[1]")
	})
}

// The writer read the old price, so a snapshot that includes the acknowledged new price includes the writer.
func TestS18QueryWaitsForAPrepareThatAnAcknowledgedCommitMayFollow(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price, writer := newKey(kvkey.LeasedGlobal, "price"), c.begin(1)
		writer.get(price)
		c.commitSlowly(writer.put(skippedKey, 1), time.Second)
		c.begin(3).put(price, 2).commit()
		expectEqual(c, "value", c.beginQuery(2).query(nil, skippedKey), "[1]")
	})
}

// A later assignment in group B may be acknowledged by time alone.
func TestS18QueryWaitsForATransactionWithAssignments(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		loader := c.begin(1).put(laterKey, 1)
		c.expectCode(loader.Put(laterKey, newRow(1).AppendInt(otherColumn, 0), kvrow.AllColumns), "")
		loader.commit()
		writer := c.begin(1).put(skippedKey, 1)
		assignment := kvrow.NewRow(nil).AppendAssignment(valueColumn, newRow(2)).AppendInt(otherColumn, 1)
		result, err := writer.Add(c.Context(), &kv.Escrow{Key: laterKey, Delta: assignment})
		c.expectCode(err, "")
		expectEqual(c, "result", result, kv.EscrowApplied)
		c.commitSlowly(writer, 20*time.Millisecond)
		expectEqual(c, "value", c.beginQuery(2).query(nil, skippedKey), "[1]")
	})
}

func TestS18QuerySeesNoChangeAboveASkippedPrepare(t *testing.T) {
	for _, keys := range [][][]byte{{skippedKey, laterKey}, {laterKey, skippedKey}} {
		runCluster(t, nil, func(c *testCluster) {
			c.commitSlowly(c.begin(1).put(skippedKey, 1), 20*time.Millisecond)
			c.begin(2).put(laterKey, 1).commit()
			expectEqual(c, "values", c.beginQuery(2).query(nil, keys...), "[1 1]")
		})
	}
}

// After the longer pause the commit has been flushed, and the query reads from pins.
func TestS18QueryNeverSeesHalfOfASkippedCommit(t *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Second} {
		runCluster(t, nil, func(c *testCluster) {
			c.commitSlowly(c.begin(1).put(skippedKey, 1).put(laterKey, 1), 20*time.Millisecond)
			sleep := func() error {
				time.Sleep(pause)
				return nil
			}
			expectEqual(c, "values", c.beginQuery(2).query(sleep, skippedKey, laterKey), "[1 1]")
		})
	}
}

func TestS18ReportedTimestampLiesBelowASkippedPrepare(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.commitSlowly(c.begin(1).put(skippedKey, 1), 20*time.Millisecond)
		preparedBy := c.nodes[1].clock.Now()
		skipping, exact := c.beginQuery(1), c.beginQuery(1)
		expectEqual(c, "value", skipping.query(nil, skippedKey), "[-1]")
		expectEqual(c, "timestamp is below the prepare", skipping.ReadTimestamp() < preparedBy, true)

		rows := make([]kvrow.Row, 1)
		c.expectCode(exact.runStatement(func() error {
			exact.ReadTimestamp()
			return exact.Get(c.Context(), [][]byte{skippedKey}, kv.ReadOptions{Columns: kvrow.AllColumns}, rows)
		}), "")
		expectEqual(c, "value at a timestamp that was reported first", getValue(rows[0]), 1)
	})
}
