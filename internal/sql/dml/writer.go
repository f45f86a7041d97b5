package dml

import (
	"cmp"
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// writer is the compiled write path of one table. All mutations and referential actions of a
// statement share it. Its mutable counterpart is batch.
type writer struct {
	*rowRules
	group       *writerGroup
	local       int
	foreignKeys []*foreignKey
	// references are the foreign keys whose parent rows the statement may delete or change.
	references []*reference
	// parentRegion is nil unless the table has region_from.
	parentRegion *parentRegion
	// rebuild is nil unless a schema change is in progress.
	rebuild *rebuild
	// rowIDOrdinal is the hidden key of a table without a primary key, or -1.
	rowIDOrdinal  int
	mutationCount int
	// tracksRows is set if the statement may reach a row that it has already written.
	tracksRows bool
	// isRepeatable and reservesKeys are passed on in kv.ReadOptions.
	isRepeatable, reservesKeys bool
}

// writerGroup is the writers of one statement.
type writerGroup struct {
	writers    []*writer
	insertions []*insertion
	// local holds the parentChecks.
	local int
	// hasOrderedChecks is set if a foreign key has hasOrderedCheck.
	hasOrderedChecks bool
}

func getWriterGroup(scope *plan.Scope) *writerGroup {
	cell := scope.GetMutationState()
	if *cell == nil {
		*cell = &writerGroup{local: scope.AllocateLocal()}
	}
	return (*cell).(*writerGroup)
}

func getWriter(scope *plan.Scope, target *schema.Table) (*writer, error) {
	group := getWriterGroup(scope)
	for _, w := range group.writers {
		if w.table.OID == target.OID {
			return w, nil
		}
	}
	rules, err := compileRules(scope, target)
	if err != nil {
		return nil, err
	}
	w := &writer{rowRules: rules, group: group, local: scope.AllocateLocal(), rowIDOrdinal: -1}
	if primary := target.PrimaryIndex(); primary.Hidden {
		w.rowIDOrdinal = target.GetOrdinal(primary.Columns[0].Column)
	}
	for _, key := range target.ListEnforcedForeignKeys() {
		w.foreignKeys = append(w.foreignKeys, newForeignKey(scope.Environment, w, key))
	}
	if err := w.compileParentRegion(scope); err != nil {
		return nil, err
	}
	for i := range w.indexes {
		w.indexes[i].enclosingKey = w.findEnclosingKey(&w.indexes[i])
	}
	if target.Change != nil {
		if w.rebuild, err = compileRebuild(scope, rules); err != nil {
			return nil, err
		}
	}
	group.writers = append(group.writers, w)
	return w, nil
}

// Finish implements exec.Mutation: it runs referential actions until none is left, then checks
// the foreign keys.
func (w *writer) Finish(s *exec.State) error {
	if err := w.group.verifyChecksBeforeActions(s); err != nil {
		return err
	}
	for {
		if err := w.group.runActions(s, false); err != nil {
			return err
		}
		if err := w.getBatch(s).parents.verify(s, true); err != nil || !w.group.hasPendingEvents(s) {
			return err
		}
	}
}

func (g *writerGroup) hasPendingEvents(s *exec.State) bool {
	return slices.ContainsFunc(g.writers, func(w *writer) bool {
		return len(w.references) > 0 &&
			slices.ContainsFunc(w.getBatch(s).removedKeys, func(keys []removedKey) bool { return len(keys) > 0 })
	})
}

// canRunActionsEarly reports whether no referential action can change a row that a mutation has yet to write,
// and no result depends on the order of the actions.
func (w *writer) canRunActionsEarly(s *exec.State) bool {
	var references []*reference
	for _, other := range w.group.writers {
		if other != w && other.mutationCount > 0 {
			return false
		}
		references = append(references, other.references...)
	}
	return w.mutationCount == 1 && !slices.ContainsFunc(references, func(r *reference) bool {
		return r.child == w && r.changesChildren() ||
			slices.ContainsFunc(references, func(other *reference) bool {
				return !r.commutesWith(other) && !w.canPrecedeCheck(s, r, other) && !w.canPrecedeCheck(s, other, r)
			})
	})
}

// canPrecedeCheck reports whether change and check are references of w, and some order of its rows puts the pending
// events of change before those of check.
func (w *writer) canPrecedeCheck(s *exec.State, change, check *reference) bool {
	index := slices.Index(w.references, check)
	return index >= 0 && !check.changesChildren() && slices.Contains(w.references, change) &&
		(change.OID < check.OID || len(w.getBatch(s).removedKeys[index]) == 0)
}

func (w *writer) tryRunActionsEarly(s *exec.State) error {
	if !w.canRunActionsEarly(s) {
		return nil
	}
	if canComeFirst, err := w.canPendingRowsComeFirst(s); !canComeFirst {
		return err
	}
	w.getBatch(s).parents.hasRunActionsEarly = true
	return w.group.runActions(s, true)
}

// releaseRemovedKeys frees memory in the middle of a large DELETE, after a flush. It keeps the keys
// that still have children, which the rest of the statement may delete. A child that is added
// later checks for its parent itself.
func (w *writer) releaseRemovedKeys(s *exec.State) error {
	if err := w.tryRunActionsEarly(s); err != nil {
		return err
	}
	for _, parent := range w.group.writers {
		for i, r := range parent.references {
			pending := &parent.getBatch(s).removedKeys[i]
			referenced, err := r.listReferencedKeys(s, *pending)
			if err = cmp.Or(err, s.Reserve(measureRemovedKeys(referenced...)-measureRemovedKeys(*pending...))); err != nil {
				return err
			}
			*pending = referenced
		}
	}
	return w.tryRunActionsEarly(s) // The keys of RESTRICT that prevented it may have had no children.
}

// listReferencedKeys returns those of removed that have a child, in their order.
func (r *reference) listReferencedKeys(s *exec.State, removed []removedKey) (referenced []removedKey, err error) {
	hasChild := map[*removedKey]bool{}
	err = r.visitChildren(s, removed, func(_ []types.Value, parent *removedKey) error {
		hasChild[parent] = true
		return nil
	})
	for i := range removed {
		if hasChild[&removed[i]] {
			referenced = append(referenced, removed[i])
		}
	}
	return referenced, err
}
