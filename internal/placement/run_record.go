package placement

import (
	"context"
	"encoding/binary"
	"fmt"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/replication"
)

const (
	runIndex                 = 2 // Index 1 of kvkey.TopologyKeyspace holds the topology records.
	runColumn kvrow.ColumnID = 1
)

// runRecord is the row of the global group that describes the latest run of a node.
type runRecord struct {
	run uint64
	// stop only names a process until the run has stopped cleanly. previousStop is what the run consumed at its start.
	stop, previousStop replication.StopRecord
}

func (r *runRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.run)
	r.stop.Code(c)
	r.previousStop.Code(c)
}

// RecordStart makes run, a random number, the latest run of this node. It returns the record of the
// previous run, which no other run can then obtain. It is idempotent.
func (c *Controller) RecordStart(ctx context.Context, run uint64) (previousStop replication.StopRecord, err error) {
	err = c.updateRunRecord(ctx, c.Host.Node, func(record *runRecord) {
		if record.run != run {
			*record = runRecord{run: run, stop: c.Replication.PrepareStartRecord(record.stop), previousStop: record.stop}
		}
		previousStop = record.previousStop
	})
	return previousStop, err
}

// RecordStop saves stop, unless node has started again since run.
func (c *Controller) RecordStop(ctx context.Context, node clusterid.NodeID, run uint64, stop replication.StopRecord) error {
	return c.updateRunRecord(ctx, node, func(record *runRecord) {
		if record.run == run {
			record.stop = stop
		}
	})
}

func (c *Controller) updateRunRecord(ctx context.Context, node clusterid.NodeID, update func(*runRecord)) error {
	prefix := kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.TopologyKeyspace, runIndex)
	key, rows := binary.BigEndian.AppendUint32(prefix, uint32(node)), make([]kvrow.Row, 1)
	return kv.RunTransaction(ctx, c.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		if err := txn.Get(ctx, [][]byte{key}, kv.ReadOptions{Columns: kvrow.AllColumns}, rows); err != nil {
			return err
		}
		var record runRecord
		for fields := rows[0].Fields(); fields.Next(); {
			if err := codec.Decode(fields.Bytes, &record); err != nil {
				return fmt.Errorf("the run record of node %d: %w", node, err)
			}
		}
		update(&record)
		return txn.Put(key, kvrow.NewRow(nil).AppendBytes(runColumn, codec.Append(nil, &record)), kvrow.AllColumns)
	})
}
