package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

// RequireExport implements kv.Txn.
func (t *transaction) RequireExport(region clusterid.RegionID, since hlc.Timestamp) {
	if region == clusterid.GlobalHome {
		return
	}
	through := t.gateway.host.Clock.GetUncertaintyLimit()
	t.requiredExports.Add(region, through)
	t.requiredExports.Add(region, cmp.Or(since, through))
}

// isExported reports whether a global commit must wait for the export of its prepare in the group (X2, X6). That includes
// a group that does not limit the frontier yet: a recovery must know of the prepare as soon as the group does.
func (g *Gateway) isExported(id clusterid.GroupID) bool {
	view := g.host.GetTopology()
	group := view.Groups[id]
	return group != nil && !view.IsExcluded(group.Partition)
}

// awaitCurrentFrontier backs off while the global leader would refuse a commit that depends on region. It first
// aborts the attempts and releases the locks, which would stall other regions. A prepare takes them again (S7).
func (t *transaction) awaitCurrentFrontier(ctx context.Context, region clusterid.RegionID) error {
	host := t.gateway.host
	for isFirst := true; host.IsFrontierStalled(region); isFirst = false {
		if isFirst {
			t.sendNotice(t.attempts.Abort())
		}
		isStalled := func() bool { return host.IsFrontierStalled(region) }
		if err := t.calls.AwaitOutage(ctx, router.OutageKey{Home: region}, isStalled); err != nil {
			return addStallDetail(err)
		}
	}
	return nil
}

// addStallDetail explains a 58R01 for a region that may well be reachable. It returns err.
func addStallDetail(err error) error {
	if refusal, isRefusal := errors.AsType[*pgerror.Error](err); isRefusal && refusal.Code == pgerror.RegionUnavailable {
		refusal.Detail = "The transaction must survive the loss of that region, but the log of one of its groups " +
			"does not reach other regions."
	}
	return err
}

// awaitLocalRecord waits until this node has synced the commit record at timestamp (X4). The caller may use what the
// commit has reserved, such as sequence values, in rows that a recovery of the global group keeps.
func (c *committer) awaitLocalRecord(t *transaction, timestamp hlc.Timestamp) error {
	if t.gateway.host.GetGlobalDecided() >= timestamp {
		return nil
	}
	ctx, endWait := t.calls.BeginWait(c.outcomeCtx, t.calls.GetOutcomeDeadline())
	defer endWait()
	return t.gateway.host.AwaitGlobalDecided(ctx, timestamp)
}

func (g *Gateway) recordGlobalWrite(timestamp hlc.Timestamp) {
	for last := g.lastGlobalWrite.Load(); last < int64(timestamp); last = g.lastGlobalWrite.Load() {
		g.lastGlobalWrite.CompareAndSwap(last, int64(timestamp))
	}
}

// findStalledRegion returns a region with a stalled frontier that the planned attempt would wait for, or zero.
func (c *committer) findStalledRegion(t *transaction) clusterid.RegionID {
	for _, participant := range c.participants {
		if participant.IsExported && t.gateway.host.IsFrontierStalled(participant.Home) && t.PredictCommit() == kv.GlobalCommit {
			return participant.Home
		}
	}
	for _, dependency := range t.requiredExports {
		if t.gateway.host.IsFrontierStalled(dependency.Region) {
			return dependency.Region
		}
	}
	return 0
}

// newDiscardedError returns the error for protocol.Discarded. A retry prepares again, but cannot repeat what
// RequireExport has named.
func (t *transaction) newDiscardedError() error {
	view := t.gateway.host.GetTopology()
	index := slices.IndexFunc(t.requiredExports, func(dependency protocol.ExportDependency) bool {
		return view.HasDiscarded(dependency.Region, dependency.Since, dependency.Through)
	})
	if index < 0 {
		return newSerializationError("the recovery of a region")
	}
	err := pgerror.New(pgerror.RegionUnavailable, "%s was recovered to an earlier state during this operation",
		t.gateway.router.DescribeHome(t.requiredExports[index].Region))
	err.Hint = "Start the operation again."
	return err
}
