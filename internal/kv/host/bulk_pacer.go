package host

import (
	"context"
	"math"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A node reads nothing at a timestamp until it has applied the global log that far, bulk writes included. So the global
// leader starts those slowly, raises their rate while every node keeps its usual lag, and halves it when one falls behind.
// journal/design/bulk-pacing.md has the measurements.
const (
	// The rates are in bytes per second. minBulkRate also applies while a node lags, so no lag stops a writer.
	minBulkRate, initialBulkRate, maxBulkRate = 128e3, 2e6, 100e6
	// The relative rise of the rate per second is bulkRateAcceleration for each second since the last lag, up to maxBulkRateGrowth.
	bulkRateAcceleration, maxBulkRateGrowth = 0.15, 1.6
	// bulkRateHalfLife applies while a node lags, and once no write has waited for bulkRateRetention.
	bulkRateHalfLife, bulkRateRetention = 400 * time.Millisecond, 2 * time.Second

	// maxExcessLag is how far a node may exceed its usual lag. That is its lowest, which rises by a usualLagRiseDivisor of the time.
	maxExcessLag        = 200 * time.Millisecond
	usualLagRiseDivisor = 100
	// A node is not waited for after this much silence, or once it has lagged for maxLaggingDuration more than for
	// half of the remaining time.
	maxAcknowledgementGap = time.Second
	maxLaggingDuration    = 5 * time.Second
	// maxQueueDuration is how long a queue that these writes have formed can take to drain.
	maxQueueDuration = 2 * time.Second
	// proposalRetention bounds the lag that can be measured.
	proposalRetention = 10 * time.Second
)

// bulkPacer limits the bytes that preloaded writes add to the global log. It is safe for concurrent use.
type bulkPacer struct {
	// turn admits one waiter at a time, in the order of arrival.
	turn *semaphore.Weighted
	// noteBacklog is transport.Transport.NoteBacklog.
	noteBacklog func()

	mutex sync.Mutex
	// transactions has a lock for each transaction with waiters. Only its holder waits for turn, so transactions alternate.
	transactions map[protocol.TxnID]*pacedTransaction
	// proposals has at most one entry per tickInterval, oldest first.
	proposals []proposalTime
	nodes     map[clusterid.NodeID]*nodeLag

	// credit is in bytes. One write may overdraw it.
	rate, credit float64
	// congestedSince is zero unless a node lags. uncongestedRate is the rate at that time.
	congestedSince                time.Time
	uncongestedRate               float64
	updatedAt, waitedAt, laggedAt time.Time
}

type pacedTransaction struct {
	lock        *semaphore.Weighted
	waiterCount int
}

type proposalTime struct {
	closed     hlc.Timestamp
	proposedAt time.Time
}

// nodeLag is derived from a node's acknowledgements.
type nodeLag struct {
	closed hlc.Timestamp
	// pendingSince is when the first entry was proposed that the node had not applied.
	receivedAt, pendingSince  time.Time
	usualLag, laggingDuration time.Duration
}

func (n *nodeLag) isLagging(now time.Time) bool {
	overdue := max(now.Sub(n.receivedAt)-protocol.ReportInterval, 0)
	return n.receivedAt.Sub(n.pendingSince)+overdue > n.usualLag+maxExcessLag
}

func newBulkPacer(noteBacklog func()) *bulkPacer {
	return &bulkPacer{
		turn: semaphore.NewWeighted(1), transactions: map[protocol.TxnID]*pacedTransaction{},
		nodes: map[clusterid.NodeID]*nodeLag{}, rate: initialBulkRate, noteBacklog: noteBacklog,
	}
}

// recordProposal receives the closed timestamp of each entry that this node proposes.
func (p *bulkPacer) recordProposal(closed hlc.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if count := len(p.proposals); count > 0 {
		switch age := now.Sub(p.proposals[count-1].proposedAt); {
		case age < tickInterval:
			return
		case age > maxAcknowledgementGap:
			p.proposals = nil // Another node has led meanwhile.
			clear(p.nodes)
		}
	}
	p.proposals = append(p.proposals, proposalTime{closed, now})
	for now.Sub(p.proposals[0].proposedAt) > proposalRetention {
		p.proposals = p.proposals[1:]
	}
}

// recordAcknowledgement receives the closed timestamp of the last entry that node has applied.
func (p *bulkPacer) recordAcknowledgement(node clusterid.NodeID, closed hlc.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, n := time.Now(), p.nodes[node]
	if n == nil {
		if len(p.proposals) == 0 || closed < p.proposals[0].closed {
			return // Its lag is unknown.
		}
		n = &nodeLag{receivedAt: now, pendingSince: now, usualLag: maxAcknowledgementGap}
		p.nodes[node] = n
	}
	elapsed := now.Sub(n.receivedAt)
	if closed < n.closed || closed == n.closed && elapsed < protocol.ReportInterval/2 {
		return // The copy from the slower path.
	}
	if n.isLagging(now) {
		n.laggingDuration = min(n.laggingDuration+min(elapsed, maxAcknowledgementGap), 2*maxLaggingDuration)
	} else {
		n.laggingDuration = max(n.laggingDuration-elapsed/2, 0)
	}
	n.closed, n.receivedAt, n.pendingSince = closed, now, now
	if next := sort.Search(len(p.proposals), func(i int) bool { return p.proposals[i].closed > closed }); next < len(p.proposals) {
		n.pendingSince = p.proposals[next].proposedAt
	}
	n.usualLag = min(n.usualLag+min(elapsed, maxAcknowledgementGap)/usualLagRiseDivisor, now.Sub(n.pendingSince))
}

// lagSummary describes the responding nodes.
type lagSummary struct {
	// isCongested and isOverdue are set if a node has reported a lag, or is late with its report. Those that are too slow
	// to wait for count only if most nodes lag. Otherwise they set hasIgnoredNode.
	isCongested, isOverdue, hasIgnoredNode bool
}

func (p *bulkPacer) summarizeLagsLocked(now time.Time) (summary lagSummary) {
	respondingCount, laggingCount := 0, 0
	for _, n := range p.nodes {
		if now.Sub(n.receivedAt) > maxAcknowledgementGap {
			continue
		}
		respondingCount++
		hasReportedLag := n.isLagging(n.receivedAt)
		if hasReportedLag {
			laggingCount++
		}
		if n.laggingDuration >= maxLaggingDuration {
			summary.hasIgnoredNode = summary.hasIgnoredNode || hasReportedLag
		} else if n.isLagging(now) {
			summary.isCongested, summary.isOverdue = summary.isCongested || hasReportedLag, true
		}
	}
	summary.isCongested = summary.isCongested || 2*laggingCount > respondingCount
	return summary
}

// tryTakeCredit charges byteCount unless the credit is overdrawn. hasWaited is set if the caller's last try failed.
func (p *bulkPacer) tryTakeCredit(byteCount int, hasWaited bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(p.updatedAt) >= tickInterval {
		p.updateCreditLocked(now, hasWaited)
	}
	if p.credit < 0 {
		return false
	}
	p.credit -= float64(byteCount)
	return true
}

func (p *bulkPacer) updateCreditLocked(now time.Time, hasWaited bool) {
	elapsed, lags := now.Sub(p.updatedAt), p.summarizeLagsLocked(now)
	getDecay := func(duration time.Duration) float64 {
		return math.Exp2(-duration.Seconds() / bulkRateHalfLife.Seconds())
	}
	if unusedDuration := now.Sub(p.waitedAt) - bulkRateRetention; unusedDuration > 0 {
		// What the nodes could follow earlier says little about the present.
		p.rate = initialBulkRate + (p.rate-initialBulkRate)*getDecay(min(unusedDuration, elapsed))
	}
	if elapsed > bulkRateRetention {
		p.congestedSince = time.Time{}
	}
	switch {
	case lags.isCongested && p.congestedSince.IsZero():
		p.congestedSince, p.uncongestedRate, p.rate = now, p.rate, p.rate/2
	case lags.isCongested:
		p.rate *= getDecay(min(elapsed, bulkRateHalfLife) / 2)
	case !p.congestedSince.IsZero():
		if lags.hasIgnoredNode && now.Sub(p.congestedSince) > maxQueueDuration {
			p.rate = p.uncongestedRate // The writes were not the cause.
		} else {
			p.laggedAt = now
		}
		p.congestedSince = time.Time{}
	case hasWaited && !lags.isOverdue:
		growth := min(bulkRateAcceleration*now.Sub(p.laggedAt).Seconds(), maxBulkRateGrowth)
		p.rate *= 1 + growth*min(elapsed, 2*tickInterval).Seconds()
	}
	p.rate = min(max(p.rate, minBulkRate), maxBulkRate)
	rate := p.rate
	if lags.isCongested || lags.isOverdue {
		rate = minBulkRate
	}
	p.credit, p.updatedAt = min(p.credit+rate*elapsed.Seconds(), p.rate*(4*tickInterval).Seconds()), now
	if hasWaited {
		p.waitedAt = now
	}
	// A change of leader would repeat the staged writes. A lag that outlasts every queue may come from this node's network.
	if hasWaited && (p.congestedSince.IsZero() || now.Sub(p.congestedSince) < maxQueueDuration) {
		p.noteBacklog()
	}
}

// waitForTurn reports whether txn may add byteCount bytes to the log. It fails once ctx ends or isLeading returns false.
func (p *bulkPacer) waitForTurn(ctx context.Context, txn protocol.TxnID, byteCount int, isLeading func() bool) bool {
	transactionLock := p.updateWaiterCount(txn, 1)
	defer p.updateWaiterCount(txn, -1)
	for _, lock := range []*semaphore.Weighted{transactionLock, p.turn} {
		if lock.Acquire(ctx, 1) != nil {
			return false
		}
		defer lock.Release(1)
	}
	for hasWaited := false; isLeading(); hasWaited = true {
		if p.tryTakeCredit(byteCount, hasWaited) {
			return true
		}
		if ctxtime.Sleep(ctx, tickInterval) != nil {
			break
		}
	}
	return false
}

func (p *bulkPacer) updateWaiterCount(txn protocol.TxnID, change int) (transactionLock *semaphore.Weighted) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	paced := p.transactions[txn]
	if paced == nil {
		paced = &pacedTransaction{lock: semaphore.NewWeighted(1)}
		p.transactions[txn] = paced
	}
	if paced.waiterCount += change; paced.waiterCount == 0 {
		delete(p.transactions, txn)
	}
	return paced.lock
}
