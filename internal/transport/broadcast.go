package transport

import (
	"context"
	"sync"

	"regionsql/internal/clusterid"
)

// CallNodes sends payload to nodes in parallel, and returns the replies that arrive before ctx ends.
func (t *Transport) CallNodes(
	ctx context.Context, nodes []clusterid.NodeID, class Class, method Method, payload []byte,
) map[clusterid.NodeID][]byte {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	replies := map[clusterid.NodeID][]byte{}
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := t.Call(ctx, node, class, method, payload)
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
