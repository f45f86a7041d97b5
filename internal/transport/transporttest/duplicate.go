package transporttest

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/transport"
	"regionsql/internal/transport/socket"
)

// delayHalvingCount spreads the delays of duplicates over three orders of magnitude.
const delayHalvingCount = 10

// DuplicatingNetwork repeats one-way messages and requests later in their connection, behind newer
// ones. It parses frames, so it does not support TLS.
type DuplicatingNetwork struct {
	transport.Network
	Probability float64
	MaxDelay    time.Duration
	Seed        uint64

	dialCount atomic.Uint64
}

// Dial implements transport.Network.
func (n *DuplicatingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &duplicatingConn{Conn: socket.Wrap(connection), network: n,
		random: rand.New(rand.NewPCG(n.Seed, n.dialCount.Add(1)))}, nil
}

type duplicate struct {
	frame []byte
	dueAt time.Time
}

// duplicatingConn relies on the transport to pass whole frames to TryWrite, and to pass any rest of
// them to Write before its next TryWrite.
type duplicatingConn struct {
	socket.Conn
	network *DuplicatingNetwork

	mutex      sync.Mutex
	random     *rand.Rand
	duplicates []duplicate
	// unwritten holds the duplicates that must precede the next data.
	unwritten []byte
}

func (c *duplicatingConn) TryWrite(frames []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.duplicates = slices.DeleteFunc(c.duplicates, func(candidate duplicate) bool {
		isDue := !candidate.dueAt.After(now)
		if isDue {
			c.unwritten = append(c.unwritten, candidate.frame...)
		}
		return isDue
	})
	for rest := frames; len(rest) > 0; rest = rest[transport.GetFrameLength(rest):] {
		if c.random.Float64() < c.network.Probability {
			delay := time.Duration(c.random.Int64N(int64(c.network.MaxDelay))) >> c.random.IntN(delayHalvingCount)
			c.duplicates = append(c.duplicates, duplicate{
				bytes.Clone(rest[:transport.GetFrameLength(rest)]), now.Add(delay),
			})
		}
	}
	if len(c.unwritten) > 0 {
		byteCount, err := c.Conn.TryWrite(c.unwritten)
		c.unwritten = c.unwritten[byteCount:]
		if err != nil || len(c.unwritten) > 0 {
			return 0, err
		}
	}
	return c.Conn.TryWrite(frames)
}

func (c *duplicatingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	unwritten := c.unwritten
	c.unwritten = nil
	c.mutex.Unlock()
	if _, err := c.Conn.Write(unwritten); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}
