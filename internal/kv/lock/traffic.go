package lock

import (
	"maps"

	"regionsql/internal/hlc"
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

// recordTraffic accounts for a hold that owner is granted on key.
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
		row = &rowTraffic{processID: owner.LockOptions.ProcessID}
		log.rows[string(key)] = row
	}
	if row.processID != owner.LockOptions.ProcessID {
		row.otherHoldAt = now
	}
	row.processID, row.lastHoldAt = owner.LockOptions.ProcessID, now
}

// hasOtherUsers reports whether a hold on key within activityWindow is known not to be of owner's session. The holds
// from before the budget was exceeded are unknown, but a row that others keep hot soon has a later one.
func (t *Table) hasOtherUsers(owner *Owner, key []byte, now hlc.Timestamp) bool {
	row := t.traffic.rows[string(key)]
	if row == nil {
		return false
	}
	otherHoldAt := row.lastHoldAt
	if owner.isOfSession(row.processID) {
		otherHoldAt = row.otherHoldAt
	}
	return otherHoldAt > now.Add(-activityWindow)
}

func (o *Owner) isOfSession(processID int32) bool {
	return processID != 0 && processID == o.LockOptions.ProcessID
}
