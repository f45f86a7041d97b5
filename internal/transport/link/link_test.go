package link

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLossRateAndRetransmissionDelay(t *testing.T) {
	conditions := Conditions{Delay: 50 * time.Millisecond, Loss: 0.01}
	random := rand.New(rand.NewPCG(1, 1))
	for byteCount, expected := range map[int]int{100: 1000, 10 * segmentBytes: 9560} {
		delayedCount := 0
		for range 100000 {
			if delay := conditions.drawLossDelay(byteCount, time.Millisecond, random); delay >= 2*conditions.Delay {
				delayedCount++
			} else if delay != 0 {
				t.Fatalf("a retransmission took %v, less than a round trip", delay)
			}
		}
		if delayedCount < expected*9/10 || delayedCount > expected*11/10 {
			t.Errorf("%d of 100000 writes of %d bytes were delayed, expected about %d", delayedCount, byteCount, expected)
		}
	}
}

func TestLossOnSparseStreamWaitsForRetransmissionTimeout(t *testing.T) {
	conditions := Conditions{Delay: 40 * time.Millisecond, Loss: 0.01}
	random := rand.New(rand.NewPCG(1, 1))
	var delay time.Duration
	for delay == 0 {
		delay = conditions.drawLossDelay(200, time.Second, random)
	}
	if expected := 280 * time.Millisecond; delay != expected {
		t.Errorf("the retransmission took %v, expected %v", delay, expected)
	}
}

// The expected rates, in Mbit/s, are those of one Linux connection with BBR. Time is simulated.
func TestThroughputMatchesTCP(t *testing.T) {
	const duration = 10 * time.Second
	for conditions, expected := range map[Conditions]float64{
		{Delay: 40 * time.Millisecond, Loss: 0.001}: 148, {Delay: 120 * time.Millisecond, Loss: 0.001}: 57,
		{Delay: 40 * time.Millisecond, Loss: 0.01}: 135, {Delay: 120 * time.Millisecond, Loss: 0.01}: 40,
	} {
		var queue Queue
		random, block, start, byteCount := rand.New(rand.NewPCG(1, 1)), make([]byte, 32<<10), time.Unix(0, 0), 0
		for now := start; now.Sub(start) < duration; now = now.Add(time.Millisecond) {
			for data, arrival := queue.Peek(); data != nil && !arrival.After(now); data, arrival = queue.Peek() {
				byteCount += len(data)
				queue.Discard(len(data))
			}
			for queue.Push(block, now, conditions, random) > 0 {
			}
		}
		rate := float64(byteCount) * 8e-6 / duration.Seconds()
		if t.Logf("%+v: %.0f Mbit/s", conditions, rate); rate < expected/1.5 || rate > expected*1.5 {
			t.Errorf("%+v carried %.0f Mbit/s, expected about %.0f", conditions, rate, expected)
		}
	}
}
