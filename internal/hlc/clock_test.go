package hlc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
)

const (
	millisecond = time.Millisecond
	maxOffset   = 50 * millisecond
)

// peerClock is a peer as a heartbeat sees it: its offset from true time, and its round trip.
type peerClock struct {
	offset, roundTrip time.Duration
	untrusted         bool
}

var (
	neighbour    = peerClock{roundTrip: millisecond}
	distantPeers = slices.Repeat([]peerClock{{roundTrip: 200 * millisecond}}, 12)
	healthyPeers = append([]peerClock{neighbour, neighbour}, distantPeers...)
)

func runHeartbeatRound(clock *Clock, peers []peerClock) {
	time.Sleep(time.Second)
	measurePeers(clock, peers)
}

func measurePeers(clock *Clock, peers []peerClock) {
	for i, peer := range peers {
		now := time.Now()
		physical := Timestamp(now.UnixNano()).Add(peer.offset - peer.roundTrip/2)
		clock.RecordMeasurement(uint32(i), Measurement{now.Add(-peer.roundTrip), now, physical, !peer.untrusted, Spread{}, false, false})
	}
	clock.EvaluateOffsets()
}

func expectServing(t *testing.T, clock *Clock, expected bool) {
	t.Helper()
	err := clock.Check()
	if (err == nil) != expected || err != nil && pgerror.GetCode(err) != pgerror.RegionUnavailable {
		t.Fatalf("Check() = %v, expected serving = %v", err, expected)
	}
}

func getTrueTime() Timestamp { return Timestamp(time.Now().UnixNano()) }

func TestNowIsUniqueAndIncreasing(t *testing.T) {
	clock := NewClock(maxOffset)
	readings := make([][]Timestamp, 4)
	var group sync.WaitGroup
	for i := range readings {
		group.Go(func() {
			for range 10000 {
				readings[i] = append(readings[i], clock.Now())
			}
			if !slices.IsSorted(readings[i]) {
				t.Error("Now went backwards")
			}
		})
	}
	group.Wait()
	if all := slices.Sorted(slices.Values(slices.Concat(readings...))); len(slices.Compact(all)) != 40000 {
		t.Error("Now returned a timestamp twice")
	}
}

func TestWaitUntil(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		target := clock.Now().Add(41 * millisecond)
		if err := clock.Update(target - 1000); err != nil {
			t.Fatal(err)
		}
		if err := clock.WaitUntil(t.Context(), target); err != nil || clock.Physical() != target {
			t.Fatalf("WaitUntil returned %v at %v from the target", err, clock.Physical().Sub(target))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := clock.WaitUntil(ctx, target.Add(time.Hour)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("WaitUntil = %v, expected the error of its context", err)
		}
	})
}

func TestS2UpdateRejectsTimestampBeyondMaxOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		limit := getTrueTime().Add(maxOffset)
		if clock.Update(limit+1) == nil || clock.Now() != getTrueTime() {
			t.Fatal("a timestamp more than E ahead entered the clock")
		}
		if err := clock.Update(limit); err != nil || clock.Now() <= limit {
			t.Fatalf("a timestamp E ahead did not advance the clock: %v", err)
		}
	})
}

func TestS2StepStopsServingAndNeverEntersTheClock(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour, 60 * millisecond, -60 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			clock := NewClock(maxOffset)
			runHeartbeatRound(clock, healthyPeers)
			beforeStep := clock.Now()
			clock.skew.Store(int64(step))
			for range 3 {
				if now, physical := clock.Now(), clock.Physical(); physical != getTrueTime() || now.Sub(beforeStep) > time.Microsecond {
					t.Fatalf("a step of %v moved Physical by %v and Now by %v", step, physical.Sub(getTrueTime()), now.Sub(beforeStep))
				}
				expectServing(t, clock, false)
				runHeartbeatRound(clock, healthyPeers)
			}
			clock.SetSkew(0)
			clock.EvaluateOffsets()
			runHeartbeatRound(clock, healthyPeers)
			expectServing(t, clock, true)
		})
	}
}

func TestS1ConfirmedStepBackWaitsForIssuedTimestamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		runHeartbeatRound(clock, healthyPeers)
		clock.Now()
		clock.SetSkew(-time.Minute)
		runHeartbeatRound(clock, slices.Repeat([]peerClock{{offset: -time.Minute, roundTrip: millisecond}}, 2))
		// A node that sent no message may have issued timestamps up to MaxOffset higher than this one.
		time.Sleep(time.Minute - time.Second + clock.MaxOffset() - 1)
		expectServing(t, clock, false)
		time.Sleep(time.Nanosecond)
		expectServing(t, clock, true)
		if offset := clock.Physical().Sub(getTrueTime()); offset != -time.Minute {
			t.Fatalf("offset after the confirmed step = %v", offset)
		}
	})
}

func TestS2StepAwayFromADistantPeerIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		peers := []peerClock{neighbour, neighbour, {offset: -20 * millisecond, roundTrip: 200 * millisecond}}
		runHeartbeatRound(clock, peers)
		clock.SetSkew(45 * millisecond)
		runHeartbeatRound(clock, peers)
		expectServing(t, clock, false)
	})
}

func TestS2OffsetVerdicts(t *testing.T) {
	drifted := peerClock{offset: 70 * millisecond, roundTrip: millisecond}
	restarted := peerClock{offset: time.Hour, roundTrip: millisecond, untrusted: true}
	for name, test := range map[string]struct {
		peers   []peerClock
		serving bool
	}{
		"neighbours outvote imprecise peers":    {append([]peerClock{drifted, drifted}, distantPeers...), false},
		"distant peers prove a large offset":    {slices.Repeat([]peerClock{{offset: time.Second, roundTrip: 200 * millisecond}}, 4), false},
		"one bad neighbour of two":              {append([]peerClock{drifted, neighbour}, distantPeers...), true},
		"the only live neighbour is bad":        {append([]peerClock{drifted}, distantPeers...), true},
		"distant peers side with one neighbour": {append([]peerClock{drifted, neighbour}, slices.Repeat([]peerClock{{offset: 60 * millisecond, roundTrip: 200 * millisecond}}, 12)...), false},
		"untrusted peers do not count":          {[]peerClock{restarted, restarted}, true},
		"slow replies prove nothing":            {slices.Repeat([]peerClock{{offset: 400 * millisecond, roundTrip: 800 * millisecond}}, 2), true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := NewClock(maxOffset)
				runHeartbeatRound(clock, test.peers)
				expectServing(t, clock, test.serving)
				runHeartbeatRound(clock, healthyPeers)
				expectServing(t, clock, true)
			})
		})
	}
}

func TestS2RestartedClockNeedsValidation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		clock.SetSkew(-100 * millisecond)
		clock.RequireValidation()
		for _, peers := range [][]peerClock{nil, distantPeers, healthyPeers} {
			runHeartbeatRound(clock, peers)
			expectServing(t, clock, false)
		}
		clock.SetSkew(0)
		runHeartbeatRound(clock, []peerClock{{roundTrip: millisecond, untrusted: true}})
		expectServing(t, clock, true)
	})
}

func TestFloorCoversTimestampsIssuedBeforeRestart(t *testing.T) {
	for stored, wait := range map[time.Duration]time.Duration{-time.Hour: maxOffset, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			clock := NewClock(maxOffset)
			clock.SetFloor(getTrueTime().Add(stored))
			time.Sleep(wait)
			expectServing(t, clock, false)
			time.Sleep(time.Nanosecond)
			expectServing(t, clock, true)
		})
	}
}

// A suspension stops the monotonic clock, so a lease that began before it appears to be valid afterwards.
func TestS3ConfirmedStepForwardOutlastsEarlierLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		runHeartbeatRound(clock, healthyPeers)
		for _, offset := range []time.Duration{time.Minute, time.Hour} {
			clock.SetSkew(offset)
			time.Sleep(MaxLeaseDuration - 1)
			measurePeers(clock, slices.Repeat([]peerClock{{offset: offset, roundTrip: millisecond}}, 2))
			expectServing(t, clock, false)
		}
		time.Sleep(time.Nanosecond)
		clock.EvaluateOffsets()
		expectServing(t, clock, true)
	})
}

// All clocks step forward by 40 ms. The old leader's is confirmed first, and this one after its election.
func TestS3FloorCoversAStepThatPeersAlreadyUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(maxOffset)
		runHeartbeatRound(clock, healthyPeers)
		clock.SetSkew(40 * millisecond)
		time.Sleep(time.Second)
		floor, served := clock.EstablishFloor(), getTrueTime().Add(85*millisecond)
		measurePeers(clock, slices.Repeat([]peerClock{{offset: 40 * millisecond, roundTrip: millisecond}}, 2))
		for range 100 {
			if now := clock.Now(); now > floor && clock.Check() == nil && now <= served {
				t.Fatalf("the new leader serves %v below its predecessor", served.Sub(now))
			}
			time.Sleep(millisecond)
		}
		expectServing(t, clock, true)
	})
}
