// Package link models one direction of a network path as a TCP stream experiences it. The
// in-memory network and the simulator's link shaper share it. It is calibrated against Linux with BBR
// (journal/measurements/separate-machines.md), which does not reduce its rate after a random loss.
package link

import (
	"bytes"
	"math"
	"math/rand/v2"
	"time"

	"regionsql/internal/transport/socket"
)

const (
	segmentBytes = 1448
	// minRetransmissionDelay applies on paths whose round trip is shorter.
	minRetransmissionDelay = 10 * time.Millisecond
	maxRetransmissions     = 6
	// retransmissionTimeoutMargin is the least that Linux's retransmission timeout adds to a round trip.
	retransmissionTimeoutMargin = 200 * time.Millisecond
	// WindowBytes bounds the data that has not arrived. It is half of Linux's default send buffer
	// limit, since TCP also holds data while its acknowledgement returns.
	WindowBytes = 2 << 20
)

// Conditions describe one direction of a path.
type Conditions struct {
	// Delay is the one-way delay.
	Delay time.Duration
	// Jitter is the upper bound of a uniformly distributed extra delay.
	Jitter time.Duration
	// Loss is the probability, from 0 to 1, that a segment is lost.
	Loss float64
	// Blocked holds all data back until it is cleared.
	Blocked bool
}

type chunk struct {
	byteCount int
	arrival   time.Time
}

// Queue holds the data in flight on one stream. It is not safe for concurrent use.
type Queue struct {
	// chunks divides data.
	chunks   []chunk
	data     bytes.Buffer
	lastPush time.Time
	segments socket.SegmentCounts
}

// Push copies as much of data as fits the window, and returns that length.
func (q *Queue) Push(data []byte, now time.Time, conditions Conditions, random *rand.Rand) int {
	data = data[:min(len(data), q.CountFreeBytes())]
	if len(data) == 0 {
		return 0
	}
	lossDelay := conditions.drawLossDelay(len(data), now.Sub(q.lastPush), random)
	q.countSegments(len(data), lossDelay > 0, conditions.Loss)
	delay := conditions.Delay + lossDelay
	if conditions.Jitter > 0 {
		delay += time.Duration(random.Int64N(int64(conditions.Jitter)))
	}
	q.chunks = append(q.chunks, chunk{len(data), now.Add(delay)})
	q.data.Write(data)
	q.lastPush = now
	return len(data)
}

// countSegments counts one lost segment if hasLoss, and the expected share of the others.
func (q *Queue) countSegments(byteCount int, hasLoss bool, loss float64) {
	segmentCount, lostCount := getSegmentCount(byteCount), 0
	if hasLoss {
		lostCount = 1 + int(float64(segmentCount-1)*loss)
	}
	q.segments.Sent += uint32(segmentCount + lostCount)
	q.segments.Retransmitted += uint32(lostCount)
}

func getSegmentCount(byteCount int) int { return (byteCount + segmentBytes - 1) / segmentBytes }

// TakeSegmentCounts returns the counts since its previous call.
func (q *Queue) TakeSegmentCounts() socket.SegmentCounts {
	counts := q.segments
	q.segments = socket.SegmentCounts{}
	return counts
}

// Peek returns the oldest data, or nil, and its arrival time. Later data is never available
// earlier, so a lost segment delays everything behind it.
func (q *Queue) Peek() (data []byte, arrival time.Time) {
	if len(q.chunks) == 0 {
		return nil, time.Time{}
	}
	return q.data.Bytes()[:q.chunks[0].byteCount], q.chunks[0].arrival
}

// Discard removes the first byteCount bytes of the data that Peek returned.
func (q *Queue) Discard(byteCount int) {
	q.data.Next(byteCount)
	q.chunks[0].byteCount -= byteCount
	if q.chunks[0].byteCount == 0 {
		q.chunks = q.chunks[1:]
	}
}

// CountFreeBytes returns how much Push accepts now.
func (q *Queue) CountFreeBytes() int { return WindowBytes - q.data.Len() }

// IsEmpty reports whether no data is in flight.
func (q *Queue) IsEmpty() bool { return len(q.chunks) == 0 }

// drawLossDelay returns the time that retransmissions add to a write. The sender notices a loss
// one round trip after its next segment, which is assumed to follow after the same writeGap as
// this one did, or else by the retransmission timeout. Each repeated loss doubles the wait.
func (c Conditions) drawLossDelay(byteCount int, writeGap time.Duration, random *rand.Rand) time.Duration {
	if c.Loss == 0 {
		return 0
	}
	probability := 1 - math.Pow(1-c.Loss, float64(getSegmentCount(byteCount)))
	roundTrip := 2 * c.Delay
	wait := max(roundTrip+min(writeGap, retransmissionTimeoutMargin), minRetransmissionDelay)
	var total time.Duration
	for i := 0; i < maxRetransmissions && random.Float64() < probability; i++ {
		total += wait << i
		probability = c.Loss
	}
	return total
}
