// Package models checks protocols that are designed but not built. journal/design has an entry for each.
package models

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This model visits every interleaving of the design in journal/design/skipped-holds.md, in which a query skips the
// hold of a global transaction whose commit record its leader lacks.
//
// The checkout has a hold on a row of stock, has read a price, and writes an order in another region. The price change
// overwrites that price. The shipment reads the order. Each follows the checkout in the serial order, if it commits later.
// A query of the stock is wrong if it lacks the checkout, and began after one of these: an acknowledgement of the checkout
// or of a transaction that follows it, or the end of a query that had the checkout.

type rule string

const (
	awaitConfirmation   rule = "the gateway acknowledges after the leader's confirmation, or after its lease"
	endSkipsWithLease   rule = "a leader skips only within a lease of its global log"
	replicaAwaitsLeader rule = "a read replica shows a global commit only once its leader has the record"
	skipOnlyOwnHolds    rule = "a new leader skips no hold of its predecessor"
	releaseAfterGateway rule = "other regions release their locks only after the confirmation"
	checkAnnouncedReads rule = "a leader skips no hold whose transaction has read an announced row"
)

var allRules = []rule{
	awaitConfirmation, endSkipsWithLease, replicaAwaitsLeader, skipOnlyOwnHolds, releaseAfterGateway, checkAnnouncedReads,
}

// The entries of the global log.
const announcement, checkoutRecord, priceRecord = "a", "c", "p"

// The nodes that follow the global log. The first two are voters of the stock's group.
const (
	firstLeader = iota
	secondLeader
	stockReplica
	orderLeader
	nodeCount
)

type state struct {
	log           string
	appliedCounts [nodeCount]int
	// hasLeaseEnded is set from the end of a node's read lease until it has applied the whole log.
	hasLeaseEnded [nodeCount]bool
	leader        int
	// hasLeaderShipped is set once a leader of the stock has told stockReplica that it has the record.
	hasLeaderShipped           bool
	isConfirmed, isOrderLocked bool
	// isCheckoutRequired is set once a new query must reflect the checkout.
	isCheckoutRequired bool
}

type transition struct {
	name string
	next state
}

type model struct{ rules []rule }

func (m model) obeys(r rule) bool { return slices.Contains(m.rules, r) }

func (s state) hasApplied(node int, entry string) bool {
	return strings.Contains(s.log[:s.appliedCounts[node]], entry)
}

// maySkip reports whether the stock's leader would answer a query without the checkout, in place of a wait.
func (m model) maySkip(s state) bool {
	isAnnounced := s.hasApplied(s.leader, announcement) && !s.hasApplied(s.leader, priceRecord)
	return !s.hasApplied(s.leader, checkoutRecord) &&
		!(m.obeys(endSkipsWithLease) && s.hasLeaseEnded[s.leader]) &&
		!(m.obeys(skipOnlyOwnHolds) && s.leader != firstLeader) &&
		!(m.obeys(checkAnnouncedReads) && isAnnounced)
}

func (m model) listTransitions(s state) (transitions []transition) {
	add := func(isEnabled bool, name string, update func(*state)) {
		if next := s; isEnabled {
			update(&next)
			transitions = append(transitions, transition{name, next})
		}
	}
	requireCheckout := func(next *state) { next.isCheckoutRequired = true }
	isLogged := func(entry string) bool { return strings.Contains(s.log, entry) }

	// S13 delays the price's record. S9 refuses the checkout after it.
	isAnnouncedEverywhere := true
	for node := range nodeCount {
		isAnnouncedEverywhere = isAnnouncedEverywhere && (s.hasApplied(node, announcement) || s.hasLeaseEnded[node])
		add(s.appliedCounts[node] < len(s.log), fmt.Sprint("node ", node, " applies an entry"), func(next *state) {
			next.appliedCounts[node]++
			next.hasLeaseEnded[node] = s.hasLeaseEnded[node] && next.appliedCounts[node] < len(s.log)
		})
		add(true, fmt.Sprint("the lease of node ", node, " ends"), func(next *state) { next.hasLeaseEnded[node] = true })
	}
	add(!isLogged(announcement), "the price change is announced", func(next *state) { next.log += announcement })
	add(!isLogged(checkoutRecord) && !isLogged(priceRecord), "the checkout commits", func(next *state) { next.log += checkoutRecord })
	add(isLogged(announcement) && !isLogged(priceRecord) && isAnnouncedEverywhere, "the price change commits",
		func(next *state) { next.log += priceRecord })
	add(s.leader == firstLeader, "the stock gets a new leader", func(next *state) { next.leader = secondLeader })
	if !isLogged(checkoutRecord) {
		return transitions
	}

	add(s.hasApplied(s.leader, checkoutRecord), "the leader confirms the record", func(next *state) { next.isConfirmed = true })
	add(s.hasApplied(s.leader, checkoutRecord), "the leader ships its position", func(next *state) { next.hasLeaderShipped = true })
	isOutwaited := func(node int) bool { return s.hasApplied(node, checkoutRecord) || s.hasLeaseEnded[node] }
	add(isOutwaited(firstLeader) && isOutwaited(secondLeader), "the gateway outwaits the leases", func(next *state) { next.isConfirmed = true })
	add(s.hasApplied(orderLeader, checkoutRecord) && (s.isConfirmed || !m.obeys(releaseAfterGateway)),
		"the order is unlocked", func(next *state) { next.isOrderLocked = false })

	add(s.isConfirmed || !m.obeys(awaitConfirmation), "the checkout is acknowledged", requireCheckout)
	add(!s.isOrderLocked, "the shipment is acknowledged", requireCheckout)
	add(isLogged(priceRecord), "the price change is acknowledged", requireCheckout)
	add(s.hasApplied(s.leader, checkoutRecord), "the leader shows the checkout", requireCheckout)
	add(s.hasApplied(stockReplica, checkoutRecord) && (s.hasLeaderShipped || !m.obeys(replicaAwaitsLeader)),
		"the read replica shows the checkout", requireCheckout)
	return transitions
}

// findWrongQuery returns a shortest history that ends in a wrong query, or nil. skipCount counts the visited
// states in which a query correctly skips a checkout that has committed.
func (m model) findWrongQuery() (history []string, skipCount int) {
	initial := state{isOrderLocked: true}
	histories := map[state][]string{initial: nil}
	for queue := []state{initial}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if m.maySkip(current) && current.isCheckoutRequired {
			return histories[current], skipCount
		} else if m.maySkip(current) && strings.Contains(current.log, checkoutRecord) {
			skipCount++
		}
		for _, step := range m.listTransitions(current) {
			if _, isVisited := histories[step.next]; !isVisited {
				histories[step.next] = append(slices.Clip(histories[current]), step.name)
				queue = append(queue, step.next)
			}
		}
	}
	return nil, skipCount
}

func TestSkippedHoldsModel(t *testing.T) {
	if history, skipCount := (model{allRules}).findWrongQuery(); history != nil || skipCount == 0 {
		t.Errorf("got %d states with a skip and the wrong history %q, expected some and none", skipCount, history)
	}
}

func TestSkippedHoldsModelNeedsEachRule(t *testing.T) {
	for i, omitted := range allRules {
		history, _ := model{slices.Delete(slices.Clone(allRules), i, i+1)}.findWrongQuery()
		if t.Logf("without %q: %s", omitted, strings.Join(history, "; ")); history == nil {
			t.Errorf("no query is wrong without the rule %q", omitted)
		}
	}
}
