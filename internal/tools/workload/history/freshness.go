package history

import (
	"context"
	"time"
)

// During a fault the random clients soon wait for a lock or an unreachable leader. These clients
// keep going, which is what exposes a stale leader or an expired read lease.
const (
	freshnessReadTimeout  = 300 * time.Millisecond
	freshnessReadInterval = 100 * time.Millisecond
	globalWriteInterval   = 500 * time.Millisecond
	// globalWriteIDOffset is where, within a run's ids, the rows of runGlobalWrite begin.
	globalWriteIDOffset = idsPerRun / 4 * 3
)

// runFreshnessRead reads the local or the global row whose write was acknowledged last. It stays
// with the node at nodeIndex whatever happens.
func (c *workloadClient) runFreshnessRead(ctx context.Context, nodeIndex int) time.Duration {
	c.mutex.Lock()
	key, exists := c.lastWrites[[]string{c.region, ""}[c.random.IntN(2)]]
	c.mutex.Unlock()
	if exists && c.runTransaction(ctx, Implicit, freshnessReadTimeout, func(t *openTransaction) error { return t.readRow(key, "") }) != nil {
		c.session.Close()
		c.session = c.target.NewSession(c.region, nodeIndex)
	}
	return freshnessReadInterval
}

// runGlobalWrite inserts a global row that no other client locks.
func (c *workloadClient) runGlobalWrite(ctx context.Context) time.Duration {
	element := c.allocateElement()
	_ = c.runTransaction(ctx, Implicit, transactionTimeout, func(t *openTransaction) error { // The history has the error.
		return t.appendElement(Key{Table: GlobalLists, ID: c.firstID + globalWriteIDOffset + element}, element)
	})
	return globalWriteInterval
}

func (w *Workload) recordLastWritesLocked(t *Transaction) {
	for _, operation := range t.Operations {
		if t.Outcome == Committed && operation.Action == Write {
			w.lastWrites[operation.Key.Region] = operation.Key
		}
	}
}
