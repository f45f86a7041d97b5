package txn

import (
	"bytes"
	"context"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A deferred hold needs a fresh bound on the counters of its row. Many blocks read a row and then update it. The reading
// statement learns that (kv.StatementProfile), and asks for the bound, so that the update makes no call. Otherwise the
// update asks a follower.

const (
	// maxBoundedRowAge is the age of a transaction after which an update reads its row again. It limits the concurrent
	// commits that the update does not notice, any of which could fail the transaction's commit.
	maxBoundedRowAge = 250 * time.Millisecond
	maxKeptRowBytes  = 1 << 10
)

// boundedRow is a stored row whose columns are within deviation of their values at snapshot.
type boundedRow struct {
	key       []byte
	row       kvrow.Row
	columns   kvrow.ColumnSet
	deviation protocol.Deviation
	snapshot  hlc.Timestamp
}

func (g *Gateway) mayRequestDeviations() bool {
	return g.host.GetTopology().IsVersionActive(clusterversion.Version6)
}

// maybeRequestDeviations extends c, a read without locks, if later statements usually add to its rows.
func (t *transaction) maybeRequestDeviations(c *readCall) {
	profile, read := t.statement.Profile, &c.read
	if profile == nil || t.options.IsSingleQuery || c.Home != t.gateway.host.Region {
		return
	}
	counters := profile.UpdatedCounters.Load()
	switch {
	case counters == nil || len(read.Keys) == 0 || kvkey.GetIndexID(read.Keys[0]) != counters.Index:
	case read.UncertaintyLimit <= read.Timestamp || t.snapshot.state != snapshotFresh:
	case len(t.session.deferral.rows)+len(read.Keys) > maxDeferredHolds || !t.gateway.mayRequestDeviations():
	default:
		// A later read may lower the validity interval, but not below the read floor (S25).
		floor := read.UncertaintyLimit.Add(-protocol.GetCommitWait(t.gateway.host.Clock.MaxOffset()))
		read.Deviation = protocol.DeviationRequest{Columns: counters.Columns, Since: min(floor, t.getValidTimestamp())}
	}
}

// maybeKeepBoundedRow keeps the row at index of the response of source, if that has its deviation.
func (t *transaction) maybeKeepBoundedRow(source *readCall, index int) {
	if kept := source.getBoundedRow(index); kept.row != nil && len(kept.row) <= maxKeptRowBytes {
		kept.row = t.session.copyBytes(kept.row)
		t.session.deferral.rows = append(t.session.deferral.rows, kept)
	}
}

// getBoundedRow returns the zero value unless the response bounds the row at index, and that suits a hold.
func (c *readCall) getBoundedRow(index int) boundedRow {
	response := c.Response
	if index >= len(response.Deviations) || response.Deviations[index] >= protocol.Unbounded || len(response.Rows[index]) > kv.MaxEscrowRowBytes {
		return boundedRow{}
	}
	return boundedRow{c.read.Keys[index], response.Rows[index], c.read.Deviation.Columns, response.Deviations[index], c.read.Timestamp}
}

// findBoundedRow returns the row of hold from an earlier read or from a follower, or the zero value.
func (t *transaction) findBoundedRow(ctx context.Context, hold *escrowCall, now hlc.Timestamp) (boundedRow, error) {
	key, columns := hold.write.Key, hold.write.Hold.GetColumns()|protocol.GetConditionColumns(hold.thresholds)
	// A lock orders the transaction after its previous holder, whose commit the earlier read may lack.
	if now.Sub(t.id.Start) <= maxBoundedRowAge && !t.locks.hasExactLock {
		for _, kept := range t.session.deferral.rows {
			if kept.snapshot == t.snapshot.timestamp && columns&^kept.columns == 0 && bytes.Equal(kept.key, key) {
				return kept, nil
			}
		}
		t.learnUpdatedCounters(key, columns)
	}
	return t.readRowAtFollower(ctx, key, columns, now)
}

// learnUpdatedCounters tells the first statement that has read key, if any, that an update needs columns.
func (t *transaction) learnUpdatedCounters(key []byte, columns kvrow.ColumnSet) {
	if len(t.reads.spans) > 4*maxDeferredHolds {
		return
	}
	for index, statement := range t.reads.statements {
		if statement.profile != nil && slices.ContainsFunc(t.reads.getReadsOf(index), func(read protocol.Read) bool {
			return read.Span.IsPoint() && bytes.Equal(read.Span.Start, key)
		}) {
			statement.profile.RecordUpdatedCounters(kv.Counters{Index: kvkey.GetIndexID(key), Columns: columns})
			return
		}
	}
}

// readRowAtFollower asks a follower on this node or in its zone. The bound covers every commit that was acknowledged
// before now (S26).
func (t *transaction) readRowAtFollower(ctx context.Context, key []byte, columns kvrow.ColumnSet, now hlc.Timestamp) (boundedRow, error) {
	host, group := t.gateway.host, t.gateway.router.RouteKey(key)
	voter := t.gateway.router.FindZoneFollower(group)
	if voter == 0 || !t.gateway.mayRequestDeviations() {
		return boundedRow{}, nil
	}
	c := newReadCall(&protocol.ReadRequest{
		Group: group, Columns: kvrow.Existence, Deviation: protocol.DeviationRequest{Columns: columns, Since: t.getValidTimestamp()},
		Timestamp: now, UncertaintyLimit: host.Clock.GetUncertaintyLimit(), AllowsFollower: true, Txn: t.id,
	})
	defer c.release()
	if !c.read.SuitsFollower() || host.Clock.Check() != nil || !t.gateway.isClockConfirmed(now) {
		return boundedRow{}, nil
	}
	c.Group, c.Home, c.read.Keys = group, host.Region, append(c.read.Keys, key)
	if c.IsLocalOnly = voter == host.Node; !c.IsLocalOnly {
		c.Nearby = &router.NearbyReplicas{Nodes: []clusterid.NodeID{voter}}
	}
	if err := t.calls.RunCalls(ctx, []*call{&c.call}, router.CallOptions{Retry: router.RetryNever}); err != nil {
		return boundedRow{}, err
	}
	return c.getBoundedRow(0), nil
}
