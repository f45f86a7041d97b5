package subscription

import (
	"github.com/jackc/pglogrepl"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

func PutPosition(txn kv.Txn, subscription schema.OID, position int64) error {
	return txn.Put(getProgressKey(subscription), progress{position: pglogrepl.LSN(position)}.encode(), kvrow.AllColumns)
}

// The tests copy a table of a few thousand rows in parts.
func init() { maxCopyPartBytes = 64 << 10 }
