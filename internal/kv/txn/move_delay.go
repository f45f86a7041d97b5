package txn

import (
	"context"

	"regionsql/internal/kv/protocol"
)

// delayRangeMoves makes range moves wait for the transaction, and moves the snapshot past those that it is too late
// to delay. It pins a timestamp whose age already makes the transaction a long reader.
func (t *transaction) delayRangeMoves(ctx context.Context) error {
	if err := t.prepareToRead(ctx, true); err != nil || t.pins[moveDelayPin].Load() != 0 {
		return err
	}
	host := t.gateway.host
	pinned := host.Clock.Now().Add(-protocol.FlushDelay - host.Clock.MaxOffset())
	t.pins[moveDelayPin].Store(int64(pinned))
	if err := host.WaitForHandOvers(ctx, pinned); err != nil {
		return err
	}
	return t.refreshSnapshot(ctx)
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
