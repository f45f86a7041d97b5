package txn_test

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// cancellingSchemaUser cancels the running statement as its schema read is replaced by several.
type cancellingSchemaUser struct{ cancel context.CancelFunc }

func (u cancellingSchemaUser) ListUsedSchemaKeys() [][]byte {
	u.cancel()
	partition := kvkey.GetPartition(kvkey.SchemaVersionKey)
	return [][]byte{newKey(partition, "table"), newKey(partition, "role"), newKey(partition, "type")}
}

func (cancellingSchemaUser) VerifiesSchemaUse() bool { return false }

func (cancellingSchemaUser) IsStorageReplaced(context.Context, iter.Seq[[]byte]) (bool, error) {
	return false, nil
}

func TestS7FailedSnapshotMoveKeepsEarlierReads(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		earlierKey, lockedKey := newKey(partitionA, "earlier"), newKey(partitionA, "locked")
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		writer := &client{cluster: c, session: c.nodes[2].gateway.NewSession()}
		writer.Txn = writer.session.Begin(kv.TxnOptions{SchemaUser: cancellingSchemaUser{cancel}})
		writer.get(kvkey.SchemaVersionKey)
		writer.get(earlierKey)
		c.begin(1).put(kvkey.SchemaVersionKey, 2).commit()
		c.begin(1).put(lockedKey, 1).commit()

		c.setRoundTrip(2, 1, time.Millisecond) // Otherwise a response can race with the cancellation.
		writer.BeginStatement(kv.StatementOptions{})
		options := kv.ReadOptions{Lock: kv.LockWait, Columns: valueColumn.Set()}
		err := writer.Get(ctx, [][]byte{lockedKey}, options, make([]kvrow.Row, 1))
		expectEqual(c, "error of the locking read", err, context.Canceled)

		c.begin(1).put(earlierKey, 1).commit()
		writer.put(newKey(partitionA, "written"), 1)
		c.expectCode(writer.tryCommit(), pgerrcode.SerializationFailure)
	})
}
