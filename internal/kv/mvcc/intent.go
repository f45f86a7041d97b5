package mvcc

import (
	"slices"
	"sync"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// Intent is a set of prepared writes whose outcome is not known here.
type Intent struct {
	Writes []protocol.Write
	// Timestamp is the lowest possible commit timestamp.
	Timestamp hlc.Timestamp
	// IsGlobal is set if the commit would be installed before this node's replica of the global
	// log passes its timestamp. It must not change between AddIntent and RemoveIntent.
	IsGlobal bool
	// IsOrderedByLog is set if the writes commit at Timestamp when their log entry is applied.
	IsOrderedByLog bool
	// SkippableThrough is the highest timestamp of a read that may skip the intent (S18).
	SkippableThrough hlc.Timestamp
	// IsOutcomeReported is set if the gateway reports a commit to this leader before it acknowledges that (S27).
	IsOutcomeReported bool

	// slot is the index in its intentSet, and rows has the history of each write that is no run.
	slot int
	rows []*history

	// waitersMutex lets readers, which share the table's mutex, add waiters.
	waitersMutex sync.Mutex
	waiters      []func()
}

// AddWaiter adds resume to what RemoveIntent returns. It returns false if there are limit waiters.
func (i *Intent) AddWaiter(resume func(), limit int) bool {
	i.waitersMutex.Lock()
	defer i.waitersMutex.Unlock()
	if len(i.waiters) >= limit {
		return false
	}
	i.waiters = append(i.waiters, resume)
	return true
}

// intentSet keeps intents alive, which the pointers in histories do not.
type intentSet struct {
	slots     []*Intent
	freeSlots []int
}

func (s *intentSet) add(intent *Intent) {
	if count := len(s.freeSlots); count > 0 {
		intent.slot, s.freeSlots = s.freeSlots[count-1], s.freeSlots[:count-1]
		s.slots[intent.slot] = intent
		return
	}
	intent.slot = len(s.slots)
	s.slots = append(s.slots, intent)
}

func (s *intentSet) remove(intent *Intent) {
	invariant.Assert(intent.slot < len(s.slots) && s.slots[intent.slot] == intent, "a removed intent is in the table")
	s.slots[intent.slot] = nil
	s.freeSlots = append(s.freeSlots, intent.slot)
}

// getIntentSet keeps the global intents apart, since a group can have tens of thousands of them.
func (t *Table) getIntentSet(intent *Intent) *intentSet {
	if intent.IsGlobal {
		return &t.globalIntents
	}
	return &t.localIntents
}

// FindOldestLocalIntent returns the lowest Timestamp of an intent without IsGlobal, or hlc.MaxTimestamp. It visits
// each of them.
func (t *Table) FindOldestLocalIntent() hlc.Timestamp {
	oldest := hlc.MaxTimestamp
	for _, intent := range t.localIntents.slots {
		if intent != nil {
			oldest = min(oldest, intent.Timestamp)
		}
	}
	return oldest
}

// AddIntent makes readers of the intent's keys aware of it.
func (t *Table) AddIntent(intent *Intent) {
	t.getIntentSet(intent).add(intent)
	intent.rows = arena.MakeSlice[*history](&t.slab, len(intent.Writes))
	for i := range intent.Writes {
		t.prefetchHistories(intent.Writes, i)
		write := &intent.Writes[i]
		if write.Kind == protocol.Bulk {
			t.pendingRuns = append(t.pendingRuns, pendingRun{intent, intent.Writes[i : i+1]})
			continue
		}
		row := t.getOrCreateHistory(write.Key)
		intent.rows[i] = row
		if intent.IsGlobal {
			row.globalIntentCount++
			row.globalIntentColumns |= write.Changed
		} else {
			row.intents.add(&t.slab, pendingWrite{intent, write.Changed})
		}
	}
}

// CommitIntent is InstallCommit for the writes of an intent, which stays in the table.
func (t *Table) CommitIntent(intent *Intent, order CommitOrder, preparedAt hlc.Timestamp) {
	prefetched := intent.rows[:min(len(intent.rows), prefetchedRowCount)]
	for _, row := range prefetched {
		prefetch.Object(row)
	}
	for _, row := range prefetched {
		if row != nil {
			row.prefetchVersions()
		}
	}
	for i, row := range intent.rows {
		t.installWrite(row, &intent.Writes[i], order, preparedAt)
	}
}

// RemoveIntent undoes AddIntent, and returns the reads to resume.
func (t *Table) RemoveIntent(intent *Intent) (waiters []func()) {
	t.getIntentSet(intent).remove(intent)
	t.pendingRuns = slices.DeleteFunc(t.pendingRuns, func(run pendingRun) bool { return run.intent == intent })
	for _, row := range intent.rows {
		switch {
		case row == nil:
			continue
		case intent.IsGlobal:
			row.removeGlobalIntent()
		default:
			row.intents.remove(&t.slab, intent)
		}
		t.maybeRemoveHistory(row)
	}
	arena.FreeSlice(&t.slab, intent.rows)
	waiters = intent.waiters
	intent.rows, intent.waiters = nil, nil
	return waiters
}
