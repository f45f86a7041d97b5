package txn

import (
	"context"
	"math/bits"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/txn/commit"
	"regionsql/internal/topology"
)

// A region-durable transaction commits and releases its locks like any other. Only its acknowledgement waits, until the
// frontier has reached what it wrote and read. A global commit has already waited for that (X2).

// durabilityState is what Commit needs after RequireRegionDurability, which may follow the reads.
type durabilityState struct {
	isRequired bool
	// readHomes has bit n set if the transaction has read an exported group of region n.
	readHomes uint64
	// lastChange is at least the timestamp of every unflushed change that those reads reflect.
	lastChange hlc.Timestamp
}

// RequireRegionDurability implements kv.Txn.
func (t *transaction) RequireRegionDurability() { t.durability.isRequired = true }

// recordReadDependency notes the changes that the response of answered reflects.
func (t *transaction) recordReadDependency(answered *call) {
	if answered.Home == clusterid.GlobalHome {
		return
	}
	d := &t.durability
	d.lastChange = max(d.lastChange, answered.Response.LastChange)
	if home := uint64(1) << answered.Home; d.readHomes&home == 0 && t.gateway.isExported(answered.Group) {
		d.readHomes |= home
	}
}

func newDurabilityError(hint, format string, arguments ...any) error {
	err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		"the commit cannot be made to survive the loss of a region: "+format, arguments...)
	err.Hint = hint + " Or use 'zone' for the setting commit_durability and the table parameter durability."
	return err
}

// checkRegionDurability returns an error unless a frontier covers each of participants.
func (g *Gateway) checkRegionDurability(participants []*commit.Participant) error {
	view := g.host.GetTopology()
	if leading := view.Nodes[view.Groups[clusterid.GlobalGroup].Voters[0]]; view.GetMaxLosses(leading.Region) == 0 {
		return newDurabilityError("Add regions.", "fewer than 3 regions have nodes")
	}
	for _, participant := range participants {
		name, group := view.GetRegionName(participant.Home), view.Groups[participant.Prepare.Group]
		switch policy := view.GetExportPolicy(participant.Home); {
		case group == nil: // Its prepare is refused.
		case view.IsExcluded(group.Partition):
			return newDurabilityError("Run `regionsql region set "+name+" --export all`.",
				"it uses rows with read_replicas = 0, which do not leave region %q", name)
		case policy.ToleratedLosses == 0:
			return newDurabilityError("Run `regionsql region set "+name+" --tolerated-losses 1`.",
				"the number of tolerated losses of region %q is 0", name)
		case policy.EnforcedLosses == 0 || group.ExportState == topology.Unexported:
			return newDurabilityError("Retry later.", "region %q is still copying its rows to other regions", name)
		}
	}
	return nil
}

// awaitDurableCommit follows a local commit at timestamp.
func (c *committer) awaitDurableCommit(t *transaction, timestamp hlc.Timestamp) error {
	host := t.gateway.host
	t.releasePins()
	ctx, endWait := t.calls.BeginWait(c.outcomeCtx, t.calls.GetOutcomeDeadline())
	defer endWait()
	isDurable := host.AwaitFrontier(ctx, host.Region, timestamp) == nil &&
		!host.GetTopology().HasDiscarded(host.Region, timestamp, timestamp) &&
		t.gateway.checkRegionDurability(c.participants) == nil // The frontier ignores a group that was excluded meanwhile.
	if isDurable {
		return nil
	}
	err := pgerror.New(pgerrcode.StatementCompletionUnknown,
		"the transaction committed in %s, but no other region has confirmed it", t.gateway.router.DescribeHome(host.Region))
	err.Hint = "Look the write up, with commit_durability = 'region', before a retry."
	return err
}

// AwaitDurableReads implements kv.Txn.
func (t *transaction) AwaitDurableReads(parent context.Context) error {
	if t.snapshot.isStale() {
		return nil
	}
	host := t.gateway.host
	timestamp := max(t.durability.lastChange, host.Clock.Now().Add(-protocol.FlushDelay))
	for homes := t.durability.readHomes; homes != 0; homes &= homes - 1 {
		home := clusterid.RegionID(bits.TrailingZeros64(homes))
		if host.GetLoggedFrontier(home) < timestamp && host.GetTopology().GetExportPolicy(home).EnforcedLosses > 0 {
			ctx, endWait := t.calls.BeginWait(parent, t.calls.GetOutcomeDeadline())
			err := host.AwaitFrontier(ctx, home, timestamp)
			endWait()
			if parent.Err() != nil {
				return context.Cause(parent)
			} else if err != nil {
				return addStallDetail(t.gateway.router.NewUnavailableError(home))
			}
		}
		if host.GetTopology().HasDiscarded(home, t.id.Start, timestamp) {
			return t.newDiscardedError()
		}
	}
	return nil
}
