package protocol

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// This file is a seeded model of S18 and S25 to S27. It shares no code with their implementation. Two groups of three
// voters hold one row each, whose value is the set of transactions that have incremented it. Messages are delayed,
// reordered and lost, clocks differ by up to the bound, and leaders change. The model assumes Raft and S3.
//
// Each read claims an interval of timestamps. A query over several groups intersects those, so it suffices to check
// reads of one row.

var modelSeedCount = flag.Int("model-seeds", 1500, "number of seeds of the model of fresh reads")

const (
	// Timestamps have modelTick logical steps between two physical ones.
	modelTick       = 1000
	modelMaxOffset  = 4 * modelTick
	modelMaxReadLag = 6 * modelTick
	modelCommitWait = modelMaxOffset + modelMaxReadLag
	modelStepCount  = 1200
	// The first voterCount nodes are the voters, and all are gateways.
	voterCount, modelNodeCount = 3, 5
)

// omittedRule names the one rule that a run of the model leaves out. It is empty for none.
type omittedRule string

const (
	releaseAfterHolders   omittedRule = "an entry is released only once every holder has it"
	checkUnappliedEntries omittedRule = "a follower checks its unapplied entries"
	showOnlyClosedWrites  omittedRule = "a follower shows only closed writes"
	checkThroughLimit     omittedRule = "a follower checks through the uncertainty limit, not through its clock"
	skipOnlyAtLeader      omittedRule = "only the leader skips a reported prepare"
	checkLeaseExpiry      omittedRule = "a follower checks its lease against the uncertainty limit"
	awaitEarlierLeases    omittedRule = "a new leader waits for the leases of its predecessor"
	extendCommitWait      omittedRule = "a commit wait includes the read lag"
	reportBeforeRelease   omittedRule = "an outcome is reported before any lock is released"
	skipOnlyRecent        omittedRule = "a reported prepare is skipped only until its commit wait may have ended"
)

// txnSet has one bit for each transaction.
type txnSet uint64

type modelTxn struct {
	bit    txnSet
	mode   PrepareMode
	groups []*modelGroup
	// replyCount and highestPrepare describe the replies that the gateway has, and unreported those with NeedsOutcome.
	replyCount, highestPrepare int
	unreported                 []*modelGroup
	commitTimestamp            int
}

// modelEntry is a prepare or the outcome of one. An entry without txn begins a term.
type modelEntry struct {
	term, timestamp int
	txn             *modelTxn
	isOutcome       bool
}

type modelVoter struct {
	log                   []*modelEntry
	term, appliedCount    int
	closed, leasedThrough int
}

// modelLeadership is the state of one term.
type modelLeadership struct {
	node, term, servesFrom         int
	releasedCount, publishedClosed int
	acknowledgedCounts, expiries   [voterCount]int
	// closedByCount has the closed timestamp of each length of the log.
	closedByCount map[int]int
	replies       map[*modelEntry]func()
	// decided has the outcomes that gateways have sent, and reported the prepares with NeedsOutcome.
	decided, reported txnSet
}

type modelGroup struct {
	voters         [voterCount]modelVoter
	leader         *modelLeadership
	committedCount int
	// shown has every write that a finished read has returned.
	shown txnSet
}

type modelRead struct {
	group            *modelGroup
	timestamp, limit int
	// required has the writes that any client knew of when the read began.
	required, result txnSet
	// The read claims result for every timestamp in [lastChange, validThrough].
	lastChange, validThrough int
}

type freshReadModel struct {
	random          *rand.Rand
	omitted         omittedRule
	time            int
	offsets, clocks [modelNodeCount]int
	groups          [2]*modelGroup
	messages        []func()
	pausedNode      int
	txns            []*modelTxn
	reads           []*modelRead
	// acknowledged also has the commits whose locks are released, since their successors may be acknowledged at once.
	acknowledged                    txnSet
	followerReadCount, skippedCount int
}

func (m *freshReadModel) readClock(node int) int {
	m.clocks[node] = max(m.clocks[node]+1, m.time+m.offsets[node])
	return m.clocks[node]
}

// send delivers a message at any later step, unless it is lost.
func (m *freshReadModel) send(from, to int, receive func()) {
	if m.random.IntN(30) == 0 {
		return
	}
	sentAt := m.clocks[from]
	var deliver func()
	deliver = func() {
		if to == m.pausedNode && from < voterCount {
			m.messages = append(m.messages, deliver)
			return
		}
		m.clocks[to] = max(m.clocks[to], sentAt)
		receive()
	}
	m.messages = append(m.messages, deliver)
}

func (m *freshReadModel) isServing(g *modelGroup, l *modelLeadership) bool {
	leader := &g.voters[l.node]
	return g.leader == l && m.readClock(l.node) > l.servesFrom && leader.appliedCount > 0 &&
		leader.log[leader.appliedCount-1].term == l.term
}

// electLeader does nothing if node lacks a committed entry.
func (m *freshReadModel) electLeader(g *modelGroup, node int) {
	voter, term := &g.voters[node], 1
	if previous := g.leader; previous != nil {
		committed := g.voters[previous.node].log[:g.committedCount]
		if len(voter.log) < len(committed) || !slices.Equal(voter.log[:len(committed)], committed) {
			return
		}
		term = previous.term + 1
	}
	l := &modelLeadership{node: node, term: term, closedByCount: map[int]int{}, replies: map[*modelEntry]func(){}}
	if term > 1 {
		l.servesFrom = m.time + m.offsets[node] + modelMaxOffset
		if m.omitted != awaitEarlierLeases {
			l.servesFrom += modelCommitWait
		}
	}
	g.leader, voter.term, voter.leasedThrough = l, term, 0
	voter.log = append(slices.Clone(voter.log), &modelEntry{term: term})
}

// sendBatch sends the log to the followers, with a grant for some of them.
func (m *freshReadModel) sendBatch(g *modelGroup) {
	l := g.leader
	log, committedCount, published, closed := g.voters[l.node].log, g.committedCount, l.publishedClosed, 0
	if m.isServing(g, l) {
		closed = m.readClock(l.node)
		l.closedByCount[len(log)] = closed
	}
	for node := range voterCount {
		if node == l.node {
			continue
		}
		granted := closed * min(m.random.IntN(8), 1)
		if granted != 0 {
			l.expiries[node] = granted + modelCommitWait
		}
		m.send(l.node, node, func() {
			follower := &g.voters[node]
			if l.term < follower.term || l.term == follower.term && len(log) < len(follower.log) {
				return
			}
			if l.term > follower.term {
				follower.term, follower.leasedThrough = l.term, 0
			}
			follower.log, follower.leasedThrough = log, max(follower.leasedThrough, granted)
			follower.appliedCount, follower.closed = max(follower.appliedCount, committedCount), max(follower.closed, published)
			m.send(node, l.node, func() {
				l.acknowledgedCounts[node] = max(l.acknowledgedCounts[node], len(log))
				if g.leader == l {
					g.committedCount = max(g.committedCount, len(log))
				}
			})
		})
	}
}

func (m *freshReadModel) releaseEntries(g *modelGroup) {
	l, count := g.leader, g.committedCount
	for node, expiry := range l.expiries {
		if m.readClock(l.node) < expiry && m.omitted != releaseAfterHolders {
			count = min(count, l.acknowledgedCounts[node])
		}
	}
	for ; l.releasedCount < count; l.releasedCount++ {
		l.publishedClosed = max(l.publishedClosed, l.closedByCount[l.releasedCount])
	}
	l.publishedClosed = max(l.publishedClosed, l.closedByCount[l.releasedCount])
}

func (m *freshReadModel) applyAtLeader(g *modelGroup) {
	l := g.leader
	for leader := &g.voters[l.node]; leader.appliedCount < l.releasedCount; leader.appliedCount++ {
		if reply := l.replies[leader.log[leader.appliedCount]]; reply != nil {
			reply()
		}
	}
}

// callLeader delivers a request to the present leader of g, which ignores it unless it serves.
func (m *freshReadModel) callLeader(gateway int, g *modelGroup, serve func(*modelLeadership)) {
	l := g.leader
	m.send(gateway, l.node, func() {
		if m.isServing(g, l) {
			serve(l)
		}
	})
}

func (m *freshReadModel) appendEntry(g *modelGroup, txn *modelTxn, isOutcome bool) *modelEntry {
	l := g.leader
	entry := &modelEntry{l.term, m.readClock(l.node), txn, isOutcome}
	g.voters[l.node].log = append(g.voters[l.node].log, entry)
	return entry
}

func (m *freshReadModel) startCommit(gateway int, first *modelGroup) {
	txn := &modelTxn{bit: 1 << len(m.txns), mode: []PrepareMode{OnePhase, Parallel, Global}[m.random.IntN(3)], groups: m.groups[:]}
	if txn.mode != Parallel {
		txn.groups = []*modelGroup{first}
	}
	m.txns = append(m.txns, txn)
	for _, g := range txn.groups {
		m.callLeader(gateway, g, func(l *modelLeadership) {
			entry, needsOutcome := m.appendEntry(g, txn, false), txn.mode == Parallel && m.random.IntN(3) > 0
			if needsOutcome {
				l.reported |= txn.bit
			}
			l.replies[entry] = func() {
				if txn.mode == OnePhase {
					m.acknowledged |= txn.bit
					return
				}
				m.send(l.node, gateway, func() { m.receivePrepareReply(gateway, g, entry, needsOutcome) })
			}
		})
	}
}

func (m *freshReadModel) receivePrepareReply(gateway int, g *modelGroup, entry *modelEntry, needsOutcome bool) {
	txn := entry.txn
	txn.replyCount, txn.highestPrepare = txn.replyCount+1, max(txn.highestPrepare, entry.timestamp)
	if needsOutcome {
		txn.unreported = append(txn.unreported, g)
	}
	switch {
	case txn.replyCount < len(txn.groups):
	case txn.mode == Global:
		// Every node has the record before its copy of the global log passes that timestamp.
		txn.commitTimestamp = m.time + modelMaxOffset + modelTick
	default:
		txn.commitTimestamp = txn.highestPrepare
		m.reportOutcome(gateway, txn)
	}
}

func (m *freshReadModel) reportOutcome(gateway int, txn *modelTxn) {
	awaitedCount := len(txn.unreported)
	if awaitedCount == 0 || m.omitted == reportBeforeRelease {
		m.releaseLocks(gateway, txn)
	}
	if awaitedCount == 0 {
		m.acknowledged |= txn.bit
	}
	for _, g := range txn.unreported {
		m.callLeader(gateway, g, func(l *modelLeadership) {
			l.decided |= txn.bit
			m.send(l.node, gateway, func() {
				if awaitedCount--; awaitedCount == 0 {
					m.acknowledged |= txn.bit
					m.releaseLocks(gateway, txn)
				}
			})
		})
	}
}

func (m *freshReadModel) releaseLocks(gateway int, txn *modelTxn) {
	for _, g := range txn.groups {
		m.callLeader(gateway, g, func(l *modelLeadership) {
			l.decided |= txn.bit
			m.acknowledged |= txn.bit
			m.appendEntry(g, txn, true)
		})
	}
}

// findCommitTimestamp returns the outcome that voter has applied for the prepare at index, or zero.
func (v *modelVoter) findCommitTimestamp(index int) int {
	prepare := v.log[index]
	isOutcome := func(entry *modelEntry) bool { return entry.txn == prepare.txn && entry.isOutcome }
	switch {
	case index >= v.appliedCount:
	case prepare.txn.mode == OnePhase:
		return prepare.timestamp
	case prepare.txn.mode == Global || slices.ContainsFunc(v.log[:v.appliedCount], isOutcome):
		return prepare.txn.commitTimestamp
	}
	return 0
}

func (v *modelVoter) listPrepares(yield func(int, *modelEntry) bool) {
	for index, entry := range v.log {
		if entry.txn != nil && !entry.isOutcome && !yield(index, entry) {
			return
		}
	}
}

func (m *freshReadModel) startRead(gateway int, g *modelGroup, node int) {
	read := &modelRead{group: g, timestamp: m.readClock(gateway), required: m.acknowledged | g.shown}
	read.limit, read.validThrough = max(slices.Max(m.clocks[:]), m.time+slices.Max(m.offsets[:])), read.timestamp
	serve := func() {
		m.clocks[node] = max(m.clocks[node], read.timestamp)
		isLeader := node == g.leader.node
		if isLeader && m.readAtLeader(read) || !isLeader && m.readAtFollower(read, node) {
			g.shown |= read.result
			m.reads = append(m.reads, read)
		}
	}
	if m.random.IntN(4) == 0 {
		m.send(gateway, node, serve)
	} else {
		serve()
	}
}

func (r *modelRead) addWrite(txn *modelTxn, commitTimestamp int) {
	r.result, r.lastChange = r.result|txn.bit, max(r.lastChange, commitTimestamp)
}

// readAtLeader returns false if the read would wait or restart.
func (m *freshReadModel) readAtLeader(read *modelRead) (isServed bool) {
	l := read.group.leader
	leader, observed := &read.group.voters[l.node], m.readClock(l.node)
	for index, prepare := range leader.listPrepares {
		txn, commitTimestamp, preparedAt := prepare.txn, leader.findCommitTimestamp(index), prepare.timestamp
		if l.decided&txn.bit != 0 {
			commitTimestamp = txn.commitTimestamp
		} else if txn.mode == Global {
			preparedAt = commitTimestamp
		}
		isRecent := prepare.timestamp > read.limit-modelCommitWait
		isUnrevealed := isRecent && index >= leader.appliedCount && prepare.timestamp > l.publishedClosed
		isUnreported := l.reported&txn.bit != 0 && (isRecent || m.omitted == skipOnlyRecent)
		switch {
		case commitTimestamp != 0 && commitTimestamp <= read.timestamp:
			read.addWrite(txn, commitTimestamp)
		case commitTimestamp > read.limit, preparedAt > min(observed, read.limit), preparedAt == 0:
		case commitTimestamp == 0 && (isUnrevealed || isUnreported):
			read.validThrough = min(read.validThrough, prepare.timestamp-1)
			m.skippedCount++
		default:
			return false
		}
	}
	return m.isServing(read.group, l) && read.lastChange <= read.validThrough
}

// readAtFollower returns false if the read would go to the leader.
func (m *freshReadModel) readAtFollower(read *modelRead, node int) (isServed bool) {
	follower := &read.group.voters[node]
	if follower.leasedThrough == 0 || follower.leasedThrough <= read.limit-modelCommitWait && m.omitted != checkLeaseExpiry {
		return false
	}
	read.validThrough = min(read.timestamp, follower.leasedThrough)
	shownThrough, horizon := min(read.validThrough, follower.closed), read.limit
	switch m.omitted {
	case showOnlyClosedWrites:
		shownThrough = read.validThrough
	case checkThroughLimit:
		horizon = min(horizon, m.readClock(node))
	}
	for index, prepare := range follower.listPrepares {
		switch commitTimestamp := follower.findCommitTimestamp(index); {
		case index >= follower.appliedCount && m.omitted == checkUnappliedEntries:
		case index >= follower.appliedCount:
			return false
		case commitTimestamp != 0 && commitTimestamp <= shownThrough:
			read.addWrite(prepare.txn, commitTimestamp)
		case max(commitTimestamp, prepare.timestamp) > horizon, commitTimestamp == 0 && prepare.txn.mode == Global:
		case m.omitted == skipOnlyAtLeader && commitTimestamp == 0 && prepare.timestamp > read.limit-modelCommitWait &&
			read.group.leader.reported&^m.acknowledged&prepare.txn.bit != 0:
			// This is as if the gateway reported the outcome to every voter before its acknowledgement.
			read.validThrough = min(read.validThrough, prepare.timestamp-1)
		default:
			return false
		}
	}
	m.followerReadCount++
	return read.lastChange <= read.validThrough
}

func (m *freshReadModel) takeStep() {
	g, gateway, voter := m.groups[m.random.IntN(len(m.groups))], m.random.IntN(modelNodeCount), m.random.IntN(voterCount)
	switch choice := m.random.IntN(400); {
	case choice < 1:
		m.electLeader(g, voter)
	case choice < 2:
		g.voters[voter].leasedThrough = 0 // The follower restarts.
	case choice < 5:
		m.pausedNode = m.random.IntN(4*voterCount) - 3*voterCount
	case choice < 10 && len(m.txns) < 64:
		m.startCommit(gateway, g)
	case choice < 30:
		m.time += modelTick
	case choice < 55:
		m.sendBatch(g)
	case choice < 90:
		m.releaseEntries(g)
	case choice < 120:
		m.applyAtLeader(g)
	case choice < 230:
		m.startRead(gateway, g, voter)
	case len(m.messages) > 0:
		index := m.random.IntN(len(m.messages))
		deliver := m.messages[index]
		m.messages = slices.Delete(m.messages, index, index+1)
		deliver()
	}
}

// checkRead compares read with the commits that the run has ended with.
func (m *freshReadModel) checkRead(read *modelRead) error {
	g, commitWait := read.group, modelCommitWait
	if m.omitted == extendCommitWait {
		commitWait = modelMaxOffset
	}
	var expected txnSet
	for index, prepare := range g.voters[g.leader.node].listPrepares {
		txn, commitTimestamp := prepare.txn, prepare.txn.commitTimestamp
		if txn.mode == OnePhase && index < g.committedCount {
			commitTimestamp = prepare.timestamp
		}
		switch {
		case commitTimestamp == 0:
		case commitTimestamp <= read.lastChange:
			expected |= txn.bit
		case commitTimestamp <= read.validThrough:
			return fmt.Errorf("a read claims no change through %d, but one is at %d", read.validThrough, commitTimestamp)
		case read.required&txn.bit != 0:
			return fmt.Errorf("a read lacks the commit at %d, which a client knew of", commitTimestamp)
		case commitTimestamp+commitWait <= read.limit:
			return fmt.Errorf("a read lacks the commit at %d, whose commit wait had ended", commitTimestamp)
		}
	}
	if read.result != expected {
		return fmt.Errorf("a read has the writes %b, expected %b", read.result, expected)
	}
	return nil
}

func runFreshReadModel(seed int, omitted omittedRule) (*freshReadModel, error) {
	m := &freshReadModel{random: rand.New(rand.NewPCG(uint64(seed), 0)), omitted: omitted, time: 100 * modelTick, pausedNode: -1}
	for node := range m.offsets {
		m.offsets[node] = m.random.IntN(2) * (modelMaxOffset - modelTick) // The logical steps use the rest of the bound.
	}
	for i := range m.groups {
		m.groups[i] = new(modelGroup)
		m.electLeader(m.groups[i], i)
	}
	for range modelStepCount {
		m.takeStep()
	}
	for _, read := range m.reads {
		if err := m.checkRead(read); err != nil {
			return m, fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return m, nil
}

func TestFreshReadModel(t *testing.T) {
	followerReadCount, skippedCount := 0, 0
	for seed := range *modelSeedCount {
		m, err := runFreshReadModel(seed, "")
		if err != nil {
			t.Fatal(err)
		}
		followerReadCount, skippedCount = followerReadCount+m.followerReadCount, skippedCount+m.skippedCount
	}
	t.Logf("%d reads at followers, %d skipped prepares", followerReadCount, skippedCount)
	if min(followerReadCount, skippedCount) < *modelSeedCount {
		t.Error("expected at least one of each per seed")
	}
}

func TestFreshReadModelNeedsEachRule(t *testing.T) {
	const maxSeedCount = 20000
	for _, rule := range []omittedRule{
		releaseAfterHolders, checkUnappliedEntries, showOnlyClosedWrites, checkThroughLimit, skipOnlyAtLeader,
		checkLeaseExpiry, awaitEarlierLeases, extendCommitWait, reportBeforeRelease, skipOnlyRecent,
	} {
		var err error
		for seed := 0; seed < maxSeedCount && err == nil; seed++ {
			_, err = runFreshReadModel(seed, rule)
		}
		if t.Logf("without %q: %v", rule, err); err == nil {
			t.Errorf("no seed fails without the rule %q", rule)
		}
	}
}
