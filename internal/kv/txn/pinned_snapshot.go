package txn

import (
	"context"

	"regionsql/internal/kv/protocol"
)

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
