package transport

import (
	"sync/atomic"

	"regionsql/internal/transport/socket"
)

// Packet loss is read from TCP's own count of retransmissions. In round trips it looks like the pauses of a busy
// machine.

// lossRate is in thousandths.
type lossRate uint32

const (
	// Each sample keeps lossDecay of the earlier counts, and at most lossWindowSegmentCount segments.
	lossDecay              = 0.9
	lossWindowSegmentCount = 300
	// priorSegmentCount delivered segments are assumed, so that one loss on an idle link is no high rate.
	priorSegmentCount = 50
)

// lossEstimator estimates the recent loss of what this node sends to one peer in its region.
type lossEstimator struct {
	rate atomic.Uint32
	// These belong to the heartbeat goroutine.
	sentCount, retransmittedCount float64
}

func (e *lossEstimator) getRate() lossRate { return lossRate(e.rate.Load()) }

func (e *lossEstimator) addCounts(counts socket.SegmentCounts) {
	e.sentCount += float64(counts.Sent)
	e.retransmittedCount += float64(counts.Retransmitted)
}

// endSample follows addCounts of all connections with the peer.
func (e *lossEstimator) endSample() {
	e.rate.Store(uint32(1000 * e.retransmittedCount / (e.sentCount + priorSegmentCount)))
	weight := min(lossDecay, lossWindowSegmentCount/(e.sentCount+1))
	e.sentCount *= weight
	e.retransmittedCount *= weight
}

// sampleLoss runs once per keepalive interval, before the connections' hasWritten is cleared.
func sampleLoss(connections []*connection) {
	estimators := map[*lossEstimator]bool{}
	for _, c := range connections {
		if c.hasWritten.Load() && c.isInLocalRegion() {
			c.traffic.loss.addCounts(c.stream.socket.TakeSegmentCounts())
			estimators[&c.traffic.loss] = true
		}
	}
	for estimator := range estimators {
		estimator.endSample()
	}
}
