package schema

import "slices"

// A partitioned table stores no rows: its indexes stay empty. Each partition is a table with the same visible columns,
// in any order, and with a check that has IsPartitionBound. This is unrelated to kvkey.Partition.

// PartitionKey is the PARTITION BY clause of a table.
type PartitionKey struct {
	// IsRange is false for LIST.
	IsRange bool `json:",omitempty"`
	// Expressions are in stored form.
	Expressions []string
	// Partitions are in the order in which they were attached.
	Partitions []OID `json:",omitempty"`
}

// PartitionBound says which rows of Parent a table stores. Its values are typed literals, or the constants below.
type PartitionBound struct {
	Parent    OID
	IsDefault bool `json:",omitempty"`
	// Values belong to a list. From, which is inclusive, and To belong to a range.
	Values, From, To []string `json:",omitempty"`
	// InheritsExpiry applies the ttl of Parent, unless the table has its own. It is unset after a RESET of the table's ttl.
	InheritsExpiry bool `json:",omitempty" version:"6"`
	// OverridesExpiry is set once the table has reset its ttl, or has had another one than Parent. No change of Parent then
	// applies to it, even if the two have become equal in between.
	OverridesExpiry bool `json:",omitempty" version:"6"`
}

// The values of a PartitionBound that are no literals.
const NullBound, MinimumBound, MaximumBound = "NULL", "MINVALUE", "MAXVALUE"

// ListPartitions returns the direct partitions of t.
func (c *Catalog) ListPartitions(t *Table) (partitions []*Table) {
	if t.PartitionKey != nil {
		for _, oid := range t.PartitionKey.Partitions {
			if partition := c.GetTable(oid); partition != nil { // An editor may have removed it.
				partitions = append(partitions, partition)
			}
		}
	}
	return partitions
}

// ListDescendants returns the partitions of t at all levels, each before its own.
func (c *Catalog) ListDescendants(t *Table) (descendants []*Table) {
	for _, partition := range c.ListPartitions(t) {
		descendants = append(append(descendants, partition), c.ListDescendants(partition)...)
	}
	return descendants
}

// IsIndexComplete reports whether each partition of t, at every level, has a copy of the index oid of t. One that was
// created with ONLY has none until they are attached.
func (c *Catalog) IsIndexComplete(t *Table, oid OID) bool {
	for _, partition := range c.ListPartitions(t) {
		if !slices.ContainsFunc(partition.Indexes, func(x Index) bool { return x.Inherited == oid && c.IsIndexComplete(partition, x.OID) }) {
			return false
		}
	}
	return true
}

// FindPartitionCheck returns the check that enforces the bounds of t and of its ancestors, or nil.
func (t *Table) FindPartitionCheck() *Check {
	for i := range t.Checks {
		if t.Checks[i].IsPartitionBound {
			return &t.Checks[i]
		}
	}
	return nil
}

// MapColumns returns, for each column of t, the ordinal in other of the visible one with its name, or -1.
func (t *Table) MapColumns(other *Table) []int {
	ordinals := make([]int, len(t.Columns))
	for i, column := range t.Columns {
		if ordinals[i] = -1; !column.Hidden {
			ordinals[i] = other.FindColumn(column.Name)
		}
	}
	return ordinals
}

// getParentTable returns nil unless t is a partition.
func (c *Catalog) getParentTable(t *Table) *Table {
	if t.PartitionBound == nil {
		return nil
	}
	return c.GetTable(t.PartitionBound.Parent)
}

// DetachFromParent leaves t the indexes, the constraints and the durability that it has inherited, but not the triggers and the ttl.
func (c *Catalog) DetachFromParent(t *Table) {
	if c.IsRegionDurable(t) {
		t.SetRegionDurable()
	}
	if !t.PartitionBound.OverridesExpiry && t.GetOwnExpiryParameters() == c.GetExpiryParameters(c.getParentTable(t)) {
		t.SetExpiryParameters(ExpiryParameters{})
	}
	t.PartitionBound, t.Checks = nil, slices.DeleteFunc(t.Checks, func(c Check) bool { return c.IsPartitionBound })
	t.Triggers = slices.DeleteFunc(t.Triggers, func(trigger *Trigger) bool { return trigger.Inherited != 0 })
	for _, inherited := range t.ListInheritedOIDs() {
		*inherited = 0
	}
}

// ListInheritedOIDs returns the field Inherited of each index, constraint and trigger.
func (t *Table) ListInheritedOIDs() (oids []*OID) {
	for i := range t.Indexes {
		oids = append(oids, &t.Indexes[i].Inherited)
	}
	for i := range t.Checks {
		oids = append(oids, &t.Checks[i].Inherited)
	}
	for i := range t.ForeignKeys {
		oids = append(oids, &t.ForeignKeys[i].Inherited)
	}
	for _, trigger := range t.Triggers {
		oids = append(oids, &trigger.Inherited)
	}
	return oids
}
