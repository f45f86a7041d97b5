package subscription

import (
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"regionsql/internal/sql/schema"
)

// applyTruncation leaves a table whose copy is pending, and so has no target, alone unless it references a truncated one.
// It fails if a table outside c can have such references.
func (w *worker) applyTruncation(c change, targets map[*pglogrepl.RelationMessage]*target) error {
	var truncated, pending []*schema.Table
	for _, relation := range c.relations {
		table, err := tableName{relation.Namespace, relation.RelationName}.resolve(w.catalog, w.subscription.Database)
		if err != nil {
			return err
		} else if targets[relation] == nil {
			pending = append(pending, table)
		} else {
			truncated = append(truncated, table)
		}
	}
	var names []string
	hasOtherChildren := false
	for i := 0; i < len(truncated); i++ {
		names = append(names, getTableName(w.catalog, truncated[i]).String())
		for _, child := range w.listChildren(truncated[i]) {
			containsChild := func(table *schema.Table) bool { return w.containsTable(table, child) }
			if slices.ContainsFunc(truncated, containsChild) {
				continue
			} else if index := slices.IndexFunc(pending, containsChild); index >= 0 {
				truncated = append(truncated, pending[index])
			} else {
				hasOtherChildren = true
			}
		}
	}
	list := strings.Join(names, ", ")
	if c.restartsSequences {
		list += " RESTART IDENTITY"
	}
	switch {
	case len(names) == 0:
		return nil
	case hasOtherChildren:
		return w.runStatement("TRUNCATE " + list)
	}
	return w.session.TruncateAlone(list) // The publisher names the partitions of a child, but not their parent.
}

// listChildren returns the tables that store rows which can reference those of table.
func (w *worker) listChildren(table *schema.Table) (children []*schema.Table) {
	for _, parent := range append(w.catalog.ListDescendants(table), table) {
		for _, reference := range w.catalog.ListReferences(parent.OID) {
			if reference.Child.PartitionKey == nil {
				children = append(children, reference.Child)
			}
		}
	}
	return children
}

// containsTable reports whether inner is outer or one of its partitions.
func (w *worker) containsTable(outer, inner *schema.Table) bool {
	return outer.OID == inner.OID || slices.ContainsFunc(w.catalog.ListDescendants(outer), func(t *schema.Table) bool { return t.OID == inner.OID })
}
