package hlc

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// regionOffset exceeds maxOffset, but the round trip to a distant voter is too long to prove that.
const regionOffset = 90 * millisecond

// startClock returns the unvalidated clock of one of three global voters. Peers 0 and 1 are its neighbours, and peers 2
// and 3 are the other voters.
func startClock(skew time.Duration) *Clock {
	clock := NewClock(maxOffset)
	clock.SetSkew(skew)
	clock.ReadWallClock()
	time.Sleep(time.Second)
	clock.RequireValidation()
	clock.SetQuorumCheck(func(peers []uint32) bool { return slices.Contains(peers, 2) || slices.Contains(peers, 3) })
	return clock
}

func listPeers(isTrusted bool, neighbourOffset time.Duration, voterOffsets ...time.Duration) []peerClock {
	peers := slices.Repeat([]peerClock{{neighbourOffset, millisecond, !isTrusted}}, 2)
	for _, offset := range voterOffsets {
		peers = append(peers, peerClock{offset, 90 * millisecond, !isTrusted})
	}
	return peers
}

func TestS2StartNeedsTheAgreementOfAReachableQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		skew    time.Duration
		peers   []peerClock
		serving bool
	}{
		"minority that starts with the others": {regionOffset, listPeers(false, regionOffset, 0, 0), false},
		"minority with confirmed neighbours":   {regionOffset, listPeers(true, regionOffset, 0, 0), false},
		"one of two reachable regions":         {regionOffset, listPeers(false, regionOffset, 0), false},
		"majority":                             {0, listPeers(false, 0, 0, regionOffset), true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := startClock(test.skew)
				runHeartbeatRound(clock, test.peers)
				expectServing(t, clock, test.serving)
			})
		})
	}
}

// The first peer is within E of this clock, and completes its quorum.
func TestS2QuorumOfTwoStartsUnlessTheThirdClockMayServe(t *testing.T) {
	for name, test := range map[string]struct {
		third     peerClock
		isServing bool
	}{
		"beyond E from both":  {peerClock{100 * millisecond, millisecond, true}, true},
		"within E of a peer":  {peerClock{90 * millisecond, millisecond, true}, false},
		"imprecisely sampled": {peerClock{100 * millisecond, 20 * millisecond, true}, false},
		"serving":             {peerClock{100 * millisecond, millisecond, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := startClock(0)
				clock.SetQuorumCheck(func(peers []uint32) bool { return len(peers) > 0 })
				runHeartbeatRound(clock, []peerClock{{45 * millisecond, millisecond, true}, test.third})
				expectServing(t, clock, test.isServing)
			})
		})
	}
}

func TestS2ClockConfirmedWithoutQuorumIsValidatedAgain(t *testing.T) {
	for _, skew := range []time.Duration{0, regionOffset} {
		synctest.Test(t, func(t *testing.T) {
			clock := startClock(skew)
			runHeartbeatRound(clock, listPeers(false, skew))
			expectServing(t, clock, true)
			runHeartbeatRound(clock, listPeers(true, skew, 0, 0))
			expectServing(t, clock, skew == 0)
			if skew == 0 { // A clock with which a quorum has agreed yields only to proof.
				runHeartbeatRound(clock, listPeers(true, 0, regionOffset, regionOffset))
				expectServing(t, clock, true)
			}
		})
	}
}
