package sessionlock

import (
	"bytes"
	"context"
	"encoding/binary"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// A commit can be delayed for any time after its check of the grants. So it also reads a fencing token row for each of
// its table locks, and a fencing locker writes the rows of the modes that it excludes. S8 and S9 then refuse
// every commit that would follow the fence.

// anyTableWrite stands for the locks of a write whose table is unknown.
var anyTableWrite = NewTableLock(0, RowExclusive)

func getFencingTokenKey(lock Lock) []byte {
	return append(binary.BigEndian.AppendUint64(getKeyPrefix(fencingTokenSpace), uint64(lock.Key)), byte(lock.Mode))
}

func decodeFencingTokenKey(key []byte) (lock Lock, isFencingToken bool) {
	suffix, isFencingToken := bytes.CutPrefix(key, getKeyPrefix(fencingTokenSpace))
	if !isFencingToken {
		return Lock{}, false
	}
	return NewTableLock(schema.OID(binary.BigEndian.Uint64(suffix)), Mode(suffix[len(suffix)-1])), true
}

func encodeFencingTokenRow(held lease) kvrow.Row {
	return kvrow.NewRow(nil).AppendInt(tokenColumn, held.token)
}

// recordFencingTokenRow stores row in h.fencingTokenRows, and reports whether that had another row for lock.
func (h *Holder) recordFencingTokenRow(lock Lock, row string) (isChanged bool) {
	if h.fencingTokenRows[lock] == row {
		return false
	}
	if h.fencingTokenRows == nil {
		h.fencingTokenRows = map[Lock]string{}
	}
	h.fencingTokenRows[lock] = row
	return true
}

// writeFencingTokens changes the fencing token rows of the locks that conflict with held.
func writeFencingTokens(txn kv.Txn, held lease) error {
	locks := []Lock{anyTableWrite}
	for _, mode := range ModesByStrength {
		if mode.conflictsWith(held.lock.Mode) {
			locks = append(locks, Lock{held.lock.ID, mode})
		}
	}
	row := encodeFencingTokenRow(held)
	for _, lock := range locks {
		if err := txn.Put(getFencingTokenKey(lock), row, kvrow.AllColumns); err != nil {
			return err
		}
	}
	return nil
}

// getGrantsForCommit returns the grants of all table locks. The commit of txn then fails if a fence against lock
// that they do not show precedes it.
func (m *Manager) getGrantsForCommit(ctx context.Context, txn kv.Txn, lock Lock,
	options kv.StatementOptions) (*tableGrants, error) {
	grants, err := m.getTableGrants(ctx, options, tableCacheLifetime)
	recorder, ok := txn.(kv.GlobalReadRecorder)
	if !ok || lock.Mode == AccessShare {
		return grants, err
	}
	for err == nil && !recorder.TryRecordGlobalRead(grants.getCachedFencingTokenKey(lock), grants.timestamp) {
		if err = ctxtime.Sleep(ctx, pollInterval); err == nil {
			grants, err = m.getTableGrants(ctx, options, pollInterval)
		}
	}
	return grants, err
}

func (g *tableGrants) getCachedFencingTokenKey(lock Lock) []byte {
	key, isCached := g.fencingTokenKeys.Load(lock)
	if !isCached {
		key, _ = g.fencingTokenKeys.LoadOrStore(lock, getFencingTokenKey(lock))
	}
	return key.([]byte)
}
