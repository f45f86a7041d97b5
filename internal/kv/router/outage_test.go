package router

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// countingBuilder counts the attempts of a read of testGroup.
type countingBuilder struct{ attemptCount int }

func (b *countingBuilder) BuildRequest() protocol.Request {
	b.attemptCount++
	return &protocol.ReadRequest{Group: testGroup}
}

func TestCallToACutOffRegionWaitsWithoutPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		router := startRouter(t, network, func(clusterid.NodeID) protocol.Status { return protocol.OK })
		for _, voter := range router.GetTopology().Groups[testGroup].Voters {
			network.SetBlocked(transporttest.GetHostName(1), transporttest.GetHostName(voter), true)
		}
		for !router.areVotersUnreachable(testGroup) {
			time.Sleep(100 * time.Millisecond)
		}
		runRead := func() (attemptCount int, duration time.Duration, err error) {
			builder, startedAt := new(countingBuilder), time.Now()
			err = router.RunCall(t.Context(), &Call{Builder: builder, Home: 2}, kv.StatementOptions{}, CallOptions{})
			return builder.attemptCount, time.Since(startedAt), err
		}
		attemptCount, duration, err := runRead()
		if pgerror.GetCode(err) != pgerror.RegionUnavailable || attemptCount > 7 ||
			duration > DefaultUnavailableTimeout || duration < DefaultUnavailableTimeout-2*maxRetryDelay {
			t.Errorf("error %v after %v and %d attempts, expected 58R01 at the timeout and at most 7", err, duration, attemptCount)
		}

		network.Heal()
		reachableAt := make(chan time.Time)
		go func() {
			for router.areVotersUnreachable(testGroup) {
				time.Sleep(time.Millisecond)
			}
			reachableAt <- time.Now()
		}()
		_, _, err = runRead()
		if delay := time.Since(<-reachableAt); err != nil || delay > maxRetryDelay {
			t.Errorf("error %v, %v after a voter became reachable", err, delay)
		}
	})
}
