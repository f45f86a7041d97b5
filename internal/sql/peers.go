package sql

import (
	"context"
	"sync"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/transport"
)

func (e *Engine) listPeers() []kv.NodeID {
	if e.config.ListPeers == nil {
		return nil
	}
	return e.config.ListPeers()
}

// callPeers sends request to peers in parallel, and returns the replies that arrive within timeout.
func (e *Engine) callPeers(ctx context.Context, peers []kv.NodeID, method transport.Method, request []byte,
	timeout time.Duration) map[kv.NodeID][]byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	replies := map[kv.NodeID][]byte{}
	for _, node := range peers {
		calls.Go(func() {
			reply, err := e.config.Transport.Call(ctx, node, transport.Control, method, request)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[node] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
