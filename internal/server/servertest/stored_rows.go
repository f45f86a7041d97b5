package servertest

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// CountStoredRows returns the number of entries, of any index, that node has flushed for group.
func (c *Cluster) CountStoredRows(node clusterid.NodeID, group clusterid.GroupID) (rowCount int) {
	store := c.GetServer(node).Placement().Host.Engine.Group(group)
	err := store.Scan(storage.AllKeys, false, func([]byte, kvrow.Row, hlc.Timestamp) bool {
		rowCount++
		return true
	})
	if err != nil {
		c.t.Error(err)
	}
	return rowCount
}
