package dml

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// This file handles a statement that writes both a child with region_from and its parent.

// addInsertedParents compiles the moves of the children whose parent may get its key after them, by an insert or
// an update.
func (g *writerGroup) addInsertedParents(scope *plan.Scope) error {
	for i := 0; i < len(g.writers); i++ { // addReference may add writers.
		parent := g.writers[i]
		isInserted := slices.ContainsFunc(g.insertions, func(n *insertion) bool { return n.writer == parent })
		for _, incoming := range scope.Environment.Catalog.ListReferences(parent.table.OID) {
			changesKey := slices.ContainsFunc(parent.references, func(r *reference) bool {
				return r.OID == incoming.ForeignKey.OID && r.event == parentKeyChanged
			})
			isChild := func(w *writer) bool { return w.table.OID == incoming.Child.OID }
			mayPrecedeParent := incoming.ForeignKey.SharedRegion.MayHaveOrphans || slices.ContainsFunc(g.writers, isChild)
			if !isInserted && !changesKey || !incoming.ForeignKey.SharesRegion() || !mayPrecedeParent {
				continue
			}
			if err := parent.addReference(scope, incoming, parentMoved); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendChildKeys appends the values under which the children of e, the event of a reference, are stored. A child
// that the statement has written may be in another home than its parent: it took the region of a new parent with that
// key, or found none.
func (q *eventQueue) appendChildKeys(keys [][]types.Value, e *event) [][]types.Value {
	keys = append(keys, e.getKeyValues())
	if !e.key.SharesRegion() || e.reference.event == parentMoved {
		return keys
	}
	ownHomes := e.key.parentPrefix.listHomes(e.getKeyValues())
	for _, home := range e.key.child.layout.Homes {
		if q.activity[e.key.number].childHomes.contains(home) && !slices.Contains(ownHomes, home) {
			keys = append(keys, e.key.replaceRegion(q.state, e.getKeyValues(), home))
		}
	}
	return keys
}

// moveCycle detects, by Brent's algorithm, rows that take their regions from each other and keep exchanging them.
type moveCycle struct {
	// saved is the first move of savedRound, whose number at least doubles each time.
	saved                  event
	roundCount, savedRound int
	isDetected             bool
}

// observe is called with each event of a reference.
func (c *moveCycle) observe(e *event) {
	if e.reference.event != parentMoved || c.roundCount == c.savedRound {
		return
	}
	if e.eventKind == c.saved.eventKind && slices.EqualFunc(e.values, c.saved.values, types.Equal) {
		c.isDetected = true
	}
	if c.roundCount > 2*c.savedRound {
		c.saved, c.savedRound = *e, c.roundCount
	}
}

// followsParent reports whether the move e applies to child. In a cycle, a child follows its parent only to a lower
// home, so that all rows settle in one.
func (w *window) followsParent(e *event, child []types.Value) bool {
	oldValues, prefix := e.getKeyValues(), &e.key.parentPrefix
	if position := len(e.key.Columns); !types.Equal(child[e.key.childOrdinals[position]], oldValues[position]) {
		return false
	}
	if w.cycle.isDetected && prefix.listHomes(e.getOtherValues())[0] > prefix.listHomes(oldValues)[0] {
		w.requireOldKey(e)
		return false
	}
	return true
}

// replaceRegion returns a copy of values, those of k, with the region of home.
func (k *foreignKey) replaceRegion(s *exec.State, values []types.Value, home clusterid.RegionID) []types.Value {
	return append(slices.Clone(values[:len(k.Columns)]), types.NewString(s.Regions[home-1]))
}

// findMove returns the kind of the events that move the children of k, or nil if the statement can have none.
func (k *foreignKey) findMove() *eventKind {
	for _, kind := range k.child.group.eventKinds {
		if kind.key == k && kind.reference != nil && kind.reference.event == parentMoved {
			return kind
		}
	}
	return nil
}

// homeSet has bit n set for clusterid.RegionID n.
type homeSet uint64

const allHomes = ^homeSet(0)

func (s homeSet) contains(home clusterid.RegionID) bool { return s&(1<<home) != 0 }

// listCompetingHomes returns where, besides its own home, a new key of index may have a duplicate. A key that
// determines its parent may have one where the statement has removed a parent, until its children have followed.
func (b *batch) listCompetingHomes(index *indexRule, isInNoOtherHome bool) homeSet {
	switch {
	case isInNoOtherHome || index.determinesHome && b.parentRegion == nil:
		return 0
	case index.determinesHome:
		return b.events.activity[b.parentRegion.number].parentHomes
	}
	return allHomes
}

// queueMovesToParents queues a move for each of missing whose parent is in another home, unless the client has
// named the child's region. It returns the other checks.
func queueMovesToParents(s *exec.State, missing []parentCheck) (remaining []parentCheck, err error) {
	for len(missing) > 0 {
		first := missing[0]
		key, move := first.foreignKey, first.foreignKey.findMove()
		var movable []parentCheck
		var parentKeys [][]byte
		for _, check := range missing {
			switch {
			case !first.hasSameConstraint(check):
			case move != nil && (check.isRemoval || check.hasGuessedRegion) && check.isSatisfiable():
				home := key.parentPrefix.listHomes(check.values)[0]
				movable = append(movable, check)
				parentKeys = append(parentKeys, key.parentPrefix.appendKey(nil, home, check.values))
			default:
				remaining = append(remaining, check)
			}
		}
		missing = slices.DeleteFunc(missing, first.hasSameConstraint)
		if len(movable) == 0 {
			continue
		}
		options := kv.ReadOptions{SeeStatementWrites: true}
		if err := key.parentIndex.FindHomes(s.Ctx, s.Txn, parentKeys, options); err != nil {
			return nil, err
		}
		queue := key.child.group.getQueue(s)
		for i, check := range movable {
			home := kvkey.GetPartition(parentKeys[i]).Home
			if home == clusterid.GlobalHome {
				remaining = append(remaining, check)
				continue
			}
			if err := queue.addMove(move, check, home); err != nil {
				return nil, err
			}
		}
	}
	return remaining, nil
}

// addMove queues the move of the children of check to home.
func (q *eventQueue) addMove(move *eventKind, check parentCheck, home clusterid.RegionID) error {
	q.rowNumber++
	return q.addEvent(nil, move, slices.Concat(check.values, check.foreignKey.replaceRegion(q.state, check.values, home)))
}
