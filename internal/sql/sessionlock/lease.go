package sessionlock

import (
	"context"
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
)

var errLeaseLost = pgerror.New(pgerror.RegionUnavailable,
	"terminating connection because its advisory or table locks could not be renewed in the global log")

// lease is what a session knows of one of its grants.
type lease struct {
	lock Lock
	// token is random, and stored with the grant. It keeps a late revocation from removing a later grant.
	token int64
	// validUntil is when the session must stop relying on the grant, unless it is renewed.
	validUntil time.Time
}

func (l lease) isExpired() bool { return time.Now().After(l.validUntil) }

func (h *Holder) listLeases() []lease {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.leases))
}

func (h *Holder) getLease(lock Lock) lease {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.leases[lock]
}

// checkLease ends the session if its grants may have expired, as after a pause of the process.
func (h *Holder) checkLease() error {
	if slices.ContainsFunc(h.listLeases(), lease.isExpired) {
		h.session.Terminate(errLeaseLost)
		h.cancelLeaseCtx(errLeaseLost)
		return errLeaseLost
	}
	return nil
}

// GetLeaseContext returns a context that ends when the session has lost a lease, or nil if it has none. The client
// must learn of that before another session gets the lock, so no wait may outlast it. Any goroutine may call it.
func (h *Holder) GetLeaseContext() context.Context {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.leases) == 0 {
		return nil
	}
	return h.leaseCtx
}

// getFirstExpiry returns the end of the lease that ends first. The session must have one.
func (h *Holder) getFirstExpiry() time.Time {
	return slices.MinFunc(h.listLeases(), func(a, b lease) int { return a.validUntil.Compare(b.validUntil) }).validUntil
}

// getExpiryCheckDelay returns the time until the first lease has expired. Its limit covers leases that are added meanwhile.
func (h *Holder) getExpiryCheckDelay() time.Duration {
	delay := renewalInterval
	for _, held := range h.listLeases() {
		delay = min(delay, time.Until(held.validUntil)+time.Nanosecond)
	}
	return delay
}

func (h *Holder) startRenewal() {
	ctx, cancel := context.WithCancel(h.manager.ctx)
	h.stopRenewal = cancel
	h.manager.startTask(func() {
		// A renewal can block past the end of a lease, so this is a task of its own.
		for delay := renewalInterval; ctxtime.Sleep(ctx, delay) == nil && h.checkLease() == nil; {
			delay = h.getExpiryCheckDelay()
		}
	})
	h.manager.startTask(func() {
		for delay := renewalInterval; ctxtime.Sleep(ctx, delay) == nil && h.checkLease() == nil; {
			delay = renewalInterval
			if h.renewLeases(ctx) != nil {
				delay = retryInterval
			}
		}
	})
}

func (h *Holder) renewLeases(ctx context.Context) error {
	validUntil := time.Now().Add(leaseValidity)
	renewed, err := h.store.renewGrants(ctx, h.listLeases())
	if err != nil {
		return err
	} else if err := h.checkLease(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range renewed {
		if h.leases[held.lock] == held {
			held.validUntil = validUntil
			h.leases[held.lock] = held
		}
	}
	return nil
}
