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

// A commit can be delayed for any time after its check of the grants. So it also reads a fence row for each of
// its table locks, and a fencing locker writes the rows of the modes that it excludes. S8 and S9 then refuse
// every commit that would follow the fence.

// anyTableWrite stands for the locks of a write whose table is unknown.
var anyTableWrite = NewTableLock(0, RowExclusive)

func getFenceKey(lock Lock) []byte {
	return append(binary.BigEndian.AppendUint64(getKeyPrefix(fenceSpace), uint64(lock.Key)), byte(lock.Mode))
}

func decodeFenceKey(key []byte) (lock Lock, isFence bool) {
	suffix, isFence := bytes.CutPrefix(key, getKeyPrefix(fenceSpace))
	if !isFence {
		return Lock{}, false
	}
	return NewTableLock(schema.OID(binary.BigEndian.Uint64(suffix)), Mode(suffix[len(suffix)-1])), true
}

func encodeFenceRow(held lease) kvrow.Row {
	return kvrow.NewRow(nil).AppendInt(tokenColumn, held.token)
}

// recordFenceRow stores row in h.fenceRows, and reports whether that had another row for lock.
func (h *Holder) recordFenceRow(lock Lock, row string) (isChanged bool) {
	if h.fenceRows[lock] == row {
		return false
	}
	if h.fenceRows == nil {
		h.fenceRows = map[Lock]string{}
	}
	h.fenceRows[lock] = row
	return true
}

// writeFences changes the fence rows of the locks that conflict with held.
func writeFences(txn kv.Txn, held lease) error {
	locks := []Lock{anyTableWrite}
	for _, mode := range ModesByStrength {
		if mode.conflictsWith(held.lock.Mode) {
			locks = append(locks, Lock{held.lock.ID, mode})
		}
	}
	row := encodeFenceRow(held)
	for _, lock := range locks {
		if err := txn.Put(getFenceKey(lock), row, kvrow.AllColumns); err != nil {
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
	for err == nil && !recorder.TryRecordGlobalRead(grants.getCachedFenceKey(lock), grants.timestamp) {
		if err = ctxtime.Sleep(ctx, pollInterval); err == nil {
			grants, err = m.getTableGrants(ctx, options, pollInterval)
		}
	}
	return grants, err
}

func (g *tableGrants) getCachedFenceKey(lock Lock) []byte {
	key, isCached := g.fenceKeys.Load(lock)
	if !isCached {
		key, _ = g.fenceKeys.LoadOrStore(lock, getFenceKey(lock))
	}
	return key.([]byte)
}
