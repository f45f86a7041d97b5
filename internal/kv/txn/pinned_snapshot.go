package txn

import (
	"context"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// adoptSnapshot implements kv.TxnOptions.Snapshot. Without recorded reads, nothing can move the snapshot.
func (t *transaction) adoptSnapshot(timestamp hlc.Timestamp) {
	t.register(t.gateway.host.Clock.Now())
	t.setSnapshot(timestamp)
	t.snapshot.markFresh(timestamp, false)
	t.snapshot.markFixed()
	t.reads.omitsSpans = true
	// A reassignment is seen after its release, by a clock that may be behind.
	earliest := timestamp.Add(-2 * t.gateway.host.Clock.MaxOffset())
	t.routing.formerOwners.reassignmentCount = t.gateway.host.GetTopology().CountReassignmentsBefore(earliest.Time())
}

// pinSnapshot fixes the snapshot, and waits until the global log has its pin.
func (t *transaction) pinSnapshot(ctx context.Context) error {
	if err := t.fixSnapshot(ctx); err != nil {
		return err
	}
	host := t.gateway.host
	// No replica flushes past the snapshot before this time has passed.
	timeout := t.snapshot.timestamp.Add(protocol.FlushDelay).Sub(host.Clock.Latest())
	isLogged, err := host.WaitForPin(ctx, t.snapshot.timestamp, timeout)
	if err == nil && !isLogged {
		return t.fail(newSerializationError("a snapshot that was not pinned in time"))
	}
	return err
}
