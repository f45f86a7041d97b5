package txn

import (
	"context"

	"regionsql/internal/kv/protocol"
)

// DelayRangeMoves implements kv.Txn. It pins a timestamp whose age already makes the transaction a long reader.
func (t *transaction) DelayRangeMoves(ctx context.Context) error {
	if err := t.prepareToRead(ctx, true); err != nil || t.pins[moveDelayPin].Load() != 0 {
		return err
	}
	host := t.gateway.host
	pinned := host.Clock.Now().Add(-protocol.FlushDelay - host.Clock.MaxOffset())
	t.pins[moveDelayPin].Store(int64(pinned))
	if err := host.WaitForHandOvers(ctx, pinned); err != nil {
		return err
	}
	return t.RefreshSnapshot(ctx)
}

// PinSnapshot implements kv.Txn.
func (t *transaction) PinSnapshot(ctx context.Context) error {
	if err := t.FixSnapshot(ctx); err != nil {
		return err
	}
	host := t.gateway.host
	// No replica flushes past the snapshot before this time has passed.
	timeout := t.snapshot.Add(protocol.FlushDelay).Sub(host.Clock.Latest())
	isLogged, err := host.WaitForPin(ctx, t.snapshot, timeout)
	if err == nil && !isLogged {
		return t.fail(newSerializationError("a snapshot that was not pinned in time"))
	}
	return err
}
