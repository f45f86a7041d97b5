package placement

import (
	"context"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

const (
	assignmentTimeout      = 10 * time.Second
	assignmentPollInterval = 25 * time.Millisecond
)

// waitForAssignment returns once the group id may get writes and move steps: every clock has passed the commit that
// made it limit the frontier (X1). Whoever computes a frontier at or above a later timestamp therefore knows of the
// group. An unexported group waits for no witness (X6), only for the clocks to pass its creation.
func (c *Controller) waitForAssignment(ctx context.Context, id clusterid.GroupID) error {
	for start := time.Now(); ; {
		view := c.Registry.Get()
		assignedAt, err := c.findAssignmentTime(view.Groups[id])
		if err != nil {
			return err
		} else if assignedAt != hlc.MaxTimestamp {
			return c.Host.Clock.WaitUntil(ctx, assignedAt.Add(c.Host.Clock.MaxOffset()))
		}
		if time.Since(start) > assignmentTimeout {
			home := view.Groups[id].Partition.Home
			return pgerror.New(pgerror.RegionUnavailable,
				"the new group %d of region %s did not reach witnesses in %d other regions within %v",
				id, view.GetRegionName(home), view.GetExportPolicy(home).EnforcedLosses, assignmentTimeout)
		}
		if err := ctxtime.Sleep(ctx, assignmentPollInterval); err != nil {
			return err
		}
	}
}

// findAssignmentTime returns hlc.MaxTimestamp until this node's global replica has applied the assignment of group.
func (c *Controller) findAssignmentTime(group *topology.Group) (hlc.Timestamp, error) {
	// The registry can be ahead of the global replica, which then has no frontier.State.EmptyThrough yet.
	stored, err := c.Host.ScanLatestGlobal(kvkey.PrefixSpan(group.GetKey()))
	if err != nil || len(stored) == 0 {
		return hlc.MaxTimestamp, err
	}
	exports := c.Host.GetExports()
	return max(exports.EmptyThrough[group.ID], exports.CreatedAt[group.ID]), nil
}
