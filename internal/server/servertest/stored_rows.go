package servertest

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/storage"
)

// CountStoredRows returns the number of entries, of any index, that node has flushed for group.
func (c *Cluster) CountStoredRows(node kv.NodeID, group kv.GroupID) (rowCount int) {
	store := c.GetServer(node).Placement().Host.Engine.Group(group)
	err := store.Scan(storage.AllKeys, false, func([]byte, kv.Row, hlc.Timestamp) bool {
		rowCount++
		return true
	})
	if err != nil {
		c.t.Error(err)
	}
	return rowCount
}
