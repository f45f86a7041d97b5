package lock

import (
	"maps"

	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// rowTraffic says whose holds a row has had recently.
type rowTraffic struct {
	// processID is the session of the hold at lastHoldAt. No other session has had one after otherHoldAt.
	processID               int32
	lastHoldAt, otherHoldAt hlc.Timestamp
}

// trafficLog exempts a session from the budget on a row that only it uses. It is kept only past the budget.
type trafficLog struct {
	rows     map[string]*rowTraffic
	prunedAt hlc.Timestamp
}

// recordTraffic accounts for a hold of owner on key.
func (t *Table) recordTraffic(owner *Owner, key []byte) {
	if !t.budget.isExceeded() || t.CountDeltas == nil {
		t.traffic.rows = nil
		return
	}
	log, now := &t.traffic, owner.LastRequestAt
	windowStart := now.Add(-activityWindow)
	if log.rows == nil {
		log.rows = map[string]*rowTraffic{}
	} else if log.prunedAt < windowStart {
		maps.DeleteFunc(log.rows, func(_ string, row *rowTraffic) bool { return row.lastHoldAt < windowStart })
		log.prunedAt = now
	}
	row := log.rows[string(key)]
	if row == nil {
		row = &rowTraffic{}
		log.rows[string(key)] = row
		if t.CountDeltas(key, kvrow.AllColumns, windowStart) == 0 { // Holds that were not recorded may be anyone's.
			row.processID = owner.LockOptions.ProcessID
		}
	}
	if row.processID != owner.LockOptions.ProcessID {
		row.otherHoldAt = now
	}
	row.processID, row.lastHoldAt = owner.LockOptions.ProcessID, now
}

// isOnlyUser reports whether all holds on key within activityWindow are known to be those of owner's session.
func (t *Table) isOnlyUser(owner *Owner, key []byte, now hlc.Timestamp) bool {
	row := t.traffic.rows[string(key)]
	return row != nil && row.processID != 0 && row.processID == owner.LockOptions.ProcessID &&
		row.otherHoldAt <= now.Add(-activityWindow)
}
