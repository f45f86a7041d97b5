package sql

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

func init() {
	registerView("pg_catalog.pg_locks",
		"locktype text, database oid, relation oid, classid oid, objid oid, objsubid int2, "+
			"virtualtransaction text, pid int4, mode text, granted bool, waitstart timestamptz, "+
			"home_region text, key text",
		(*Session).listLocks)
}

// lockRow is a row of pg_locks. The zero Value is NULL.
type lockRow struct {
	lockType, mode                                  string
	database, relation, classID, objectID, keySpace types.Value
	transaction, pid, waitStart, homeRegion, key    types.Value
}

func (r lockRow) listValues() []types.Value {
	return []types.Value{types.NewString(r.lockType), r.database, r.relation, r.classID, r.objectID, r.keySpace,
		r.transaction, r.pid, types.NewString(r.mode), types.NewBool(r.waitStart.IsNull()), r.waitStart,
		r.homeRegion, r.key}
}

func getLockModeName(isExclusive bool) string {
	if isExclusive {
		return "ExclusiveLock"
	}
	return "ShareLock"
}

// listLocks returns the advisory and table locks of this node, and the row locks of all nodes.
func (s *Session) listLocks() (rows [][]types.Value) {
	for _, holder := range s.engine.locks.ListHolders() {
		for _, lock := range holder.ListLocks() {
			rows = append(rows, describeSessionLock(holder, lock).listValues())
		}
	}
	if lister, ok := s.engine.config.Store.(kv.LockLister); ok {
		indexes := table.NewIndexDirectory(s.getCatalog(), s.execution.Regions)
		for _, lock := range lister.ListLocks(s.execution.Ctx) {
			rows = append(rows, s.describeRowLock(lock, indexes.FindIndex(lock.Span.Start)).listValues())
		}
	}
	return rows
}

func describeSessionLock(holder *sessionlock.Holder, lock sessionlock.Status) lockRow {
	row := lockRow{mode: lock.Mode.String()}
	row.database, row.pid = types.NewInt(int64(holder.Database)), types.NewInt(int64(holder.PID))
	row.waitStart = newOptionalTimestamp(lock.WaitStart)
	if lock.Space == sessionlock.TableSpace {
		row.lockType, row.relation = "relation", types.NewInt(lock.Key)
		return row
	}
	row.lockType, row.keySpace = "advisory", types.NewInt(int64(lock.Space))
	row.classID, row.objectID = types.NewInt(int64(uint32(lock.Key>>32))), types.NewInt(int64(uint32(lock.Key)))
	return row
}

// describeRowLock takes a nil index for a key of the catalog, or of a table that s does not see yet.
func (s *Session) describeRowLock(lock kv.Lock, index *table.Index) lockRow {
	row := lockRow{
		lockType: "tuple", mode: getLockModeName(lock.IsExclusive), transaction: types.NewString(lock.Transaction),
	}
	if !lock.Span.IsPoint() {
		row.lockType = "span"
	}
	if lock.IsEscrow {
		row.mode = "EscrowLock"
	}
	if lock.ProcessID != 0 {
		row.pid = types.NewInt(int64(lock.ProcessID))
	}
	if lock.WaitStart != 0 {
		row.waitStart = types.NewTimestamp(lock.WaitStart.Time())
	}
	if index != nil {
		s.describeLockedKey(&row, index, lock.Span.Start)
	}
	return row
}

func (s *Session) describeLockedKey(row *lockRow, index *table.Index, key []byte) {
	relation := index.Layout.Table
	row.database = types.NewInt(int64(s.getCatalog().GetNamespace(relation.Namespace).Database))
	row.relation = types.NewInt(int64(index.OID))
	if index.IsPrimary() {
		row.relation = types.NewInt(int64(relation.OID))
	}
	if home := kvkey.GetPartition(key).Home; home != clusterid.GlobalHome {
		row.homeRegion = types.NewString(s.engine.config.Store.GetRegionName(home))
	}
	if s.getCatalog().CanReadRows(s.settings.GetUser(), relation) {
		row.key = types.NewString(index.FormatKeyValues(&s.execution.Env, key[kvkey.IndexPrefixLength:]))
	}
}
