package schema

import (
	"slices"
	"strings"
)

// The values of the setting commit_durability and of the table parameter durability. Each names the largest failure
// domain whose loss an acknowledged commit survives.
const (
	ZoneDurability   = "zone"
	RegionDurability = "region"
)

// DurabilityParameter is the name of that parameter.
const DurabilityParameter = "durability"

// IsRegionDurable reports whether every transaction that writes t must survive the loss of its region. A partition is
// at least as durable as its parent.
func (c *Catalog) IsRegionDurable(t *Table) bool {
	return t != nil && (slices.ContainsFunc(t.Parameters, isRegionDurability) || c.IsRegionDurable(c.getParentTable(t)))
}

func isRegionDurability(parameter Parameter) bool {
	return parameter.Name == DurabilityParameter && strings.EqualFold(parameter.Value, RegionDurability)
}

// SetRegionDurable makes t region-durable whatever its parent is. A global table always is.
func (t *Table) SetRegionDurable() {
	if t.Locality.Kind != Global {
		t.Parameters = append(slices.DeleteFunc(t.Parameters, func(p Parameter) bool { return p.Name == DurabilityParameter }),
			Parameter{Name: DurabilityParameter, Value: RegionDurability})
	}
}

// listNewlyDurablePartitions returns the descendants of t if the edits have made it region-durable.
func (e *Editor) listNewlyDurablePartitions(t *Table) (oids []OID) {
	if e.IsRegionDurable(t) && !e.base.IsRegionDurable(e.base.GetTable(t.OID)) {
		for _, partition := range e.ListDescendants(t) {
			oids = append(oids, partition.OID)
		}
	}
	return oids
}
