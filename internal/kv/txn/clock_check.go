package txn

import (
	"context"
	"errors"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/transport"
)

// ConfirmSnapshot implements kv.Txn.
func (t *transaction) ConfirmSnapshot(ctx context.Context) error {
	if t.pollClockCheck() {
		return nil
	}
	switch err := t.calls.WaitForClockCheck(ctx, t.snapshot.clockCheck); {
	case errors.Is(err, transport.ErrClockCheckVoid):
		return t.fail(newSerializationError("a snapshot of a clock that has since been distrusted"))
	case errors.Is(err, transport.ErrClockCheckTimeout):
		return pgerror.New(pgerror.RegionUnavailable, "%v", err)
	case err != nil:
		return err
	}
	t.snapshot.clockCheck = 0
	return nil
}

// pollClockCheck reports whether the check has passed, and then keeps a later clock fault from voiding it.
func (t *transaction) pollClockCheck() bool {
	if t.gateway.host.Transport.IsClockConfirmed(t.snapshot.clockCheck) {
		t.snapshot.clockCheck = 0
	}
	return t.snapshot.clockCheck == 0
}
