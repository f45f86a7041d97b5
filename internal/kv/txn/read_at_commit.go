package txn

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// canReadAtCommit reports whether a delta of key would be all that the transaction prepares, in one log
// entry of this region. A retry locks instead, because the leader may refuse the prepare.
func (t *transaction) canReadAtCommit(key []byte) bool {
	isRegional := func(read protocol.Read) bool { return kvkey.GetPartition(read.Span.Start).Home != clusterid.GlobalHome }
	isEmpty := t.writes.getPosition() == 0 && !t.attempts.HasLocks() && !slices.ContainsFunc(t.reads.spans, isRegional)
	return isEmpty && !t.isBulk() && !t.retry.isRetry() && !t.isRemote(kvkey.GetPartition(key).Home)
}

// readAtCommit stores the row at commitTimestamp in t.committedRow, unless that is nil.
func (t *transaction) readAtCommit(commitTimestamp hlc.Timestamp) error {
	if t.committedRow == nil {
		return nil
	}
	key := t.writes.entries[0].Key
	t.pins[targetPin].Store(int64(commitTimestamp))
	reads := []protocol.Read{{Span: kvkey.Span{Start: key}, Columns: kvrow.AllColumns}}
	pages, isReadable, err := t.readFirstPages(t.gateway.ctx, reads, commitTimestamp)
	if err != nil || !isReadable {
		// No other error allows that the transaction has committed.
		return t.gateway.router.NewUnknownOutcomeError(kvkey.GetPartition(key).Home)
	}
	*t.committedRow = slices.Clone(pages[0].Pairs[0].Row)
	return nil
}
