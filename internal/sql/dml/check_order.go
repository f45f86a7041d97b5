package dml

import (
	"math"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
)

// verifyChecksBeforeActions fails if one mutation has written a child whose parent a later one has removed.
// PostgreSQL checks that child before the action, which would otherwise delete or change it without an error.
func (g *writerGroup) verifyChecksBeforeActions(s *exec.State) error {
	for _, parent := range g.writers {
		for i, r := range parent.references {
			if r.child.mutationCount == 0 || !r.changesChildren() || r.event == parentMoved ||
				s.ConstraintModes.IsDeferred(&r.ForeignKey) {
				continue
			}
			b, firstRank := parent.getBatch(s), g.findFirstActionRank(s, parent, r)
			for _, key := range b.removedKeys[i] {
				if err := r.verifyEarlierCheck(b, key, min(firstRank, key.order.cause)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// findFirstActionRank returns the lowest EventRank of the pending actions that may change either table of checked,
// a reference of owner. It omits those of checked's own foreign key, which change only the children of their keys.
func (g *writerGroup) findFirstActionRank(s *exec.State, owner *writer, checked *reference) int {
	rank := math.MaxInt
	for _, parent := range g.writers {
		for i, r := range parent.references {
			isRelevant := r.child == owner || r.child == checked.child && r.OID != checked.OID
			if r.changesChildren() && r.event != parentMoved && isRelevant {
				for _, key := range parent.getBatch(s).removedKeys[i] {
					rank = min(rank, key.order.cause)
				}
			}
		}
	}
	return rank
}

// verifyEarlierCheck fails if a mutation below firstRank has given a child the key removed, and no parent has taken it.
func (r *reference) verifyEarlierCheck(b *batch, removed removedKey, firstRank int) error {
	s, ownHomes := b.state, r.parentPrefix.listHomes(removed.oldValues)
	homes := ownHomes
	if r.SharesRegion() {
		homes = r.parentIndex.Layout.Homes
	}
	var keys [][]byte
	var earlier *parentCheck
	for _, home := range homes {
		key := r.parentPrefix.appendKey(nil, home, removed.oldValues)
		keys = append(keys, key)
		position := b.parents.keys.find(key)
		if position < 0 {
			continue
		}
		first := b.parents.checks[position]
		for _, check := range append([]parentCheck{first}, first.others...) {
			// PostgreSQL may write the child of a partly read mutation after the removal. Such a child passes, unless it
			// has missed its parent's home.
			isOrdered := !check.isPartlyRead || !slices.Contains(ownHomes, home)
			if check.foreignKey.OID == r.OID && check.isNewReference && check.eventRank < firstRank && isOrdered {
				earlier = &check
			}
		}
	}
	if earlier == nil {
		return nil
	}
	// The key is unique, so only this statement can have given it to another parent.
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return !s.Txn.HasWritten(key, kv.AllColumns) })
	rows := make([]kv.Row, len(keys))
	err := s.Txn.Get(s.Ctx, keys, kv.ReadOptions{SeeStatementWrites: true}, rows)
	if err != nil || slices.ContainsFunc(rows, func(row kv.Row) bool { return row != nil }) {
		return err
	}
	return earlier.newError(s)
}
