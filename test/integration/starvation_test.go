package integration

import (
	"context"
	"flag"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/transport"
)

var (
	nodesPerRegion = flag.Int("nodes-per-region", 10, "size of the cluster of TestGlobalLogSurvivesStarvedVoters")
	packetCost     = flag.Duration("packet-cost", 600*time.Microsecond, "time that its voters take to receive one write of a peer")
)

// starvedNetwork makes the reads of all of a node's connections take turns on one slow processor.
type starvedNetwork struct {
	transport.Network
	*processor
}

type processor struct {
	mutex     sync.Mutex
	readCost  time.Duration
	busyUntil time.Time
	readCount int
}

func (p *processor) setReadCost(cost time.Duration) (previousReadCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readCost, p.readCount, previousReadCount = cost, 0, p.readCount
	return previousReadCount
}

func (p *processor) scheduleRead() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readCount++
	delay := max(time.Until(p.busyUntil), 0) + p.readCost
	p.busyUntil = time.Now().Add(delay)
	return delay
}

type starvedConn struct {
	net.Conn
	*processor
}

func (c starvedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(c.scheduleRead())
	return count, err
}

type starvedListener struct {
	net.Listener
	*processor
}

func (l starvedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return starvedConn{conn, l.processor}, err
}

func (n starvedNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return starvedListener{listener, n.processor}, err
}

func (n starvedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return starvedConn{conn, n.processor}, err
}

// Three of the five voters restart in turn while none can receive more than one packet per packetCost.
// A leader that every node addresses directly falls behind for good.
func TestGlobalLogSurvivesStarvedVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		processors := map[clusterid.NodeID]*processor{}
		cluster := startFiveRegions(t, *nodesPerRegion, func(id clusterid.NodeID, config *server.Config) {
			if processors[id] == nil {
				processors[id] = new(processor)
			}
			config.Network = starvedNetwork{config.Network, processors[id]}
		})
		gateway := clusterid.NodeID(len(processors))
		voters := cluster.GetServer(gateway).Placement().Host.GetTopology().Groups[clusterid.GlobalGroup].Voters
		writers := startProbes(t, cluster, slices.Repeat([]clusterid.NodeID{gateway}, 8), changePrice)
		for _, voter := range voters {
			processors[voter].setReadCost(*packetCost)
		}
		for _, voter := range voters[:3] {
			cluster.Restart(voter)
			time.Sleep(4 * time.Second)
		}
		writers.takeMaxLatency()
		processors[voters[0]].setReadCost(*packetCost)
		const measuredSeconds = 3
		time.Sleep(measuredSeconds * time.Second)
		t.Logf("the leader receives %d packets a second", processors[voters[0]].setReadCost(0)/measuredSeconds)
		writers.expectMaxLatency("price changes after the restarts", 1500*time.Millisecond)
	})
}
