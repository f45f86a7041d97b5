package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// joinedRead is a read that a replica has made right after a scan with a kv.IndexJoin. Its response stands in
// for that of the transaction's next request only if the two requests are the same. So the transaction sees
// nothing that it could not have seen by sending that request, and checks the response like any other.
type joinedRead struct {
	parameters readParameters
	joined     protocol.JoinedRows
}

// readParameters are the fields, besides the keys, on which a successful read without locks depends.
type readParameters struct {
	txn                             protocol.TxnID
	group                           clusterid.GroupID
	columns                         kvrow.ColumnSet
	timestamp, uncertaintyLimit     hlc.Timestamp
	maySkipPrepares, allowsFollower bool
	rowMemory                       *arena.Arena[byte]
}

func getReadParameters(read *protocol.ReadRequest) readParameters {
	return readParameters{
		read.Txn, read.Group, read.Columns, read.Timestamp, read.UncertaintyLimit, read.MaySkipPrepares,
		read.AllowsFollower, read.Memory.Bytes,
	}
}

// replace keeps the joined rows, if any, of a batch that has been answered.
func (j *joinedRead) replace(batch *readBatch) {
	j.joined.Clear()
	if len(batch.calls) != 1 || len(batch.calls[0].Response.Joined.Keys) == 0 {
		return
	}
	scan := batch.calls[0]
	j.parameters = getReadParameters(&scan.read)
	j.parameters.columns, j.parameters.timestamp = scan.read.Join.Columns|kvrow.Existence, scan.Response.Timestamp
	j.joined, scan.Response.Joined = scan.Response.Joined, j.joined
}

// maybeAnswer reports whether it has given the only call of batch its response.
func (j *joinedRead) maybeAnswer(batch *readBatch) bool {
	if len(j.joined.Keys) == 0 || len(batch.calls) != 1 {
		return false
	}
	defer j.joined.Clear()
	c := batch.calls[0]
	hasSameKeys := slices.EqualFunc(c.read.Keys, j.joined.Keys, bytes.Equal)
	if !hasSameKeys || c.read.TakesLocks() || getReadParameters(&c.read) != j.parameters {
		return false
	}
	c.Response = c.ResponseBuffer
	c.Response.Timestamp, c.Response.Rows = c.read.Timestamp, append(c.Response.Rows, j.joined.Rows...)
	c.Response.LastChange, c.Response.SkippedPrepare = j.joined.LastChange, j.joined.SkippedPrepare
	return true
}
