package schema

import (
	"slices"
	"strconv"
	"sync"
)

// TTLAwaitedDependentsParameter carries CountDeletionDependents in a dump, which has a table's ttl before its rows, and its
// foreign keys and triggers after them. No row expires until the table has that many again.
// The schema change that completes them removes it.
const TTLAwaitedDependentsParameter = "ttl_awaited_dependents"

// IsAwaitedDependentsParameter reports whether parameter is TTLAwaitedDependentsParameter.
func IsAwaitedDependentsParameter(parameter Parameter) bool {
	return parameter.Name == TTLAwaitedDependentsParameter
}

// GetAwaitedDependentCount returns the value of TTLAwaitedDependentsParameter, or zero.
func (t *Table) GetAwaitedDependentCount() (count int) {
	if index := slices.IndexFunc(t.Parameters, IsAwaitedDependentsParameter); index >= 0 {
		count, _ = strconv.Atoi(t.Parameters[index].Value) // A schema change commits only a valid value.
	}
	return count
}

// CountDeletionDependents counts the foreign keys that reference t, and its DELETE and UPDATE triggers. It adds those of each
// table that referential actions can reach from t. A foreign key that is still being added does not count.
func (c *Catalog) CountDeletionDependents(t *Table) int {
	return countDeletionDependents(t, c.groupReferencesByParent())
}

// ListTablesWithCompleteDependents returns the tables that have TTLAwaitedDependentsParameter, and as many dependents.
func (c *Catalog) ListTablesWithCompleteDependents() []*Table {
	getReferences := sync.OnceValue(c.groupReferencesByParent)
	return c.FilterTables(func(t *Table) bool {
		awaitedCount := t.GetAwaitedDependentCount()
		return awaitedCount > 0 && countDeletionDependents(t, getReferences()) >= awaitedCount
	})
}

func (c *Catalog) groupReferencesByParent() map[OID][]Reference {
	references := map[OID][]Reference{}
	for _, child := range c.FilterTables(func(t *Table) bool { return len(t.ForeignKeys) > 0 }) {
		for _, key := range child.ForeignKeys {
			references[key.Parent] = append(references[key.Parent], Reference{child, key})
		}
	}
	return references
}

func countDeletionDependents(t *Table, references map[OID][]Reference) (count int) {
	reached, isReached := []*Table{t}, map[OID]bool{t.OID: true}
	for i := 0; i < len(reached); i++ {
		parent := reached[i]
		for _, trigger := range parent.Triggers {
			if trigger.Events&(Delete|Update) != 0 {
				count++
			}
		}
		for _, reference := range references[parent.OID] {
			child, key := reference.Child, reference.ForeignKey
			if count++; !isReached[child.OID] && (key.OnDelete.ChangesChildren() || key.OnUpdate.ChangesChildren()) {
				reached, isReached[child.OID] = append(reached, child), true
			}
		}
	}
	return count
}
