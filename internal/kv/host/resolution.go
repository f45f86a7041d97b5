package host

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// resolveTransactions finishes the prepare attempts and releases the locks that gateways have left behind.
func (r *Replica) resolveTransactions() {
	idle := r.startResolution()
	for gateway, transactions := range idle {
		evictEnded := func(reply []byte, err error) {
			// Evicting a running transaction is safe, so an unreachable gateway counts as failed.
			ended := transactions
			if err == nil {
				if err := codec.Decode(reply, &ended); err != nil {
					return
				}
			}
			now := r.beginStep()
			defer r.finishStep()
			r.evictLocked(ended, now.Timestamp)
		}
		payload := codec.Append(nil, &transactions)
		r.host.Transport.Start(gateway, transport.Foreground, protocol.MethodFindEnded, payload, evictEnded)
	}
}

// startResolution starts the outcome queries that are due, and returns the idle transactions by gateway.
func (r *Replica) startResolution() map[clusterid.NodeID]protocol.TxnList {
	now := r.beginStep()
	defer r.finishStep()
	if r.state.Leader == nil {
		return nil
	}
	if r.regional != nil {
		r.startQueries(r.regional.QueryOverdue(now.Timestamp))
	}
	expired, idle := r.state.ListIdleOwners(now.Timestamp, r.host.Transport.IsReachable)
	for _, txn := range expired {
		// Only a regional group has holds. A logged one is revoked by the first call after its attempt is aborted.
		r.startQueries(r.regional.QueryEvicted(txn, false))
		r.state.MaybeRevokeLocks(txn)
	}
	return idle
}

// evictLocked releases the locks of transactions, after aborting their global attempts if they can still be.
func (r *Replica) evictLocked(transactions protocol.TxnList, now hlc.Timestamp) {
	if r.state.Leader == nil {
		return
	}
	for _, txn := range transactions {
		if r.regional != nil {
			r.startQueries(r.regional.QueryEvicted(txn, true))
		}
		r.machine.MaybeReleaseLocks(txn, now)
	}
}

func (r *Replica) startQueries(queries []regional.OutcomeQuery) {
	for _, query := range queries {
		go func() {
			startedAt, answeringCount := time.Now(), r.host.countAnsweringGroups(query.Groups)
			commitTimestamp, isKnown := r.findOutcome(query)
			now := r.beginStep()
			defer r.finishStep()
			// A recovery may have aborted the attempt since a participant answered (S20). Either this node knows of
			// its fence, or it has been paused: a recovery takes longer than the timeout from the last answer of a group.
			if time.Since(startedAt) > protocol.OutcomeQueryTimeout || r.host.countAnsweringGroups(query.Groups) != answeringCount {
				isKnown = false
			}
			r.regional.FinishQuery(query, commitTimestamp, isKnown, now)
		}()
	}
}

// findOutcome returns the commit timestamp of query's attempt, or zero if it can never commit.
func (r *Replica) findOutcome(query regional.OutcomeQuery) (commitTimestamp hlc.Timestamp, isKnown bool) {
	h := r.host
	ctx, cancel := context.WithTimeout(h.ctx, protocol.OutcomeQueryTimeout)
	defer cancel()
	if query.AbortRecord != nil {
		response, err := h.Router.CallLeader(ctx, query.AbortRecord)
		if err != nil || response.Status == protocol.TooOld && r.mayHaveRetired() {
			return 0, false
		}
		return 0, response.Status != protocol.Committed
	}
	commitTimestamp, status := h.QueryRound(ctx, query.Request, query.Groups)
	if status == protocol.TooOld && r.awaitsRecovery(query.Groups) {
		return 0, false
	}
	return commitTimestamp, status != protocol.Unknown
}

// mayHaveRetired reports whether a recovery may have replaced this group, so that the global log no longer keeps
// its commit records. A fence precedes the retirement by protocol.ReadLeaseDuration (S20).
func (r *Replica) mayHaveRetired() bool {
	return r.host.MayLackFence() || isRetired(r.host.GetTopology(), r.state.Group.ID)
}

// MayLackFence reports whether this node may not know of a fence whose recovery has begun to decide attempts (S20).
// The result covers a later call of GetTopology, not an earlier one.
func (h *Host) MayLackFence() bool {
	return h.getGlobal().closed.Get() < h.Clock.Now().Add(-protocol.ReadLeaseDuration)
}

// mayRecoveryDecide implements regional.Machine.MayRecoveryDecide.
func (h *Host) mayRecoveryDecide(prepare *protocol.PrepareRequest, now hlc.Timestamp) bool {
	if h.Clock.Check() != nil {
		return true // After a step, such as the suspension of a machine, now may lie far in the past.
	}
	// ValidThrough lies within the gateway's read lease, which a recovery outwaits.
	return now > prepare.ValidThrough && (h.MayLackFence() || slices.ContainsFunc(prepare.Participants, h.GetTopology().IsFenced))
}

func isRetired(view *topology.Topology, group clusterid.GroupID) bool {
	return view.Groups[group] != nil && len(view.Groups[group].Voters) == 0
}

// awaitsRecovery reports whether the recovery of one of participants may yet tell this group of a commit (S20).
func (r *Replica) awaitsRecovery(participants []clusterid.GroupID) bool {
	view := r.host.GetTopology()
	isBeingRecovered := func(group clusterid.GroupID) bool {
		return view.IsFenced(group) && !isRetired(view, group)
	}
	return !view.IsFenced(r.state.Group.ID) && slices.ContainsFunc(participants, isBeingRecovered)
}

// QueryAttempt asks groups about the attempt of query. The status is Committed if all have prepared it,
// with the highest of their timestamps. It is Aborted or TooOld if one says so, and Unknown if ctx
// ends first.
func (h *Host) QueryRound(
	ctx context.Context, query protocol.QueryRequest, groups []clusterid.GroupID,
) (hlc.Timestamp, protocol.Status) {
	var commitTimestamp hlc.Timestamp
	answerCount := 0
	for _, group := range groups {
		if !h.canAnswerQueries(group) {
			continue // Another participant may have heard of a commit (S20).
		}
		answerCount++
		request := query
		request.Group = group
		switch response, err := h.Router.CallLeader(ctx, &request); {
		case err != nil:
			return 0, protocol.Unknown
		case response.Status != protocol.OK:
			return response.Timestamp, response.Status
		default:
			commitTimestamp = max(commitTimestamp, response.Timestamp)
		}
	}
	if answerCount < len(groups) {
		return 0, protocol.TooOld
	}
	return commitTimestamp, protocol.Committed
}

// canAnswerQueries is false if a gateway's directory lacked the partition, or if group is fenced or has retired.
func (h *Host) canAnswerQueries(group clusterid.GroupID) bool {
	view := h.GetTopology()
	return group != 0 && !isRetired(view, group) && !view.IsFenced(group)
}

func (h *Host) countAnsweringGroups(groups []clusterid.GroupID) int {
	return len(slices.DeleteFunc(slices.Clone(groups), func(group clusterid.GroupID) bool { return !h.canAnswerQueries(group) }))
}

// CountNeededOutcomes returns the number of commits in this node's replica of group that another participant may not
// have logged yet (S14).
func (h *Host) CountNeededOutcomes(group clusterid.GroupID) (count int) {
	watermarks := h.GetWatermarks()
	for _, summary := range h.SummarizeAttempts(group) {
		mayLack := func(other clusterid.GroupID) bool { return other != group && watermarks[other] < summary.CommittedAt }
		if slices.ContainsFunc(summary.Participants, mayLack) {
			count++
		}
	}
	return count
}
