package schema

// A partitioned table stores no rows: its indexes stay empty. Each partition is a table with the same visible columns,
// in any order, and with a check that has IsPartitionBound. This is unrelated to kv.Partition.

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
