// Package forward runs a transaction of one statement in the home region of its rows, in one round trip.
//
// At the gateway, a session's Sender ships the statement's text, parameters, settings and sequence values: a write
// when its first lock lies in another region, and a query after two round trips. At the home, a worker runs it in an
// executor without a client. The worker either commits and returns the rows, fails, or declines (ErrDeclined).
//
//	Invariant: a declined statement has committed nothing, so its gateway runs it instead.
package forward

import (
	"context"
	"errors"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/sessionlock"
)

// ErrDeclined means that a forwarded statement committed nothing and must run at its gateway: it needs the session's
// state, runs long, returns much, or met another schema version.
var ErrDeclined = errors.New("forward: the statement must run at its gateway")

// Node is the state of one node, as a gateway and as a home. It is safe for concurrent use.
type Node struct {
	ctx        context.Context
	executors  *executor.Node
	locks      *sessionlock.Manager
	forwards   prometheus.Counter
	background sync.WaitGroup

	fallbackQueues fallbackQueues
	workers        sync.Pool
	combiner       updateCombiner

	mutex sync.Mutex
	// runningQueries holds the client's process ID for each worker that runs a query.
	runningQueries map[*worker]int32
}

// NewNode returns a node whose background work ends with ctx. forwards counts the statements that it sends.
func NewNode(ctx context.Context, executors *executor.Node, locks *sessionlock.Manager, forwards prometheus.Counter) *Node {
	return &Node{ctx: ctx, executors: executors, locks: locks, forwards: forwards, runningQueries: map[*worker]int32{}}
}

// WaitForTasks follows the end of the node's context.
func (n *Node) WaitForTasks() { n.background.Wait() }

// Serve implements kv.ForwardHandler. The request's timeout and the end of ctx interrupt it.
func (n *Node) Serve(ctx context.Context, origin kv.ForwardOrigin, request []byte) kv.ForwardResult {
	w, ok := n.workers.Get().(*worker)
	if !ok {
		w = newWorker(n)
	}
	stop := context.AfterFunc(ctx, w.decline)
	result := w.serveRequest(origin, request)
	if stop() && w.isReusable() {
		n.workers.Put(w)
	}
	return result
}

// cancelQuery does not wait. Should its request reach a later query of the session instead, that query continues at
// its gateway.
func (n *Node) cancelQuery(target *kv.ForwardError, pid int32) {
	n.background.Go(func() {
		// If the request is lost, maxQueryDuration applies.
		_, _ = n.executors.Store.Forward(n.ctx, target, singleAttempt, func() []byte {
			return codec.Append(nil, &request{text: []byte(cancellationText), pid: pid})
		})
	})
}

func (n *Node) setQueryRunning(w *worker, isRunning bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isRunning {
		n.runningQueries[w] = w.request.pid
	} else {
		delete(n.runningQueries, w)
	}
}

func (n *Node) declineQueries(pid int32) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for w, clientPID := range n.runningQueries {
		if clientPID == pid {
			w.decline()
		}
	}
}
