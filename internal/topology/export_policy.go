package topology

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
)

// ExportPolicy says which groups of a region send their logs to other regions, and to how many.
type ExportPolicy struct {
	Region  kv.RegionID
	Version uint64
	// ExportsAll is the setting export = all, which includes the groups with read_replicas = 0.
	ExportsAll bool
	// ToleratedLosses is the number of destroyed regions, this one included, after which its transactions must stay whole.
	ToleratedLosses int
	// EnforcedLosses is the number of other regions whose witnesses a global commit waits for (k in X1 and X2).
	// Placement raises it to ToleratedLosses once the region's groups have the witnesses and standbys for that.
	EnforcedLosses int
}

func (p *ExportPolicy) GetKey() []byte             { return makeKey(kindExportPolicy, uint32(p.Region)) }
func (p *ExportPolicy) GetVersion() uint64         { return p.Version }
func (*ExportPolicy) getKind() recordKind          { return kindExportPolicy }
func (p *ExportPolicy) mergeInto(t *Topology) bool { return putIfNewer(t.exportPolicies, p.Region, p) }

// Code implements codec.Message.
func (p *ExportPolicy) Code(c *codec.Codec) {
	codec.Uint(c, &p.Region)
	codec.Uint(c, &p.Version)
	codec.Bool(c, &p.ExportsAll)
	codec.Int(c, &p.ToleratedLosses)
	codec.Int(c, &p.EnforcedLosses)
}

// GetExportPolicy returns the policy of region. A region without a record tolerates no loss.
func (t *Topology) GetExportPolicy(region kv.RegionID) ExportPolicy {
	if policy := t.exportPolicies[region]; policy != nil {
		return *policy
	}
	return ExportPolicy{Region: region}
}

// IsExcluded reports whether the rows of a regional partition must not leave their home region.
func (t *Topology) IsExcluded(partition kv.Partition) bool {
	return partition.Class == 0 && !t.GetExportPolicy(partition.Home).ExportsAll
}
