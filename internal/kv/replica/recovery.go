package replica

import (
	"context"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// idleOwnerTimeout is the silence after which a leader asks whether a transaction still runs.
	idleOwnerTimeout = 800 * time.Millisecond
	// idleHoldTimeout is the silence after which escrow holds that others wait for are dropped.
	idleHoldTimeout = 5 * time.Second
)

type txnList []protocol.TxnID

func (l *txnList) Code(c *codec.Codec) { codec.Messages(c, (*[]protocol.TxnID)(l)) }

// recoverTransactions finishes the rounds and releases the locks that gateways have left behind.
func (r *Replica) recoverTransactions() {
	for gateway, transactions := range r.startRecovery() {
		payload := codec.Append(nil, &transactions)
		r.host.Transport.Start(gateway, transport.Foreground, protocol.MethodFindEnded, payload, func(reply []byte, err error) {
			// Evicting a running transaction is safe, so an unreachable gateway counts as failed.
			if err == nil && codec.Decode(reply, &transactions) != nil {
				return
			}
			r.mutex.Lock()
			defer r.unlock()
			for _, txn := range transactions {
				r.evictLocked(txn)
			}
		})
	}
}

// startRecovery starts the inquiries that are due, and returns the idle transactions by gateway.
func (r *Replica) startRecovery() map[kv.NodeID]txnList {
	r.mutex.Lock()
	defer r.unlock()
	if r.leader == nil {
		return nil
	}
	now := r.host.Clock.Now()
	for pending := range r.listRoundsLocked {
		if pending.Mode.IsDecidedByParticipants() && now.Sub(pending.ValidThrough) > protocol.OutcomeNoticeTimeout ||
			pending.Mode == protocol.Global && now.Sub(pending.timestamp) > protocol.MaxGlobalAttemptAge {
			r.maybeStartInquiryLocked(pending, false)
		}
	}
	idle := map[kv.NodeID]txnList{}
	for owner := range r.leader.locks.Owners {
		switch silence := now.Sub(owner.LastRequestAt); {
		case silence > idleHoldTimeout && !owner.IsWaiting() && owner.BlocksOthersByEscrow():
			r.evictLocked(owner.Txn)
		case silence > idleOwnerTimeout || !r.host.Transport.IsReachable(owner.Txn.Gateway):
			idle[owner.Txn.Gateway] = append(idle[owner.Txn.Gateway], owner.Txn)
		}
	}
	return idle
}

// evictLocked releases the locks of txn, after aborting its global rounds if they can still be.
func (r *Replica) evictLocked(txn protocol.TxnID) {
	if r.leader == nil {
		return
	}
	for _, pending := range r.rounds[txn] {
		if pending.Mode == protocol.Global {
			r.maybeStartInquiryLocked(pending, true)
		}
	}
	r.maybeReleaseLocksLocked(txn)
}

func (r *Replica) maybeStartInquiryLocked(pending *round, releaseOnAbort bool) {
	if pending.Mode == protocol.Global && !pending.isDecided {
		// An abandoned request may have arrived after its transaction's commit record.
		r.lookUpCommitRecordLocked(pending)
	}
	if pending.isProposed || pending.isDecided || pending.isAsking {
		return
	}
	pending.isAsking = true
	go func() {
		ctx, cancel := context.WithTimeout(r.host.ctx, protocol.OutcomeQueryTimeout)
		defer cancel()
		commitTimestamp, isKnown := r.findOutcome(ctx, pending)

		r.mutex.Lock()
		defer r.unlock()
		pending.isAsking = false
		// Under the lease an unresolved round proves that the watermark has not passed it, so
		// no participant has dropped its outcome, and "no trace" did mean aborted.
		if isKnown && r.hasLeaseLocked() && !pending.isDecided {
			r.resolveLocked(pending, commitTimestamp)
			if commitTimestamp != 0 || releaseOnAbort {
				r.maybeReleaseLocksLocked(pending.Txn)
			}
		}
	}()
}

// findOutcome returns the commit timestamp of pending, or zero if it can never commit.
func (r *Replica) findOutcome(ctx context.Context, pending *round) (commitTimestamp hlc.Timestamp, isKnown bool) {
	if pending.Mode == protocol.Global {
		// If the commit came first, its record reaches this replica through the global log.
		response, err := r.host.Router.CallLeader(ctx, &protocol.FenceRequest{Txn: pending.Txn, Through: pending.timestamp})
		return 0, err == nil && response.Status != protocol.Committed
	}
	query := protocol.QueryRequest{Txn: pending.Txn, Round: pending.Round, SentAt: pending.Txn.Start, ValidThrough: pending.ValidThrough}
	// A coordinator that has prepared may still abort, because of participants that a dependent round does not list.
	query.NeedsOutcome = pending.Mode == protocol.Dependent
	commitTimestamp, status := r.host.QueryRound(ctx, query, pending.Participants)
	return commitTimestamp, status != protocol.Unknown
}

// QueryRound asks groups about the round of query. The status is Committed if all have prepared it,
// with the highest of their timestamps. It is Aborted or TooOld if one says so, and Unknown if ctx
// ends first.
func (h *Host) QueryRound(ctx context.Context, query protocol.QueryRequest, groups []kv.GroupID) (hlc.Timestamp, protocol.Status) {
	var commitTimestamp hlc.Timestamp
	for _, group := range groups {
		if placed := h.GetTopology().Groups[group]; group == 0 || placed != nil && len(placed.Voters) == 0 {
			// The gateway's directory lacked the partition, or named a group that has since retired.
			return 0, protocol.TooOld
		}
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
	return commitTimestamp, protocol.Committed
}
