package hlc

import (
	"testing"
	"testing/synctest"
	"time"
)

// stepInMinority sets the skew of clock and of its two peers, of which trustedCount trust their clocks.
func stepInMinority(clock *Clock, skew time.Duration, trustedCount uint32) {
	clock.SetQuorumCheck(func([]uint32) bool { return false })
	clock.SetSkew(skew)
	for range 5 {
		physical, now := clock.ReadWallClock(), time.Now()
		for peer := range uint32(2) {
			clock.RecordMeasurement(peer+1,
				Measurement{Sent: now, Received: now, Physical: physical, Trusted: peer < trustedCount})
		}
		clock.EvaluateOffsets()
		time.Sleep(time.Second)
	}
}

// The clock is confirmed after each step, but serves only at the time of the quorum.
func TestMinorityConfirmsCorrectionOfItsStepBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(100 * time.Millisecond)
		for _, skew := range []time.Duration{0, -2 * time.Second, 0} {
			stepInMinority(clock, skew, 0)
			if err := clock.Check(); !clock.IsTrusted() || (err == nil) != (skew == 0) {
				t.Errorf("with skew %v, Check returned %v and IsTrusted %t", skew, err, clock.IsTrusted())
			}
		}
	})
}

func TestOneTrustedPeerConfirmsNoStepForwardInMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(100 * time.Millisecond)
		stepInMinority(clock, 0, 2)
		stepInMinority(clock, time.Hour, 1)
		if clock.IsTrusted() {
			t.Error("the clock is trusted after a step forward without a quorum")
		}
	})
}
