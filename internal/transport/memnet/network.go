// Package memnet is an in-memory network with delay, loss, partitions and connection resets. It
// starts no goroutines and works inside a testing/synctest bubble.
package memnet

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"regionsql/internal/transport/link"
)

const (
	acceptBacklog      = 1024
	firstEphemeralPort = 32768
)

type path struct{ from, to string }

// Network connects named hosts. Paths have no delay and no loss until they are configured.
type Network struct {
	mutex      sync.Mutex // also guards every pipe
	random     *rand.Rand
	conditions map[path]link.Conditions
	listeners  map[address]*listener
	pipes      map[*pipe]struct{}
	nextPort   int
	// writesUntilBlackhole holds the arguments of BlackholeConnection.
	writesUntilBlackhole map[string]int
	uplinks              map[string]*uplink
}

// uplink is the one queue through which a host with a limited bandwidth sends.
type uplink struct {
	bytesPerSecond int
	busyUntil      time.Time
}

// transmit returns the time until byteCount further bytes have left. u may be nil.
func (u *uplink) transmit(byteCount int) time.Duration {
	if u == nil {
		return 0
	}
	delay := max(time.Until(u.busyUntil), 0) + time.Duration(byteCount)*time.Second/time.Duration(u.bytesPerSecond)
	u.busyUntil = time.Now().Add(delay)
	return delay
}

// New returns an empty network whose loss and jitter are drawn from seed.
func New(seed uint64) *Network {
	return &Network{
		random:               rand.New(rand.NewPCG(seed, 0)),
		conditions:           make(map[path]link.Conditions),
		listeners:            make(map[address]*listener),
		pipes:                make(map[*pipe]struct{}),
		nextPort:             firstEphemeralPort,
		writesUntilBlackhole: make(map[string]int),
		uplinks:              make(map[string]*uplink),
	}
}

// UpdateConditions changes the conditions of the direction from one host to another.
func (n *Network) UpdateConditions(from, to string, update func(*link.Conditions)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := path{from, to}
	conditions := n.conditions[key]
	wasBlocked := conditions.Blocked
	update(&conditions)
	n.conditions[key] = conditions
	if wasBlocked && !conditions.Blocked {
		for p := range n.pipes {
			if p.path == key {
				p.readable.Broadcast()
			}
		}
	}
}

// SetRoundTrip sets the delay of both directions between two hosts to half of roundTrip.
func (n *Network) SetRoundTrip(first, second string, roundTrip time.Duration) {
	setDelay := func(conditions *link.Conditions) { conditions.Delay = roundTrip / 2 }
	n.UpdateConditions(first, second, setDelay)
	n.UpdateConditions(second, first, setDelay)
}

// SetBandwidth limits what host sends on all its connections together. Paths without a delay, such as clients',
// do not count.
func (n *Network) SetBandwidth(host string, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.uplinks[host] = &uplink{bytesPerSecond: bytesPerSecond}
}

// SetBlocked blocks or unblocks the direction from one host to another.
func (n *Network) SetBlocked(from, to string, blocked bool) {
	n.UpdateConditions(from, to, func(conditions *link.Conditions) { conditions.Blocked = blocked })
}

// Heal unblocks every path.
func (n *Network) Heal() {
	n.mutex.Lock()
	paths := slices.Collect(maps.Keys(n.conditions))
	n.mutex.Unlock()
	for _, key := range paths {
		n.SetBlocked(key.from, key.to, false)
	}
}

// ResetConnections breaks every connection of host, and discards its data in flight.
func (n *Network) ResetConnections(host string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for p := range n.pipes {
		if p.path.from == host || p.path.to == host {
			p.breakLocked(syscall.ECONNRESET)
		}
	}
}

// BlackholeConnection makes the connection that carries the writeCount-th next write of host drop all
// its data, in both directions and without an error. Paths without a delay, such as clients', do not count.
func (n *Network) BlackholeConnection(host string, writeCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.writesUntilBlackhole[host] = writeCount
}

func (n *Network) maybeBlackholeLocked(written *pipe) {
	host := written.path.from
	if len(n.writesUntilBlackhole) == 0 || n.writesUntilBlackhole[host] == 0 || n.conditions[written.path].Delay == 0 {
		return
	}
	n.writesUntilBlackhole[host]--
	if n.writesUntilBlackhole[host] > 0 {
		return
	}
	delete(n.writesUntilBlackhole, host)
	for p := range n.pipes {
		p.isBlackholed = p.isBlackholed || p.port == written.port
	}
}

// Host is the network as seen from one host. It implements transport.Network.
type Host struct {
	network *Network
	name    string
}

// Host returns the host called name. By convention its addresses are "name:port".
func (n *Network) Host(name string) Host { return Host{n, name} }

// Listen listens at listenAddress. Port 0 selects an unused port.
func (h Host) Listen(listenAddress string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	local := address(listenAddress)
	if host, port, err := net.SplitHostPort(listenAddress); err == nil && port == "0" {
		local = n.allocateAddressLocked(host)
	}
	if n.listeners[local] != nil {
		return nil, fmt.Errorf("listen %s: %w", local, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: local, connections: make(chan *connection, acceptBacklog)}
	n.listeners[local] = l
	return l, nil
}

// Dial connects to remoteAddress without delay. Across a blocked path it succeeds, and the data waits.
func (h Host) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[address(remoteAddress)]
	if l == nil || len(l.connections) == acceptBacklog {
		return nil, fmt.Errorf("dial %s: %w", remoteAddress, syscall.ECONNREFUSED)
	}
	local := n.allocateAddressLocked(h.name)
	forward, backward := n.newPipeLocked(path{h.name, l.host.name}), n.newPipeLocked(path{l.host.name, h.name})
	l.connections <- &connection{input: forward, output: backward, local: l.address, remote: local}
	return &connection{input: backward, output: forward, local: local, remote: l.address}, nil
}

func (n *Network) allocateAddressLocked(host string) address {
	n.nextPort++
	return address(net.JoinHostPort(host, strconv.Itoa(n.nextPort)))
}

type address string

func (address) Network() string  { return "memnet" }
func (a address) String() string { return string(a) }

type listener struct {
	host        Host
	address     address
	connections chan *connection
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.connections; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[l.address] != l {
		return net.ErrClosed
	}
	delete(n.listeners, l.address)
	close(l.connections)
	for c := range l.connections {
		c.closeLocked()
	}
	return nil
}
