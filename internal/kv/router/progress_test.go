package router

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport"
	"regionsql/internal/transport/link"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// Node 4 answers a scan after 3 s, and confirms that it is running it for the first runDuration of those.
func TestScanOutlastsTheTimeoutOnlyWhileItsReplicaRunsIt(t *testing.T) {
	const timeout, replyDelay = 500 * time.Millisecond, 3 * time.Second
	for name, test := range map[string]struct {
		runDuration time.Duration
		isNearby    bool
	}{
		"leader runs it":         {replyDelay, false},
		"nearby replica runs it": {replyDelay, true},
		"leader lags":            {0, false},
		"leader lags later":      {time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := memnet.New(1)
				router := startRouter(t, network, func(clusterid.NodeID) protocol.Status { return protocol.NotLeader })
				router.leaders.Store(testGroup, clusterid.NodeID(4))
				time.Sleep(time.Second) // The HLC of a new router is ahead of the other clocks.
				replica, startedAt := transporttest.StartWithConfig(t, network, 4, transport.Config{}), time.Now()
				replica.Handle(protocol.MethodRead, func(request transport.Request) {
					time.AfterFunc(replyDelay, func() { codec.EncodeTemporarily(&protocol.Response{}, request.Reply) })
				})
				replica.Handle(protocol.MethodProbeScan, func(request transport.Request) {
					if time.Since(startedAt) < test.runDuration {
						request.Reply([]byte{1})
					} else {
						request.Reply(nil)
					}
				})
				scan := newLargeScan()
				if test.isNearby {
					scan.Nearby = &NearbyReplicas{Nodes: []clusterid.NodeID{4}, fallbackDeadline: startedAt.Add(homeFallbackDelay)}
				}
				err := router.RunCall(t.Context(), scan, kv.StatementOptions{UnavailableTimeout: timeout}, CallOptions{})
				if elapsed := time.Since(startedAt); (err == nil) != (test.runDuration == replyDelay) || elapsed > test.runDuration+timeout {
					t.Errorf("error %v after %v, expected one within %v only if the scan stops running", err, elapsed, test.runDuration+timeout)
				}
			})
		})
	}
}

// Node 4 runs the first scan for 3 s, and neither runs nor answers the second.
func TestProgressOfAScanExtendsNoLaterStatement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, replyDelay = 500 * time.Millisecond, 3 * time.Second
		network := memnet.New(1)
		router := startRouter(t, network, func(clusterid.NodeID) protocol.Status { return protocol.NotLeader })
		router.leaders.Store(testGroup, clusterid.NodeID(4))
		time.Sleep(time.Second) // The HLC of a new router is ahead of the other clocks.
		replica, repliesAt := transporttest.StartWithConfig(t, network, 4, transport.Config{}), time.Now().Add(replyDelay)
		replica.Handle(protocol.MethodRead, func(request transport.Request) {
			if delay := time.Until(repliesAt); delay > 0 {
				time.AfterFunc(delay, func() { codec.EncodeTemporarily(&protocol.Response{}, request.Reply) })
			}
		})
		replica.Handle(protocol.MethodProbeScan, func(request transport.Request) {
			if time.Now().Before(repliesAt) {
				request.Reply([]byte{1})
			} else {
				request.Reply(nil)
			}
		})
		session := router.NewSession(noTransaction{})
		runScan := func() error {
			session.BeginStatement(kv.StatementOptions{UnavailableTimeout: timeout}, new(kv.Stats))
			return session.RunCalls(t.Context(), []*Call{newLargeScan()}, CallOptions{})
		}
		if err := runScan(); err != nil {
			t.Fatal(err)
		}
		startedAt := time.Now()
		if err := runScan(); err == nil || time.Since(startedAt) > timeout {
			t.Errorf("error %v after %v, expected one within %v", err, time.Since(startedAt), timeout)
		}
	})
}

func newLargeScan() *Call {
	span := kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 2}, kvkey.FirstUserKeyspace, 1))
	read := &protocol.ReadRequest{Group: testGroup, Cursors: []protocol.Cursor{{Span: span, Limit: 8 * protocol.MaxInlineScanRows}}}
	return &Call{Request: read, Group: testGroup, Home: 2}
}

func TestLateNearbyReplicaLeavesTimeForTheHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		network.UpdateConditions(transporttest.GetHostName(2), transporttest.GetHostName(1),
			func(conditions *link.Conditions) { conditions.Delay = 90 * time.Millisecond })
		router := startRouter(t, network, func(clusterid.NodeID) protocol.Status { return protocol.OK })
		router.ServeLocally = func(protocol.Request, protocol.Responder) {}
		router.Transport.Connect(2, transport.Foreground)
		time.Sleep(time.Second)
		read := newReplicaRead(time.Now().Add(2*router.Transport.RoundTrip(2) + homeFallbackDelay))
		if err := router.RunCall(t.Context(), read, kv.StatementOptions{UnavailableTimeout: 500 * time.Millisecond}, CallOptions{}); err != nil {
			t.Error(err)
		}
	})
}

// The gateway's own node refuses in no time, so only the delays use up the rest of the timeout.
func TestRetriesDuringATransferEndAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, maxAttemptCount = 500 * time.Millisecond, 100
		session := startRouter(t, memnet.New(1), func(clusterid.NodeID) protocol.Status { return protocol.OK }).NewSession(noTransaction{})
		session.BeginStatement(kv.StatementOptions{UnavailableTimeout: timeout}, new(kv.Stats))
		session.deadline.addWait(timeout * 4 / 5)
		session.deadline.transferSince = time.Now()
		for attempt := 0; session.waitBeforeRetry(t.Context(), 2, attempt) == nil; attempt++ {
			if attempt == maxAttemptCount {
				t.Fatalf("%v of the timeout remain after %d attempts", session.deadline.getRemaining(), attempt)
			}
		}
	})
}
