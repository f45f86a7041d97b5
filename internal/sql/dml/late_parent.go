package dml

import (
	"iter"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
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
			if !isInserted && !changesKey || !incoming.ForeignKey.SharesRegion() || !slices.ContainsFunc(g.writers, isChild) {
				continue
			}
			if err := parent.addReference(scope, incoming, parentMoved); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatEventsInChildHomes repeats each pending event for the other homes in which the statement has written a child
// with its key. Such a child took the region of a new parent with that key, or found none.
func (g *writerGroup) repeatEventsInChildHomes(s *exec.State) error {
	for child := range g.findChildrenInOtherHomes(s) {
		repeated := child.event
		repeated.oldValues = child.reference.replaceRegion(s, repeated.oldValues, child.home)
		*child.events = append(*child.events, repeated)
		if err := s.Reserve(measureRemovedKeys(repeated)); err != nil {
			return err
		}
	}
	return nil
}

// remoteChild is a written child that has the key of event, one of the pending events of reference, in another home.
type remoteChild struct {
	reference *reference
	events    *[]removedKey
	event     removedKey
	home      kv.RegionID
	// checkIndex is the index of its check in parentChecks.
	checkIndex int
}

func (g *writerGroup) findChildrenInOtherHomes(s *exec.State) iter.Seq[remoteChild] {
	return func(yield func(remoteChild) bool) {
		var buffer []byte
		for _, parent := range g.writers {
			for i, r := range parent.references {
				if !r.reachesOtherHomes() || r.child.mutationCount == 0 && !g.setsDefaultIn(r) {
					continue
				}
				b := parent.getBatch(s)
				for _, key := range b.removedKeys[i] {
					ownHomes := r.parentPrefix.listHomes(key.oldValues)
					for _, home := range r.parentIndex.Layout.Homes {
						buffer = r.parentPrefix.appendKey(buffer[:0], home, key.oldValues)
						index := b.parents.keys.find(buffer)
						if index >= 0 && !slices.Contains(ownHomes, home) &&
							!yield(remoteChild{reference: r, events: &b.removedKeys[i], event: key, home: home, checkIndex: index}) {
							return
						}
					}
				}
			}
		}
	}
}

// reachesOtherHomes reports whether the action of r concerns a child with the parent's key in another home.
func (r *reference) reachesOtherHomes() bool {
	return r.SharesRegion() && r.event != parentMoved && r.action != schema.NoAction
}

// setsDefaultIn reports whether an action of the statement can assign a default to a child column of target.
func (g *writerGroup) setsDefaultIn(target *reference) bool {
	return slices.ContainsFunc(g.writers, func(parent *writer) bool {
		return slices.ContainsFunc(parent.references, func(r *reference) bool {
			return r.action == schema.SetDefault && r.child == target.child && r.sharesColumn(target)
		})
	})
}

// replaceRegion returns a copy of values, those of k, with the region of home.
func (k *foreignKey) replaceRegion(s *exec.State, values []types.Value, home kv.RegionID) []types.Value {
	return append(slices.Clone(values[:len(k.Columns)]), types.NewString(s.Regions[home-1]))
}

// findPendingMoves returns the events that move the children of k, or nil if the statement can have none.
func (k *foreignKey) findPendingMoves(s *exec.State) *[]removedKey {
	for _, parent := range k.child.group.writers {
		for i, r := range parent.references {
			if r.OID == k.OID && r.event == parentMoved {
				return &parent.getBatch(s).removedKeys[i]
			}
		}
	}
	return nil
}

// hasOneHome reports whether all entries of index with one key are in one home. That does not hold between
// the move of a parent and that of its children.
func (b *batch) hasOneHome(index *indexRule) bool {
	if !index.determinesHome || b.parentRegion == nil {
		return index.determinesHome
	}
	moves := b.parentRegion.findPendingMoves(b.state)
	return moves == nil || len(*moves) == 0
}

// queueMovesToParents queues a move for each of missing whose parent is in another home, unless the client has
// named the child's region. It returns the other checks.
func queueMovesToParents(s *exec.State, missing []parentCheck) (remaining []parentCheck, err error) {
	for len(missing) > 0 {
		first := missing[0]
		key, moves := first.foreignKey, first.foreignKey.findPendingMoves(s)
		var movable []parentCheck
		var parentKeys [][]byte
		for _, check := range missing {
			switch {
			case !first.hasSameConstraint(check):
			case moves != nil && (check.isRemoval || check.hasGuessedRegion) && check.isSatisfiable():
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
		var added []removedKey
		for i, check := range movable {
			if home := kv.GetPartition(parentKeys[i]).Home; home == kv.GlobalHome {
				remaining = append(remaining, check)
			} else {
				added = append(added, removedKey{oldValues: check.values, newValues: key.replaceRegion(s, check.values, home)})
			}
		}
		*moves = append(added, *moves...)
		if err := s.Reserve(measureRemovedKeys(added...)); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}
