package txn

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// A direct commit (kv.TxnOptions.CommitsDirectly) runs the rounds of commit_local.go across regions,
// without the global log. Their safety rules do not depend on distance, but a reader of a prepared
// row waits for the outcome, which then crosses regions.
//
// If the only work in another region is one escrow update, that statement also logs its delta as a
// dependent round. The commit then gives its local round the same number, and needs no round trip:
//
//	gateway ---- escrow, round n ----> remote group    logged, in doubt
//	gateway ---- prepare, round n ---> local groups    committed once all have logged it
//	gateway ---- finish -------------> remote group    or it asks the coordinator, a local group
const (
	// dependentRoundWindow is how long after the statement's reply the commit can use a dependent round.
	// It also ends a cycle of a lock wait and a reader's wait for that round, which no lock graph shows (S14).
	dependentRoundWindow = 100 * time.Millisecond
	// maxDirectExpiries is the number of expired rounds after which the global log commits instead.
	// Without a read lease, V of S8 may never lie far enough ahead for a prepare to cross regions.
	maxDirectExpiries = 2
)

// dependentRound describes a round of mode protocol.Dependent. Its number is transaction.lastRound.
type dependentRound struct {
	// group is zero unless the round may be logged and is neither aborted nor part of a commit attempt.
	group, coordinator kv.GroupID
	// validThrough bounds the prepares that can commit the round, since group may abort it afterwards.
	validThrough hlc.Timestamp
}

// assignEscrowRound makes request, which goes to another region, also log its write if that can
// spare the commit a round trip.
func (t *transaction) assignEscrowRound(request *protocol.EscrowRequest) {
	if !t.options.CommitsDirectly {
		// An attempt with a lost reply may be logged too. No commit record will name its round.
		t.lastRound++
		request.Round = t.lastRound
		return
	}
	t.abortDependentRound()
	coordinator := t.pickCoordinator()
	if coordinator == 0 || request.Group == 0 {
		return
	}
	host := t.gateway.host
	validThrough := host.Clock.Now().Add(host.Transport.RoundTrip(host.Router.FindLeader(request.Group)) + dependentRoundWindow)
	t.lastRound++
	t.dependent = dependentRound{request.Group, coordinator, validThrough}
	request.Round, request.Coordinator, request.ValidThrough = t.lastRound, coordinator, validThrough
}

// pickCoordinator returns a group of this region that the transaction has used, or zero if there is
// none or if it has used another region.
func (t *transaction) pickCoordinator() kv.GroupID {
	var localKey []byte
	isRemoteKey := func(key []byte) bool {
		home := kv.GetPartition(key).Home
		if home == t.gateway.host.Region {
			localKey = key
		}
		return t.isRemote(home)
	}
	if slices.ContainsFunc(t.reads, func(read protocol.Read) bool { return isRemoteKey(read.Span.Start) }) ||
		slices.ContainsFunc(t.writes.entries, func(written bufferedWrite) bool { return isRemoteKey(written.Key) }) || localKey == nil {
		return 0
	}
	return t.gateway.router.RouteKey(localKey)
}

// abortDependentRound aborts the dependent round, if there is one, and keeps its hold.
func (t *transaction) abortDependentRound() {
	if t.dependent.group != 0 {
		t.dependent = dependentRound{}
		t.abortRounds()
	}
}

// canCommitDependentRound reports whether a local round that includes the coordinator, together with
// the dependent round, is exactly the transaction.
func (c *committer) canCommitDependentRound() bool {
	hasDependent, hasCoordinator := false, false
	for _, part := range c.shares {
		if part.Group == c.dependent.group && !part.needsPrepare {
			hasDependent = true
		} else if c.isRemote(part.Home) {
			return false
		}
		hasCoordinator = hasCoordinator || part.Group == c.dependent.coordinator
	}
	return hasDependent && hasCoordinator && !c.isGlobal() && c.gateway.host.Clock.Now() < c.dependent.validThrough
}

// takeDependentRound hands the dependent round, if any, to the round that starts next. It returns the
// dependent group, or zero, and the V that the round's prepares may carry.
func (c *committer) takeDependentRound(validThrough hlc.Timestamp) (kv.GroupID, hlc.Timestamp) {
	taken := c.dependent
	if taken.group == 0 {
		return 0, validThrough
	}
	c.dependent = dependentRound{}
	c.shares = slices.DeleteFunc(c.shares, func(part *share) bool { return part.Group == taken.group })
	// startRound must reuse the number.
	c.lastRound--
	return taken.group, min(validThrough, taken.validThrough)
}

// getPrepareDelay returns the one-way delay to the farthest other region that needs a prepare.
func (c *committer) getPrepareDelay() (delay time.Duration) {
	host := c.gateway.host
	for _, part := range c.shares {
		if c.isRemote(part.Home) && part.Group != c.dependent.group {
			delay = max(delay, host.Transport.RoundTrip(host.Router.FindLeader(part.Group))/2)
		}
	}
	return delay
}
