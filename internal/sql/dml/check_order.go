package dml

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// PostgreSQL checks each child that a mutation has written at its position among the first round's actions. If its
// parent is gone by then, the statement fails, although a later action would have deleted or changed the child.

// newChildrenBytes is charged to the memory budget for each childRange, in addition to its key.
const newChildrenBytes = 112

// newChildren describes the rows to which mutations have given one value of a foreign key.
type newChildren struct {
	// ranges has one element per mutation.
	ranges []childRange
	// firstChange is the cause of the first action that has changed a row with that value. Its Step is nil if none has.
	firstChange exec.RowPosition
	// failure, unless nil, is the result of the check at failedAt. It counts if that precedes firstChange.
	failure  error
	failedAt exec.RowPosition
}

type childRange struct{ first, last exec.RowPosition }

// markOrderedChecks sets hasOrderedCheck on each foreign key with both a mutation of its child table and an action.
func (g *writerGroup) markOrderedChecks() {
	for _, parent := range g.writers {
		for _, r := range parent.references {
			for _, key := range r.child.foreignKeys {
				if key.OID == r.OID && r.child.mutationCount > 0 && r.changesChildren() && r.event != parentMoved {
					key.hasOrderedCheck, g.hasOrderedChecks = true, true
				}
			}
		}
	}
}

// findNewChildren returns the entry for values of key, or nil. It leaves the entry's map key in p.key.
func (p *parentChecks) findNewChildren(key *foreignKey, values []types.Value) *newChildren {
	return p.newChildren[string(p.encodeReference(key, values))]
}

// encodeReference sets p.key to the OID of key and to values, without a shared region, and returns it.
func (p *parentChecks) encodeReference(key *foreignKey, values []types.Value) []byte {
	p.key = appendGroupKeys(binary.BigEndian.AppendUint64(p.key[:0], uint64(key.OID)), values[:len(key.Columns)])
	return p.key
}

// recordNewChild notes that the running mutation gives its current row the values of key.
func (p *parentChecks) recordNewChild(s *exec.State, key *foreignKey, values []types.Value) error {
	children := p.findNewChildren(key, values)
	if children == nil {
		if len(p.newChildren) >= maxBatchRows && s.ExceedsBudgetShare(len(p.newChildren)*newChildrenBytes) {
			return nil // Writes must stream. This value is checked only after the actions.
		}
		if p.newChildren == nil {
			p.newChildren = map[string]*newChildren{}
		}
		children = &newChildren{}
		p.newChildren[string(p.key)] = children
	} else if latest := &children.ranges[len(children.ranges)-1]; latest.last.Step == s.Position.Step {
		latest.last = s.Position
		return nil
	}
	children.ranges = append(children.ranges, childRange{s.Position, s.Position})
	return s.Reserve(newChildrenBytes + len(p.key))
}

// recordChildChange notes that the action of match changes oldRow. PostgreSQL then skips its pending checks.
func (p *childPass) recordChildChange(match childMatch) error {
	cause := match.parent.order.position
	if len(p.parents.newChildren) == 0 || cause.Step == nil || match.event == parentMoved {
		return nil
	}
	for _, key := range p.foreignKeys {
		children := p.parents.findNewChildren(key, appendProjection(nil, p.oldRow, key.childOrdinals))
		if children == nil || children.firstChange.Step != nil {
			continue
		}
		if children.firstChange = cause; children.failure != nil && p.state.IsWrittenBefore(children.failedAt, cause) {
			return children.failure
		}
	}
	return nil
}

// verifyChecksBeforeActions fails if a mutation has written a child before one has removed its parent. If an earlier
// action may change that child, it leaves the failure to recordChildChange.
func (g *writerGroup) verifyChecksBeforeActions(s *exec.State) error {
	return g.visitOrderedReferences(s, func(b *batch, r *reference, removed []removedKey) error {
		childAction, parentAction := g.findFirstActions(s, b.writer, r)
		precedes := func(rows childRange, event *removedKey) bool {
			return event == nil || s.IsWrittenBefore(rows.first, event.order.position)
		}
		for _, key := range removed {
			children := b.parents.findNewChildren(r.foreignKey, key.oldValues)
			if children == nil {
				continue
			}
			index := slices.IndexFunc(children.ranges, func(rows childRange) bool {
				return precedes(rows, &key) && precedes(rows, parentAction)
			})
			if index < 0 {
				continue
			}
			err := r.requireNewParent(s, key.oldValues)
			isViolation := pgerror.GetCode(err) == pgerrcode.ForeignKeyViolation
			if isViolation && !precedes(children.ranges[index], childAction) {
				children.failure, children.failedAt = err, children.ranges[index].first
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// verifyChecksAfterActions fails if an action of the first round has removed the parent of a child that a mutation
// has written after the cause of that action.
func (g *writerGroup) verifyChecksAfterActions(s *exec.State) error {
	return g.visitOrderedReferences(s, func(b *batch, r *reference, removed []removedKey) error {
		for _, key := range removed {
			children := b.parents.findNewChildren(r.foreignKey, key.oldValues)
			if children == nil || key.order.ancestor == nil || key.order.ancestor.position.Step == nil {
				continue
			}
			cause := key.order.ancestor.position
			isChecked := slices.ContainsFunc(children.ranges, func(rows childRange) bool {
				return (cause == rows.last || s.IsWrittenBefore(cause, rows.last)) &&
					(children.firstChange.Step == nil || s.IsWrittenBefore(rows.last, children.firstChange))
			})
			if !isChecked {
				continue
			}
			if err := r.requireNewParent(s, key.oldValues); err != nil {
				return err
			}
		}
		return nil
	})
}

// visitOrderedReferences calls visit with the pending events of each action, if the statement has newChildren.
func (g *writerGroup) visitOrderedReferences(s *exec.State, visit func(*batch, *reference, []removedKey) error) error {
	if !g.hasOrderedChecks {
		return nil
	}
	for _, parent := range g.writers {
		for i, r := range parent.references {
			b := parent.getBatch(s)
			if len(b.parents.newChildren) == 0 || !r.changesChildren() || r.event == parentMoved {
				continue
			}
			if err := visit(b, r, b.removedKeys[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// findFirstActions returns the first pending event whose action may change a child of checked, a reference of owner,
// and the first that may give a row of owner a key. The former omits the actions of checked's own foreign key, which
// change only the children of their keys.
func (g *writerGroup) findFirstActions(
	s *exec.State, owner *writer, checked *reference,
) (childAction, parentAction *removedKey) {
	isKeyOrdinal := func(ordinal int) bool {
		return slices.Contains(checked.parentOrdinals[:len(checked.Columns)], ordinal)
	}
	for _, parent := range g.writers {
		for i, r := range parent.references {
			if !r.changesChildren() || r.event == parentMoved {
				continue
			}
			keys := parent.getBatch(s).removedKeys[i]
			if r.child == checked.child && r.OID != checked.OID {
				childAction = findFirstEvent(childAction, keys)
			}
			if r.child == owner && slices.ContainsFunc(owner.addDerivedOrdinals(r.listAssignedOrdinals()), isKeyOrdinal) {
				parentAction = findFirstEvent(parentAction, keys)
			}
		}
	}
	return childAction, parentAction
}

// findFirstEvent returns the earliest of keys and first, which may be nil.
func findFirstEvent(first *removedKey, keys []removedKey) *removedKey {
	for i := range keys {
		if first == nil || compareEvents(&keys[i], first) < 0 {
			first = &keys[i]
		}
	}
	return first
}

// requireNewParent fails unless a parent has taken the key removed.
func (r *reference) requireNewParent(s *exec.State, removed []types.Value) error {
	homes := r.parentPrefix.listHomes(removed)
	if r.SharesRegion() {
		homes = r.parentIndex.Layout.Homes
	}
	var keys [][]byte
	for _, home := range homes {
		// The key is unique, so only this statement can have given it to another parent.
		if key := r.parentPrefix.appendKey(nil, home, removed); s.Txn.HasWritten(key, kv.AllColumns) {
			keys = append(keys, key)
		}
	}
	rows := make([]kv.Row, len(keys))
	err := s.Txn.Get(s.Ctx, keys, kv.ReadOptions{SeeStatementWrites: true}, rows)
	if err != nil || slices.ContainsFunc(rows, func(row kv.Row) bool { return row != nil }) {
		return err
	}
	return r.newMissingParentError(s, removed)
}
