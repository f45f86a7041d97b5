package ddl

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// A statement becomes a job if its table has rows. It probes for one under the catalog lock. If a region does not
// answer, it releases the lock for the rest of its wait, since the recovery of that region needs the lock.

// lockedProbeTimeout is the part of unavailable_timeout for which a statement's first probe holds the catalog lock.
const lockedProbeTimeout = time.Second

var errProbeTimeout = errors.New("a region did not answer within lockedProbeTimeout")

// needsUnlockedWait reports whether Command.Run repeats a statement that has failed with err.
func needsUnlockedWait(err error) bool {
	return errors.Is(err, errChangeInProgress) || errors.Is(err, errProbeTimeout)
}

// probeRows reports whether source has rows. After errProbeTimeout, call waitForRegions without the catalog lock.
func (c *Command) probeRows(ctx context.Context, source *schema.Table) (bool, error) {
	if timeout := c.context.Timeouts.UnavailableTimeout; timeout <= 2*lockedProbeTimeout || c.unavailableTable != nil {
		return c.manager.hasRows(kv.WithUnavailableTimeout(ctx, timeout), source)
	}
	hasRows, err := c.manager.hasRows(kv.WithUnavailableTimeout(ctx, lockedProbeTimeout), source)
	if pgerror.GetCode(err) == pgerror.RegionUnavailable {
		c.unavailableTable, err = source, errProbeTimeout
	}
	return hasRows, err
}

// waitForRegions continues a probe that has timed out, if any, for the rest of unavailable_timeout.
func (c *Command) waitForRegions(ctx context.Context) (err error) {
	if c.unavailableTable != nil {
		timeout := c.context.Timeouts.UnavailableTimeout - lockedProbeTimeout
		_, err = c.manager.hasRows(kv.WithUnavailableTimeout(ctx, timeout), c.unavailableTable)
	}
	return err
}
