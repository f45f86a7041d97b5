package sideload

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

const (
	methodPiece transport.Method = 16 + iota
	methodCondensed

	receiverNode clusterid.NodeID = 2
	roundTrip                     = 100 * time.Millisecond
)

type testPair struct {
	*testing.T
	sender, receiver *Endpoint
	delivered        chan []byte
}

func runPair(t *testing.T, test func(*testPair)) {
	synctest.Test(t, func(t *testing.T) {
		network, p := memnet.New(1), &testPair{T: t, delivered: make(chan []byte, 16)}
		network.SetRoundTrip(transporttest.GetHostName(1), transporttest.GetHostName(receiverNode), roundTrip)
		p.sender = p.newEndpoint(transporttest.Start(t, network, 1, hlc.NewClock(time.Second)))
		p.receiver = p.newEndpoint(transporttest.Start(t, network, receiverNode, hlc.NewClock(time.Second)))
		test(p)
	})
}

func (p *testPair) newEndpoint(network *transport.Transport) *Endpoint {
	endpoint, err := NewEndpoint(p.Context(), Config{network, methodPiece, methodCondensed, func(request transport.Request) { p.delivered <- request.Payload }})
	if err != nil {
		p.Fatal(err)
	}
	return endpoint
}

// send requires that little of message travels on the ordered connection.
func (p *testPair) send(message []byte, copyCount int) {
	p.Helper()
	condensed := p.sender.Condense(receiverNode, message, copyCount)
	if condensed == nil || len(condensed) > 200 {
		p.Fatalf("a message of %d bytes was condensed to %d", len(message), len(condensed))
	}
	for range copyCount {
		p.sender.config.Transport.Send(receiverNode, transport.Log, methodCondensed, condensed)
	}
}

func (p *testPair) expectDeliveries(expected ...[]byte) {
	p.Helper()
	time.Sleep(2 * inactivityTimeout)
	if len(p.delivered) != len(expected) {
		p.Fatalf("%d messages were delivered, expected %d", len(p.delivered), len(expected))
	}
	for i, message := range expected {
		if !bytes.Equal(<-p.delivered, message) {
			p.Errorf("message %d differs from the one sent", i)
		}
	}
}

// preloadMessage returns a message that contains a preloaded payload.
func (p *testPair) preloadMessage(seed byte, byteCount int) []byte {
	payload := generateBytes(seed, byteCount)
	return slices.Concat([]byte("head"), p.sender.Preload([]clusterid.NodeID{receiverNode}, payload), []byte("gap"), payload, []byte("tail"))
}

func (p *testPair) countRetainedBytes() int {
	p.sender.senderMutex.Lock()
	defer p.sender.senderMutex.Unlock()
	p.receiver.receiverMutex.Lock()
	defer p.receiver.receiverMutex.Unlock()
	return p.sender.preloads.byteCount + p.receiver.pieces.byteCount
}

func generateBytes(seed byte, count int) []byte {
	data := make([]byte, count)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestMessagesAreRestoredInOrder(t *testing.T) {
	runPair(t, func(p *testPair) {
		preloaded := slices.Concat(p.preloadMessage(1, 3*maxPieceBytes+1), p.preloadMessage(2, 10))
		sentBytes := p.sender.config.Transport.GetStats()[0].SentBytes
		p.send(preloaded, 2)
		p.expectDeliveries(preloaded, preloaded)
		if addedBytes := p.sender.config.Transport.GetStats()[0].SentBytes - sentBytes; addedBytes >= maxPieceBytes {
			t.Errorf("%d bytes were sent after the preload", addedBytes)
		}

		large, small := generateBytes(3, 20*maxPieceBytes), p.preloadMessage(4, 1000)
		p.send(large, 1)
		p.send(small, 1)
		p.expectDeliveries(large, small)
		if byteCount := p.countRetainedBytes(); byteCount != 0 {
			t.Errorf("%d bytes are retained after delivery", byteCount)
		}
	})
}

func TestS15MessageWithLostPieceIsDroppedAndSentAgainInFull(t *testing.T) {
	runPair(t, func(p *testPair) {
		message := p.preloadMessage(1, 2*maxPieceBytes)
		p.receiver = p.newEndpoint(p.receiver.config.Transport)
		p.send(message, 10)
		p.expectDeliveries()
		p.send(message, 1)
		p.expectDeliveries(message)
	})
}

func TestS15OnlyIdenticalBytesAreReplaced(t *testing.T) {
	runPair(t, func(p *testPair) {
		message := p.preloadMessage(1, 2*maxPieceBytes)
		message[len(message)/2]++
		p.send(message, 1)
		p.expectDeliveries(message)
		if time.Sleep(receiverRetention); p.countRetainedBytes() != 0 {
			t.Error("the unused pieces did not expire")
		}
	})
}

func TestOldestEntriesAreEvictedAtTheLimit(t *testing.T) {
	runPair(t, func(p *testPair) {
		p.sender.senderMutex.Lock()
		defer p.sender.senderMutex.Unlock()
		preloads := p.sender.preloads
		for number := range uint64(3) {
			preloads.put(number, new(preload), maxSenderBytes*2/5)
		}
		if preloads.get(0) != nil || preloads.get(1) == nil || preloads.get(2) == nil {
			t.Errorf("retained entries: %v, expected 1 and 2", preloads.entries)
		}
	})
}

func TestDuplicateOfAMessageDelaysNoLaterOne(t *testing.T) {
	runPair(t, func(p *testPair) {
		duplicated, later := p.preloadMessage(1, 1000), p.preloadMessage(2, 1000)
		condensed := p.sender.Condense(receiverNode, duplicated, 1)
		for range 2 {
			p.sender.config.Transport.Send(receiverNode, transport.Log, methodCondensed, condensed)
		}
		p.send(later, 1)
		time.Sleep(2 * roundTrip)
		if len(p.delivered) != 2 {
			t.Errorf("%d messages were delivered within two round trips, expected 2", len(p.delivered))
		}
		p.expectDeliveries(duplicated, later)
	})
}
