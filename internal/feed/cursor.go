package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// readTimeout is for a replica that is reachable but does not answer.
	readTimeout   = host.MaxChangeWait + 10*time.Second
	retryInterval = 20 * time.Millisecond
)

// cursor reads the change log of one group ahead of its stream.
type cursor struct {
	stream *Stream
	group  clusterid.GroupID
	cancel context.CancelFunc
	// drained has a token once the stream has taken changes.
	drained chan struct{}

	mutex sync.Mutex
	// changes has those before fetched that the stream has not taken, and byteCount their size.
	changes   []Change
	byteCount int
	fetched   changelog.Position
	err       error
}

func (c *cursor) getFetched() (changelog.Position, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fetched, c.err
}

func (c *cursor) takeChanges(end changelog.Position) []Change {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := countChangesBefore(c.changes, end)
	taken := c.changes[:count:count]
	if c.changes = c.changes[count:]; len(c.changes) == 0 {
		c.changes = nil
	}
	c.byteCount -= sumSizes(taken)
	notify(c.drained)
	return taken
}

func (c *cursor) isFull(pageBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byteCount >= pageBytes
}

// runRecovering fails the stream at the cursor's position after a panic.
func (c *cursor) runRecovering(ctx context.Context) {
	if err := invariant.RunRecovering(c.stream.host.Logger, "the cursor of a feed", func() error { c.run(ctx); return nil }); err != nil {
		fetched, _ := c.getFetched()
		c.addChanges(nil, fetched, err)
	}
}

// run stays with one replica for as long as that advances.
func (c *cursor) run(ctx context.Context) {
	h := c.stream.host
	request := changelog.ReadRequest{Group: c.group, After: c.fetched, Filter: c.stream.filter}
	isTrimmed := map[clusterid.NodeID]bool{}
	for attempt := 0; ctx.Err() == nil; {
		view := h.GetTopology()
		request.MaxBytes = c.stream.memory.getPageBytes(len(view.Groups))
		if c.isFull(request.MaxBytes) {
			select {
			case <-ctx.Done():
			case <-c.drained:
			}
			continue
		}
		nodes := view.Groups[c.group].Voters
		if len(nodes) == 0 {
			return
		} else if c.group == clusterid.GlobalGroup || slices.Contains(nodes, h.Node) {
			nodes = slices.Concat([]clusterid.NodeID{h.Node}, nodes)
		}
		node := nodes[attempt%len(nodes)]
		response, changes, err := c.readPage(ctx, node, &request)
		if err == nil && response.Next.Compare(request.After) > 0 {
			if err := c.stream.memory.checkPage(sumSizes(changes)); err != nil {
				c.addChanges(nil, request.After, err)
				return
			}
			request.After = response.Next
			clear(isTrimmed)
			c.addChanges(changes, response.Next, nil)
			continue
		}
		isTrimmed[node] = response.IsTrimmed
		if !slices.ContainsFunc(nodes, func(other clusterid.NodeID) bool { return !isTrimmed[other] }) {
			c.addChanges(nil, request.After, &GapError{fmt.Sprintf("no voter of group %d has retained them", c.group)})
			return
		}
		attempt++
		_ = ctxtime.Sleep(ctx, retryInterval)
	}
}

func (c *cursor) readPage(
	ctx context.Context, node clusterid.NodeID, request *changelog.ReadRequest,
) (response changelog.ReadResponse, changes []Change, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	reply, err := c.stream.host.Transport.Call(ctx, node, transport.Bulk, protocol.MethodReadChanges, codec.Append(nil, request))
	if err == nil {
		err = codec.Decode(reply, &response)
	}
	for rest := response.Changes; err == nil && len(rest) > 0; {
		changes = append(changes, Change{})
		rest, err = changes[len(changes)-1].Decode(rest)
	}
	return response, changes, err
}

func (c *cursor) addChanges(changes []Change, next changelog.Position, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	byteCount := sumSizes(changes)
	c.byteCount += byteCount
	c.stream.memory.addBytes(byteCount)
	if c.changes != nil {
		changes = append(c.changes, changes...)
	}
	c.changes, c.fetched, c.err = changes, next, err
	notify(c.stream.advanced)
}
