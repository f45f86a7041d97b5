package lock

import "regionsql/internal/kvrow"

// A SELECT ... FOR UPDATE of a row with escrow holds needs an exclusive lock only if it reads a column that
// they change. Otherwise it takes an update lock: a shared lock on its columns that also excludes exclusive
// and other update locks. Holds on the other columns come and go meanwhile.
//
// A hold that will probably be upgraded comes with an update lock on no column. Two such holds would otherwise
// wait for each other.

// CanLockBesideHolds reports whether other owners have holds on key, of which none changes one of columns.
func (t *Table) CanLockBesideHolds(owner *Owner, key []byte, columns kvrow.ColumnSet) bool {
	row := t.findRow(key)
	if row == nil {
		return false
	}
	own := row.findHold(owner)
	var changed kvrow.ColumnSet
	for _, held := range row.modes {
		if held.mode.isEscrow() && held.includesOtherThan(own) {
			changed |= held.mode.Changed
		}
	}
	return changed != 0 && changed&columns == 0
}
