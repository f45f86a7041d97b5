package replication

import (
	"context"
	"errors"
	"fmt"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A snapshot is imported beside the replica's old rows. If both do not fit, and the group has a quorum without this
// replica, the old rows are deleted first (S20). A voter keeps its log and its vote, as after the loss of its store.
const (
	// An import may use the reserve, down to this fraction of it.
	importReserveDivisor = 2
	// maxDiskRetryDoublings bounds the delay between imports that do not fit to about four minutes.
	maxDiskRetryDoublings = 10
)

var (
	errSnapshotTooLarge = errors.New("the disk has no space for the snapshot")
	errRebuildRequired  = errors.New("the disk has no space for the snapshot beside the replica's old rows")
)

// checkImportSpace returns an error unless an import may write byteCount more. The caller does not hold Manager.mu.
func (g *Group) checkImportSpace(byteCount int) error {
	if g.manager.config.MeasureDisk == nil {
		return nil
	}
	freeBytes, reservedBytes := g.manager.config.MeasureDisk()
	freeBytes -= min(freeBytes, uint64(byteCount))
	if freeBytes >= reservedBytes/importReserveDivisor {
		return nil
	}
	g.manager.lock()
	isStandby := g.isListedAsStandby() // Its checkpoint may be the only one outside the region (X3).
	g.manager.mu.Unlock()
	// Entry 1 is empty. A node cannot run without its replica of the global group.
	if !g.isGlobal() && !isStandby && g.store.DurableIndex() > 1 && g.confirmRedundancy() {
		return errRebuildRequired
	}
	return errSnapshotTooLarge
}

// redundancyRequest asks a leader whether its group has a quorum without the sender. An empty reply denies that.
type redundancyRequest struct{ group clusterid.GroupID }

func (r *redundancyRequest) Code(c *codec.Codec) { codec.Uint(c, &r.group) }

func (g *Group) confirmRedundancy() bool {
	leader := g.Leader()
	if leader == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(g.ctx, memberLivenessTimeout)
	defer cancel()
	reply, err := g.manager.config.Transport.Call(ctx, leader, transport.Control, protocol.MethodConfirmRedundancy,
		codec.Append(nil, &redundancyRequest{g.id}))
	return err == nil && len(reply) > 0
}

func (m *Manager) handleRedundancyRequest(call transport.Request) {
	var request redundancyRequest
	var reply []byte
	if codec.Decode(call.Payload, &request) == nil && m.lockIfRunning() {
		if g := m.groups[request.group]; g != nil && g.hasQuorumWithout(call.From) {
			reply = []byte{1}
		}
		m.mu.Unlock()
	}
	call.Reply(reply)
}

// hasQuorumWithout reports whether this replica leads a majority of live, current voters that excludes node. An
// ineligible voter does not count: it is draining, and so about to stop, or has a fault.
func (g *Group) hasQuorumWithout(node clusterid.NodeID) bool {
	l := g.getServingLeadership()
	if l == nil {
		return false
	}
	voters, currentCount := l.member.log.getVoters(), 0
	for _, voter := range voters {
		isReliable := g.manager.getEligibility(g) != ineligible
		if voter != l.member.id {
			isReliable = l.isCaughtUp(voter) && l.getFollower(voter).eligibility != ineligible
		}
		if getNode(voter) != node && isReliable {
			currentCount++
		}
	}
	return 2*currentCount > len(voters)
}

// startRebuild replaces the replica by an empty one, unless the leader's confirmation is outdated by then.
func (g *Group) startRebuild() {
	m := g.manager
	deadline := m.now + memberLivenessTimeout
	m.tasks.Go(func() {
		select {
		case m.reconcileToken <- struct{}{}:
			defer func() { <-m.reconcileToken }()
		case <-g.ctx.Done():
			return
		}
		if !m.lockIfRunning() {
			return
		}
		if g.isStopped || g.isFenced || g.getLeadership() != nil || m.now > deadline {
			m.mu.Unlock()
		} else if err := m.rebuildAndUnlock(g); err != nil && !errors.Is(err, ErrStopped) {
			m.fail(fmt.Errorf("rebuild group %d: %w", g.id, err))
		}
	})
}

// rebuildAndUnlock ends an event. The caller holds reconcileToken.
func (m *Manager) rebuildAndUnlock(g *Group) error {
	placement := g.placement
	g.disconnect()
	if err := m.destroyStoreAndUnlock(g); err != nil {
		return err
	}
	// The new member knows nothing of the lease that the old one has supported (S3).
	if ctxtime.Sleep(m.ctx, hlc.MaxLeaseDuration) != nil {
		return ErrStopped
	}
	if err := m.startGroup(placement); err != nil {
		return err
	}
	m.lock()
	defer m.mu.Unlock()
	m.groups[g.id].mustRejoin = true
	return nil
}
