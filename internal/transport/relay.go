package transport

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
)

// When the link to a peer fails, a third node that still reaches both ends relays their frames. It uses
// its ordinary connections, which usually exist already, so a route is ready by the time that the direct
// link has timed out. A route has one relay, and so no loop.

const (
	// relayProbeInterval is the time between probes of the route in use.
	relayProbeInterval = distantHeartbeatInterval
	// relaySearchInterval is the time between probes of one further candidate, which may be faster.
	relaySearchInterval = time.Second
)

// repeatedSearchTimes are the times after the first search at which all regions are probed again, while
// there is no route. Many candidates may share the failure.
var repeatedSearchTimes = []time.Duration{2 * tickInterval, 4 * tickInterval, 8 * tickInterval, 16 * tickInterval}

var errRelayFailed = errors.New("the relay lost its connection to the node")

// relayedFrame carries a message or a request through a relay.
type relayedFrame struct {
	// node is the destination on the way to the relay, and the source after it.
	node    clusterid.NodeID
	class   Class
	method  Method
	payload []byte
}

func (f *relayedFrame) Code(c *codec.Codec) {
	codec.Uint(c, &f.node)
	codec.Uint(c, &f.class)
	codec.Uint(c, &f.method)
	codec.Bytes(c, &f.payload)
	if f.node == 0 || f.class >= classCount {
		c.Fail()
	}
}

// The last byte of a relay's reply says what became of the request.
const (
	relayAnswered byte = iota
	relayNotSent
	relayUnanswered
)

// route is a relay that has delivered a probe to a peer.
type route struct {
	relay     *peer
	roundTrip time.Duration
}

// relayState is a peer's route, and the search for one.
type relayState struct {
	// route is nil unless the direct link is suspected or has failed.
	route atomic.Pointer[route]
	// hasSearched is set once all candidates have been probed since the last loss of a link or a route.
	hasSearched atomic.Bool
	// These belong to the heartbeat goroutine.
	sinceSearch time.Duration
	searchCount int
	relayedFor  time.Duration
}

// getRoute returns the route that replaces the direct link to p, or nil.
func (p *peer) getRoute() *route {
	if !p.unreachable.Load() {
		return nil
	}
	if current := p.route.Load(); current != nil && !current.relay.unreachable.Load() {
		return current
	}
	return nil
}

// maintainRoute runs once per tick. It looks for a route from halfway through the direct link's timeout.
func (p *peer) maintainRoute() {
	if !p.unreachable.Load() && p.detector.waitTime < p.getTimeout()/2 {
		p.route.Store(nil)
		p.hasSearched.Store(false)
		p.relayedFor = 0
		return
	}
	p.sinceSearch += tickInterval
	hasSearched := p.hasSearched.Swap(true)
	if !hasSearched {
		p.sinceSearch = 0
	}
	if !hasSearched || p.route.Load() == nil && slices.Contains(repeatedSearchTimes, p.sinceSearch) {
		for _, candidate := range p.pickRelayCandidates() {
			p.probeThrough(candidate)
		}
		return
	}
	if current := p.route.Load(); current != nil && p.sinceSearch%relayProbeInterval == 0 {
		p.probeThrough(current.relay)
	}
	if p.sinceSearch%relaySearchInterval == 0 {
		candidates := p.pickRelayCandidates()
		if len(candidates) > 0 {
			p.probeThrough(candidates[rand.IntN(len(candidates))])
		}
	}
	if current := p.getRoute(); current != nil {
		p.relayedFor += tickInterval
		// A restarted peer is often relayed for a moment, until it has been dialed again.
		if p.relayedFor == 2*maxRedialInterval {
			p.transport.config.Logger.Warn("the link to a peer is down; using a relay",
				"peer", p.node, "relay", current.relay.node)
		}
	}
}

// pickRelayCandidates returns the next working peer of each region, ordered by region. Traffic inside a
// region never leaves it: its leases and timeouts do not allow for the distance.
func (p *peer) pickRelayCandidates() (candidates []*peer) {
	t := p.transport
	getRegion := t.config.GetRegion
	localRegion, peerRegion := getRegion(t.identity.Load().node), getRegion(p.node)
	if peerRegion == 0 {
		return nil
	}
	byRegion := map[clusterid.RegionID][]*peer{}
	for _, other := range *t.peers.Load() {
		isWorking := !other.unreachable.Load() && other.detector.waitTime < other.getTimeout()/2
		region := getRegion(other.node)
		if isWorking && (peerRegion != localRegion || region == localRegion) {
			byRegion[region] = append(byRegion[region], other)
		}
	}
	p.searchCount++
	offset := p.searchCount + int(p.node+t.identity.Load().node) // spreads the pairs over the relays
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		peers := byRegion[region]
		slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.node, b.node) })
		candidates = append(candidates, peers[offset%len(peers)])
	}
	return candidates
}

// probeThrough makes relay the route to p if it works, unless the current route is about as fast.
func (p *peer) probeThrough(relay *peer) {
	sentAt := time.Now()
	p.startRelayedCall(relay, Control, methodProbe, nil, func(_ []byte, err error) {
		if err != nil {
			return
		}
		current, probed := p.route.Load(), &route{relay, time.Since(sentAt)}
		if current == nil || probed.roundTrip < current.roundTrip-current.roundTrip/8 {
			p.route.CompareAndSwap(current, probed)
			// This opens the Foreground connections of both hops, so that no request waits for their handshakes.
			p.sendRelayedMessage(relay, Foreground, methodProbe, nil)
		}
	})
}

func (p *peer) dropRoute(relay *peer) {
	if current := p.route.Load(); current != nil && current.relay == relay {
		p.route.CompareAndSwap(current, nil)
		p.hasSearched.Store(false)
	}
}

func (p *peer) sendRelayedMessage(relay *peer, class Class, method Method, payload []byte) {
	setFlag(&relay.used)
	relay.sendDirectMessage(class, methodRelay, codec.Append(nil, &relayedFrame{p.node, class, method, payload}))
}

func (p *peer) startRelayedCall(
	relay *peer, class Class, method Method, payload []byte, done completion,
) (*connection, uint64) {
	setFlag(&relay.used)
	frame := codec.Append(nil, &relayedFrame{p.node, class, method, payload})
	return relay.startDirectCall(class, methodRelay, frame, func(reply []byte, err error) {
		if err == nil {
			reply, err = decodeRelayReply(reply)
		}
		if err == nil {
			setFlag(&p.repliedThroughRelay)
		} else if method == methodProbe {
			p.dropRoute(relay)
		}
		done(reply, err)
	})
}

func decodeRelayReply(reply []byte) ([]byte, error) {
	last := len(reply) - 1
	switch {
	case last >= 0 && reply[last] == relayAnswered:
		return reply[:last:last], nil
	case last >= 0 && reply[last] == relayNotSent:
		return nil, markNotSent(errRelayFailed)
	}
	return nil, errRelayFailed
}

// handleRelay runs on the relay.
func (t *Transport) handleRelay(request Request) {
	var frame relayedFrame
	if err := codec.Decode(request.Payload, &frame); err != nil {
		request.reject(err)
		return
	}
	destination := t.usePeer(frame.node)
	frame.node = request.From
	payload := codec.Append(nil, &frame)
	if request.connection == nil {
		destination.sendDirectMessage(frame.class, methodRelayed, payload)
		return
	}
	destination.startDirectCall(frame.class, methodRelayed, payload, func(reply []byte, err error) {
		status := relayAnswered
		if errors.Is(err, ErrNotSent) {
			status = relayNotSent
		} else if err != nil {
			status = relayUnanswered
		}
		isSent := request.TryReply(append(reply, status))
		if !isSent {
			request.Reply([]byte{relayUnanswered})
		}
	})
}

// handleRelayed runs on the destination. The reply returns through the relay.
func (t *Transport) handleRelayed(request Request) {
	var frame relayedFrame
	err := codec.Decode(request.Payload, &frame)
	if err == nil {
		request.From, request.Payload = frame.node, frame.payload
		err = t.dispatch(frame.method, request)
	}
	if err != nil {
		request.reject(err)
	}
}
