package sql

import (
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// rowOutput is the executor.Sink that writes the rows of a step to the client.
type rowOutput struct {
	client    Client
	execution *exec.Context
	step      *step
	columns   []exec.Column
	// startOffset is that of the first row.
	startOffset int64
	// isComputed is set once no further row depends on a read.
	isComputed bool
}

func (o *rowOutput) start(st *step, columns []exec.Column) {
	o.step, o.columns, o.startOffset, o.isComputed = st, columns, getWrittenOffset(o.client), false
}

// CanRetractRows implements forward.Output.
func (o *rowOutput) CanRetractRows() bool { return isUnflushed(o.client, o.startOffset) }

func (o *rowOutput) WriteRow(row []types.Value) error {
	c := o.execution
	if encoder := o.step.copyOut; encoder != nil {
		o.client.WriteCopyData(encoder.encodeRow(&c.Env, o.columns, row))
	} else {
		o.client.WriteRow(&c.Env, o.columns, o.step.formats, row)
	}
	if flushed, written := o.client.GetOffsets(); written-flushed < FlushThresholdBytes {
		return nil
	}
	// The statement can no longer restart. EXPLAIN ANALYZE has committed before its output.
	if !o.isComputed && c.Txn != nil {
		if err := c.Txn.RequireSnapshot(c.Ctx, kv.FixedSnapshot); err != nil {
			return err
		}
	}
	return o.client.Flush()
}

// sendRows writes the rows of r for st, at most maxRows of them if that is positive.
func (o *rowOutput) sendRows(r *result, st *step, maxRows int64) (rowCount int64, err error) {
	o.start(st, r.columns)
	r.setFetchCount(maxRows)
	for maxRows == 0 || rowCount < maxRows {
		row, ok, err := r.readRow()
		if !ok {
			return rowCount, err
		}
		rowCount, o.isComputed = rowCount+1, r.cursor == nil
		if err := o.WriteRow(row); err != nil {
			return rowCount, err
		}
	}
	return rowCount, nil
}
