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

// IsRegionDurable reports whether every transaction that writes t must survive the loss of its region.
func (t *Table) IsRegionDurable() bool {
	return slices.ContainsFunc(t.Parameters, func(parameter Parameter) bool {
		return parameter.Name == "durability" && strings.EqualFold(parameter.Value, RegionDurability)
	})
}
