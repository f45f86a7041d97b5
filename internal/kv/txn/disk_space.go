package txn

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// SetFullDisks makes the gateway refuse growth of the groups in which one of nodes votes, and of the global
// group, which every node stores.
func (g *Gateway) SetFullDisks(nodes []kv.NodeID) {
	if len(nodes) == 0 {
		g.fullDisks.Store(nil)
	} else {
		g.fullDisks.Store(&nodes)
	}
}

// isGrowth is false for deletions, deltas and the cluster's own rows, which the disk's reserve is for.
func isGrowth(write *protocol.Write) bool {
	return write.Kind == protocol.Replace && len(write.Value) > 0 && !kv.GetIndexID(write.Key).IsInternal()
}

// checkGrowth returns 53100 if write would add data to a full disk.
func (g *Gateway) checkGrowth(write *protocol.Write) error {
	fullDisks := g.fullDisks.Load()
	if fullDisks == nil || !isGrowth(write) {
		return nil
	}
	group := g.host.GetTopology().Groups[g.router.RouteKey(write.Key)]
	for _, node := range *fullDisks {
		if group != nil && (group.ID == kv.GlobalGroup || slices.Contains(group.Voters, node)) {
			return newDiskFullError(node)
		}
	}
	return nil
}

func newDiskFullError(node kv.NodeID) error {
	err := pgerror.New(pgerrcode.DiskFull, "the disk of node %d is full except for its reserve", node)
	err.Hint = "Delete rows, drop a table, or enlarge the disk."
	return err
}
