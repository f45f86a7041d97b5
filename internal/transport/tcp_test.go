package transport_test

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"regionsql/internal/certs/certstest"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/testutil"
	"regionsql/internal/transport"
)

// startTCPPair returns node 1, which reaches the echo handler of node 2 at address over loopback.
func startTCPPair(t testing.TB, clientTLS, serverTLS *tls.Config) (client *transport.Transport, address string) {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	start := func(node clusterid.NodeID, config *tls.Config) *transport.Transport {
		endpoint := transport.New(transport.Config{Clock: hlc.NewClock(maxOffset), TLS: config,
			Resolve: func(clusterid.NodeID) string { return listener.Addr().String() }})
		endpoint.SetIdentity("test", node)
		t.Cleanup(endpoint.Close)
		return endpoint
	}
	server := start(2, serverTLS)
	server.HandleAnonymous(methodEcho, echoRequest)
	server.Serve(listener)
	return start(1, clientTLS), listener.Addr().String()
}

// The calls are anonymous so that no heartbeat timeout can fail them on a loaded machine.
func TestPayloadsLargerThanSocketBuffers(t *testing.T) {
	for _, config := range []*tls.Config{nil, certstest.NewNode(t).PeerConfig()} {
		client, address := startTCPPair(t, config, config)
		for _, size := range []int{1, 24 << 20} {
			payload := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
			if reply, err := client.CallAddress(t.Context(), address, methodEcho, payload); string(reply) != string(payload) {
				t.Errorf("TLS %v: echo of %d bytes returned %d bytes, %v", config != nil, size, len(reply), err)
			}
		}
	}
}

func TestTLSRefusesPeersWithoutTheClusterCertificate(t *testing.T) {
	member, foreign := certstest.NewNode(t).PeerConfig(), certstest.NewNode(t).PeerConfig()
	foreign.VerifyConnection = nil // Only the member's check is under test.
	for name, configs := range map[string][2]*tls.Config{
		"foreign client":             {foreign, member},
		"foreign server":             {member, foreign},
		"client without certificate": {{InsecureSkipVerify: true}, member},
		"plain client":               {nil, member},
		"plain server":               {member, nil},
	} {
		t.Run(name, func(t *testing.T) {
			client, _ := startTCPPair(t, configs[0], configs[1])
			expectNotSent(t, client, 2, methodEcho)
		})
	}
}

// BenchmarkCall reports the CPU time of both sides for an echo of 128 bytes over loopback.
func BenchmarkCall(b *testing.B) {
	for _, config := range []*tls.Config{nil, certstest.NewNode(b).PeerConfig()} {
		for _, callerCount := range []int{1, 8, 64} {
			b.Run(fmt.Sprintf("tls=%v/callers=%d", config != nil, callerCount), func(b *testing.B) {
				client, _ := startTCPPair(b, config, config)
				payload := make([]byte, 128)
				var started atomic.Int64
				var callers sync.WaitGroup
				before := testutil.GetCPUTime(b)
				for range callerCount {
					callers.Go(func() {
						for started.Add(1) <= int64(b.N) {
							if _, err := client.Call(b.Context(), 2, transport.Foreground, methodEcho, payload); err != nil {
								b.Error(err)
								return
							}
						}
					})
				}
				callers.Wait()
				b.ReportMetric(float64(testutil.GetCPUTime(b)-before)/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(client.GetStats()[0].WriteCount)/float64(b.N), "writes/op")
			})
		}
	}
}
