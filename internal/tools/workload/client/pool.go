package client

import (
	"container/list"
	"context"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"

	"golang.org/x/sync/errgroup"
)

const (
	reconnectInterval  = 500 * time.Millisecond
	maxConcurrentDials = 32
	// maxReconnectsPerNode bounds the concurrent logins after an outage. Thousands at once would share
	// this process's CPU time for SCRAM, all time out, and start again.
	maxReconnectsPerNode = 2
	// sweepInterval is the resolution of a waiter's timeout. It is also how long a waiter waits before
	// a connection is added, and the least time between additions, since authentication costs CPU time.
	sweepInterval = 10 * time.Millisecond
)

// Priority orders the callers that wait for a connection.
type Priority int

const (
	// ContinuedWork is a retry or a later step. It goes first, so that overload does not waste the earlier steps.
	ContinuedWork Priority = iota
	// NewWork is the first step of an arrival.
	NewWork
	priorityCount
)

// Pool holds connections to each node of a region. Like a
// load balancer, it routes to the node with the fewest busy connections, so a
// paused or dead node stops receiving work. Lost connections are reopened in
// the background, and the pool grows when blocked statements use it up.
type Pool struct {
	target     *Target
	statements []string
	ctx        context.Context
	cancel     context.CancelFunc
	reconnects sync.WaitGroup

	mutex       sync.Mutex
	nodes       []poolNode
	nextIndex   int       // rotates, to break ties
	growthCount int       // connections that may still be added
	sweepTime   time.Time // zero if no sweep is scheduled
	// waiters holds values of type *waiter, oldest first. It is empty while a connection is idle.
	waiters [priorityCount]list.List
}

type waiter struct {
	start   time.Time
	timeout time.Duration
	granted chan *Conn // receives nil after timeout
}

type poolNode struct {
	node      Node
	idle      []*Conn // a stack, which keeps the working set small
	busyCount int
	// reconnectSlots is a semaphore.
	reconnectSlots chan struct{}
}

// OpenPool opens at least size connections to region and prepares statements on each.
// The pool adds up to growthCount more on demand.
func (t *Target) OpenPool(ctx context.Context, region string, size, growthCount int, statements []string) (*Pool, error) {
	pool := &Pool{target: t, statements: statements, growthCount: growthCount}
	pool.ctx, pool.cancel = context.WithCancel(ctx)
	for _, node := range t.ListNodes(region) {
		pool.nodes = append(pool.nodes, poolNode{node: node, reconnectSlots: make(chan struct{}, maxReconnectsPerNode)})
	}
	size = (size + len(pool.nodes) - 1) / len(pool.nodes) * len(pool.nodes)

	var group errgroup.Group
	group.SetLimit(maxConcurrentDials)
	for i := range size {
		group.Go(func() error { return pool.addOrReconnect(i % len(pool.nodes)) })
	}
	// A node that is down is tolerated if another one is up.
	if err := group.Wait(); err != nil && (ClassifyError(err) == Unexpected || !pool.hasIdleConnection()) {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

func (p *Pool) hasIdleConnection() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.chooseNodeLocked() != nil
}

// Acquire is AcquireFor with NewWork.
func (p *Pool) Acquire(timeout time.Duration) (*Conn, error) { return p.AcquireFor(NewWork, timeout) }

// AcquireFor returns an idle connection, or ErrNoConnection after timeout. NewWork times out in order
// of arrival, so its concurrent callers must pass the same timeout.
func (p *Pool) AcquireFor(priority Priority, timeout time.Duration) (*Conn, error) {
	p.mutex.Lock()
	if node := p.chooseNodeLocked(); node != nil {
		defer p.mutex.Unlock()
		conn := node.idle[len(node.idle)-1]
		node.idle = node.idle[:len(node.idle)-1]
		node.busyCount++
		return conn, nil
	}
	added := &waiter{start: time.Now(), timeout: timeout, granted: make(chan *Conn, 1)}
	p.waiters[priority].PushBack(added)
	p.scheduleSweepLocked()
	p.mutex.Unlock()
	if conn := <-added.granted; conn != nil {
		return conn, nil
	}
	return nil, ErrNoConnection
}

// chooseNodeLocked returns the least busy node that has an idle connection, or nil.
func (p *Pool) chooseNodeLocked() (best *poolNode) {
	p.nextIndex++
	for i := range p.nodes {
		node := &p.nodes[(p.nextIndex+i)%len(p.nodes)]
		if len(node.idle) > 0 && (best == nil || node.busyCount < best.busyCount) {
			best = node
		}
	}
	return best
}

func (p *Pool) scheduleSweepLocked() {
	if p.sweepTime.IsZero() {
		p.sweepTime = time.Now().Add(sweepInterval)
		time.AfterFunc(sweepInterval, p.sweepWaiters)
	}
}

// sweepWaiters fails the expired waiters and adds a connection for the others. A timer for each
// waiter would take most of the CPU time of a driver whose pools are exhausted.
func (p *Pool) sweepWaiters() {
	p.mutex.Lock()
	now, isClosed, isStarved := time.Now(), p.ctx.Err() != nil, false
	var expired []*waiter
	for priority := range priorityCount {
		queue := &p.waiters[priority]
		for element := queue.Front(); element != nil; {
			next, w := element.Next(), element.Value.(*waiter)
			isStarved = isStarved || now.Sub(w.start) >= sweepInterval
			if isClosed || now.Sub(w.start) >= w.timeout {
				expired = append(expired, w)
				queue.Remove(element)
			} else if priority == NewWork {
				break
			}
			element = next
		}
	}
	// A late sweep means that this process lacks CPU time, and logins would take more of it.
	if isStarved && !isClosed && p.growthCount > 0 && now.Sub(p.sweepTime) < sweepInterval/2 {
		p.growLocked()
	}
	if p.sweepTime = (time.Time{}); p.waiters[ContinuedWork].Len()+p.waiters[NewWork].Len() > 0 {
		p.scheduleSweepLocked()
	}
	p.mutex.Unlock()
	for _, w := range expired {
		w.granted <- nil
	}
}

func (p *Pool) growLocked() {
	p.growthCount--
	nodeIndex := p.growthCount % len(p.nodes)
	p.reconnects.Go(func() {
		_ = p.addOrReconnect(nodeIndex) // The waiters report the lack of connections.
	})
}

func (p *Pool) addOrReconnect(nodeIndex int) error {
	err := p.addConnection(nodeIndex)
	if err != nil {
		p.startReconnect(nodeIndex)
	}
	return err
}

// Release rolls back the connection's open transaction and returns it to the pool.
func (p *Pool) Release(conn *Conn) {
	conn.Rollback()
	p.mutex.Lock()
	p.nodes[conn.poolIndex].busyCount--
	p.mutex.Unlock()
	if conn.IsLost() {
		p.startReconnect(conn.poolIndex)
		return
	}
	p.pushIdle(conn)
}

// Close closes the connections, all of which must have been released.
func (p *Pool) Close() {
	p.cancel()
	p.reconnects.Wait()
	for _, node := range p.nodes {
		for _, conn := range node.idle {
			conn.Close()
		}
	}
}

// pushIdle gives conn to the first waiter, if there is one.
func (p *Pool) pushIdle(conn *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	node := &p.nodes[conn.poolIndex]
	for priority := range p.waiters {
		if queue := &p.waiters[priority]; queue.Len() > 0 {
			node.busyCount++
			queue.Remove(queue.Front()).(*waiter).granted <- conn
			return
		}
	}
	node.idle = append(node.idle, conn)
}

func (p *Pool) addConnection(nodeIndex int) error {
	conn, err := p.target.Connect(p.ctx, p.nodes[nodeIndex].node)
	if err != nil {
		return err
	}
	conn.poolIndex = nodeIndex
	conn.SetDeadline(time.Now().Add(connectTimeout))
	if err := conn.Prepare(p.statements...); err != nil {
		conn.Close()
		return err
	}
	p.pushIdle(conn)
	return nil
}

func (p *Pool) startReconnect(nodeIndex int) {
	p.reconnects.Go(func() {
		slots := p.nodes[nodeIndex].reconnectSlots
		for ctxtime.Sleep(p.ctx, reconnectInterval) == nil {
			slots <- struct{}{}
			err := p.addConnection(nodeIndex)
			if <-slots; err == nil {
				return
			}
		}
	})
}
