package txn_test

import (
	"errors"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Test rows have one integer column, and absent stands for a missing row.
const (
	valueColumn kvrow.ColumnID = 1
	otherColumn kvrow.ColumnID = 2
	absent                     = -1
)

func newKey(partition kvkey.Partition, name string) []byte {
	return append(kvkey.AppendIndexPrefix(nil, partition, kvkey.FirstUserKeyspace, 1), name...)
}

func newRow(value int64) kvrow.Row { return kvrow.NewRow(nil).AppendInt(valueColumn, value) }

func getValue(row kvrow.Row) int64 {
	if value, ok := row.GetInt(valueColumn); ok {
		return value
	}
	return absent
}

// client runs each operation as one statement of a transaction. Methods that return no error fail
// the test on one.
type client struct {
	cluster *testCluster
	session kv.Session
	kv.Txn
	options kv.StatementOptions
}

func (c *testCluster) begin(node clusterid.NodeID) *client {
	return (&client{cluster: c, session: c.nodes[node].gateway.NewSession()}).beginNext()
}

func (c *client) beginNext() *client {
	c.Txn = c.session.Begin(kv.TxnOptions{})
	return c
}

func (c *client) requireLocks() { c.options.Locks = kv.VerifiedLocks }

func (c *client) runStatement(statement func() error) error {
	for {
		c.BeginStatement(c.options)
		err := statement()
		if c.AcknowledgeDiscard(); !errors.Is(err, kv.ErrRestartStatement) {
			return err
		}
	}
}

func (c *client) tryGet(key []byte, options kv.ReadOptions) (int64, error) {
	rows := make([]kvrow.Row, 1)
	err := c.runStatement(func() error { return c.Get(c.cluster.Context(), [][]byte{key}, options, rows) })
	return getValue(rows[0]), err
}

func (c *client) get(key []byte) int64 {
	c.cluster.Helper()
	value, err := c.tryGet(key, kv.ReadOptions{Columns: valueColumn.Set()})
	c.cluster.expectCode(err, "")
	return value
}

func (c *client) tryPut(key []byte, value int64) error {
	if _, err := c.tryGet(key, kv.ReadOptions{Lock: kv.LockWait}); err != nil {
		return err
	}
	if value == absent {
		return c.Delete(key)
	}
	return c.Put(key, newRow(value), kvrow.AllColumns)
}

func (c *client) put(key []byte, value int64) *client {
	c.cluster.Helper()
	c.cluster.expectCode(c.tryPut(key, value), "")
	return c
}

// reserve subtracts quantity if that much is left.
func (c *client) reserve(key []byte, quantity int64) kv.EscrowResult {
	c.cluster.Helper()
	result, err := c.tryReserve(key, quantity)
	c.cluster.expectCode(err, "")
	return result
}

func (c *client) tryReserve(key []byte, quantity int64) (result kv.EscrowResult, err error) {
	guard := kv.Condition{Terms: []kv.Term{{Column: valueColumn, Coefficient: 1}}, Minimum: quantity}
	err = c.runStatement(func() (err error) {
		result, err = c.Add(c.cluster.Context(), &kv.Escrow{Key: key, Delta: newRow(-quantity), Guards: []kv.Condition{guard}})
		return err
	})
	return result, err
}

func (c *client) scan(template kv.Scan) (values []int64) {
	c.cluster.Helper()
	c.cluster.expectCode(c.runStatement(func() error {
		values = nil
		for scans := []kv.Scan{template}; !scans[0].Done; {
			if err := c.Scan(c.cluster.Context(), scans, kv.ReadOptions{Columns: valueColumn.Set()}); err != nil {
				return err
			}
			for _, pair := range scans[0].Pairs {
				values = append(values, getValue(pair.Row))
			}
		}
		return nil
	}), "")
	return values
}

func (c *client) tryCommit() error { return c.Commit(c.cluster.Context()) }

func (c *client) commit() {
	c.cluster.Helper()
	c.cluster.expectCode(c.tryCommit(), "")
}

// read runs a transaction of one default read.
func (c *testCluster) read(node clusterid.NodeID, key []byte) int64 {
	c.Helper()
	reader := c.begin(node)
	defer reader.Rollback()
	return reader.get(key)
}

func (c *testCluster) expectCode(err error, expected string) {
	c.Helper()
	if pgerror.GetCode(err) != expected {
		c.Errorf("got error %v, expected SQLSTATE %q", err, expected)
	}
}

func expectEqual[T comparable](c *testCluster, description string, actual, expected T) {
	c.Helper()
	if actual != expected {
		c.Errorf("%s: got %v, expected %v", description, actual, expected)
	}
}

// startOperation runs operation concurrently, and returns a channel with its result.
func startOperation[T any](operation func() T) chan T {
	result := make(chan T, 1)
	go func() { result <- operation() }()
	return result
}

// measureDuration returns the virtual time that operation takes.
func measureDuration(operation func()) time.Duration {
	startedAt := time.Now()
	operation()
	return time.Since(startedAt)
}
