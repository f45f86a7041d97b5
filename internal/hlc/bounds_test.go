package hlc

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const undetectedStep = 2 * maxOffset / stepToleranceDivisor

var (
	slowNeighbour = peerClock{offset: -30 * millisecond, roundTrip: millisecond}
	fastNeighbour = peerClock{offset: 15 * millisecond, roundTrip: millisecond}
)

// expectOffsets checks Now and GetUncertaintyLimit against true time, to within a neighbour's round trip.
func expectOffsets(t *testing.T, clock *Clock, expectedNow, expectedLimit time.Duration) {
	t.Helper()
	now, limit := clock.Now().Sub(getTrueTime()), clock.GetUncertaintyLimit().Sub(getTrueTime())
	if (now-expectedNow).Abs() > millisecond || (limit-expectedLimit).Abs() > millisecond {
		t.Errorf("Now is at %v and the limit at %v, expected %v and %v", now, limit, expectedNow, expectedLimit)
	}
}

func TestS2BoundsIgnoreWrongClocks(t *testing.T) {
	for name, test := range map[string]struct {
		peers      []peerClock
		now, limit time.Duration
	}{
		"correct neighbours": {[]peerClock{slowNeighbour, fastNeighbour}, 15*millisecond - undetectedStep, 20*millisecond + undetectedStep},
		"untrusted neighbours": {[]peerClock{
			{offset: -30 * millisecond, untrusted: true}, {offset: 15 * millisecond, untrusted: true}}, 0, maxOffset + undetectedStep},
		"a neighbour more than E behind": {[]peerClock{neighbour, neighbour, {offset: -60 * millisecond}}, 0, maxOffset + undetectedStep},
		"a neighbour more than E ahead":  {[]peerClock{neighbour, neighbour, {offset: 60 * millisecond}}, 0, maxOffset + undetectedStep},
		"a neighbour more than E behind a distant peer": {[]peerClock{
			slowNeighbour, {offset: 40 * millisecond, roundTrip: 160 * millisecond}}, 0, 45 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := NewClock(maxOffset)
				runHeartbeatRound(clock, test.peers)
				expectServing(t, clock, true)
				expectOffsets(t, clock, test.now, test.limit)
			})
		})
	}
}

func TestS2BoundsEndWithTheirReadings(t *testing.T) {
	recordBoth := func(clock *Clock, slowOffset, fastOffset time.Duration, isTrusted bool) {
		for peer, offset := range []time.Duration{slowOffset, fastOffset} {
			clock.RecordMeasurement(uint32(peer), Measurement{time.Now(), time.Now(), getTrueTime().Add(offset), isTrusted, Spread{}, false, false})
		}
	}
	for name, invalidate := range map[string]func(*Clock){
		"expiry":            func(*Clock) { time.Sleep(referenceLifetime) },
		"peers stepped":     func(clock *Clock) { recordBoth(clock, 0, 0, true) },
		"peers distrustful": func(clock *Clock) { recordBoth(clock, slowNeighbour.offset, fastNeighbour.offset, false) },
		"local step": func(clock *Clock) {
			clock.SetSkew(time.Hour)
			_ = clock.Update(getTrueTime()) // Only messages advance it now.
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := NewClock(maxOffset)
				runHeartbeatRound(clock, []peerClock{slowNeighbour, fastNeighbour, neighbour})
				if !slices.Equal(slices.Sorted(slices.Values(clock.ListReferences())), []uint32{0, 1}) {
					t.Error("the references are not peers 0 and 1")
				}
				invalidate(clock)
				expectOffsets(t, clock, 0, maxOffset+undetectedStep)
			})
		})
	}
}

// The peer's clock is slewed by 1/12 one way and this one the other way, or neither is. Each message
// takes an arbitrary time.
func TestS1BoundsHoldUnderDriftAndAsymmetry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			clock, start := NewClock(maxOffset), time.Now()
			offset := drawDuration(maxOffset) - maxOffset/2
			relativeRate := []float64{11.0 / 13, 1, 13.0 / 11}[random.IntN(3)]
			readPeer := func() Timestamp {
				return getTrueTime().Add(offset + time.Duration((relativeRate-1)*float64(time.Since(start))))
			}
			sleepAndCheck := func(limit time.Duration) {
				time.Sleep(time.Microsecond + drawDuration(limit>>random.IntN(8)).Truncate(time.Microsecond))
				if excess := clock.Now().Sub(max(readPeer().Add(-undetectedStep), getTrueTime())); excess > 0 {
					t.Fatalf("Now is %v ahead of the fastest clock", excess)
				}
				if deficit := min(readPeer(), getTrueTime()).Add(maxOffset + undetectedStep).Sub(clock.GetUncertaintyLimit()); deficit > 0 {
					t.Fatalf("a third clock may be %v ahead of the limit", deficit)
				}
			}
			for range 10 {
				sent := time.Now()
				sleepAndCheck(40 * millisecond)
				reading := readPeer()
				sleepAndCheck(40 * millisecond)
				clock.RecordMeasurement(1, Measurement{sent, time.Now(), reading, true, Spread{}, false, false})
				sleepAndCheck(400 * millisecond)
			}
		})
	}
}
