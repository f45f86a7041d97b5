package host

import (
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A leader admits writes by its own budget of versions, which protects the replicas whose budget is no smaller. A node
// that has used half of its budget therefore tells its leaders the share that it has for each large group.
const (
	// versionLimitLifetime outlasts the flush after which the sender is below half of its budget.
	versionLimitLifetime = 3 * protocol.FlushDelay
	// A replica that has not flushed for maxReportedFlushLag sends no limit, since slower writes would not free its memory.
	maxReportedFlushLag = 3 * protocol.FlushDelay
)

// versionLimit is the message of protocol.MethodLimitVersions.
type versionLimit struct {
	group                   clusterid.GroupID
	shareBytes, budgetBytes int
}

func (l *versionLimit) Code(c *codec.Codec) {
	codec.Uint(c, &l.group)
	codec.Int(c, &l.shareBytes)
	codec.Int(c, &l.budgetBytes)
}

type receivedVersionLimit struct {
	shareBytes int
	expiresAt  time.Time
}

func (h *Host) maybeSendVersionLimits() {
	if !h.versionBudget.IsHalfUsed() || !h.GetTopology().IsVersionActive(clusterversion.Version6) {
		return
	}
	for group, r := range h.getReplicas() {
		r.mutex.RLock()
		byteCount, flushed := r.state.Versions.ByteCount(), r.state.Versions.GetFlushed()
		r.mutex.RUnlock()
		leader := r.getLeaderHint()
		if leader == 0 || leader == h.Node || byteCount < minGroupVersionBytes || h.Clock.Now().Sub(flushed) > maxReportedFlushLag {
			continue
		}
		limit := versionLimit{group, h.versionBudget.GetShare(byteCount), h.versionBudget.GetTotalBytes()}
		h.Transport.Send(leader, transport.Control, protocol.MethodLimitVersions, codec.Append(nil, &limit))
	}
}

func (h *Host) receiveVersionLimit(request transport.Request, limit *versionLimit) {
	r := h.findReplica(limit.group)
	if r == nil || limit.budgetBytes >= h.versionBudget.GetTotalBytes() {
		return
	}
	r.mutex.Lock()
	defer r.finishStep()
	if r.followerLimits == nil {
		r.followerLimits = map[clusterid.NodeID]receivedVersionLimit{}
	}
	r.followerLimits[request.From] = receivedVersionLimit{limit.shareBytes, time.Now().Add(versionLimitLifetime)}
	r.updateFollowerLimitLocked()
}

func (r *Replica) updateFollowerLimitLocked() {
	lowest := 0
	for node, limit := range r.followerLimits {
		if time.Now().After(limit.expiresAt) {
			delete(r.followerLimits, node)
		} else if lowest == 0 || limit.shareBytes < lowest {
			lowest = limit.shareBytes
		}
	}
	r.state.FollowerVersionLimit = lowest
}
