package topology

import (
	"fmt"
	"math/bits"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// The values of a region's setting export.
const (
	ExportReplicated = "replicated"
	ExportAll        = "all"
)

// The default and the highest value of ExportPolicy.ToleratedLosses.
const (
	DefaultToleratedLosses = 1
	MaxToleratedLosses     = 2
)

// ExportPolicy says which groups of a region send their logs to other regions, and to how many.
type ExportPolicy struct {
	Region  clusterid.RegionID
	Version uint64
	// ExportsAll is the setting export = all, which includes the groups with read_replicas = 0.
	ExportsAll bool
	// ToleratedLosses is the number of destroyed regions, this one included, after which its transactions must stay
	// whole. It is the operator's setting. Topology.GetTargetLosses limits it to what the cluster's regions allow.
	ToleratedLosses int
	// EnforcedLosses is the number of other regions whose witnesses a global commit waits for (k in X1 and X2).
	// Placement raises it to Topology.GetTargetLosses once the region's groups have the witnesses and standbys for that.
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

// ParseExportSetting returns the ExportsAll that setting stands for.
func ParseExportSetting(setting string) (exportsAll bool, err error) {
	if setting != ExportReplicated && setting != ExportAll {
		return false, fmt.Errorf("export is %q, but must be %q or %q", setting, ExportReplicated, ExportAll)
	}
	return setting == ExportAll, nil
}

// FormatExportSetting is the inverse of ParseExportSetting.
func (p ExportPolicy) FormatExportSetting() string {
	if p.ExportsAll {
		return ExportAll
	}
	return ExportReplicated
}

// GetExportPolicy returns the policy of region. An added or upgraded region starts with the default settings, and
// enforces nothing.
func (t *Topology) GetExportPolicy(region clusterid.RegionID) ExportPolicy {
	if policy := t.exportPolicies[region]; policy != nil {
		return *policy
	}
	return ExportPolicy{Region: region, ToleratedLosses: DefaultToleratedLosses}
}

// EditExportPolicy returns the next version of the policy of region.
func (t *Topology) EditExportPolicy(region clusterid.RegionID) *ExportPolicy {
	next := t.GetExportPolicy(region)
	next.Version++
	return &next
}

// GetMaxLosses returns how many regions, region included, the global group can lose and keep its quorum, up to
// MaxToleratedLosses. Waiting for more witnesses would stop commits during a partition that the global group tolerates.
func (t *Topology) GetMaxLosses(region clusterid.RegionID) int {
	var regionSet uint64
	voters := t.Groups[clusterid.GlobalGroup].Voters
	for _, voter := range voters {
		regionSet |= 1 << t.Nodes[voter].Region
	}
	lossCount := min((bits.OnesCount64(regionSet)-1)/2, MaxToleratedLosses)
	if region != t.Nodes[voters[0]].Region {
		return max(lossCount, 1) // The first of two regions has the majority.
	}
	return lossCount
}

// ValidateToleratedLosses returns an error unless an operator may set the ToleratedLosses of region to lossCount.
func (t *Topology) ValidateToleratedLosses(region clusterid.RegionID, lossCount int) error {
	if lossCount < 0 || lossCount > MaxToleratedLosses {
		return fmt.Errorf("the number of tolerated losses is %d, but must be 0 to %d", lossCount, MaxToleratedLosses)
	}
	if lossCount > t.GetMaxLosses(region) {
		return fmt.Errorf("the number of tolerated losses is %d, but region %s allows at most %d "+
			"until %d regions have nodes", lossCount, t.GetRegionName(region), t.GetMaxLosses(region), 2*lossCount+1)
	}
	return nil
}

// GetTargetLosses returns the EnforcedLosses that placement converges to in region.
func (t *Topology) GetTargetLosses(region clusterid.RegionID) int {
	return min(t.GetExportPolicy(region).ToleratedLosses, t.GetMaxLosses(region))
}

// IsExcluded reports whether the rows of a regional partition must not leave their home region.
func (t *Topology) IsExcluded(partition kvkey.Partition) bool {
	return partition.Class == 0 && !t.GetExportPolicy(partition.Home).ExportsAll
}

// ExportState relates a regional group to the frontier of its home region (X1, X6).
//
//	AwaitingExport -> Exported     its witnesses have reported
//	AwaitingExport -> Unexported   its region now excludes it, or enforces no loss
//	Unexported     -> Exported     its region includes it, and its witnesses have reported
//	Exported       -> Unexported   its region now excludes it
type ExportState uint8

const (
	// Exported groups limit the frontier until they are fenced or retired.
	Exported ExportState = iota
	// AwaitingExport groups are new and empty. The commit that ends this state is the group's assignment: no write or
	// move step has a timestamp at or below it, even if the directory or a Move has named the group before.
	AwaitingExport
	// Unexported groups accept writes, but do not limit the frontier. Such a group is excluded, or it is still getting
	// its witnesses and standbys: after an upgrade, a change to export = all, or its creation while no loss was enforced.
	Unexported
)

// LimitsFrontier reports whether the frontier of the home region of group must not pass the group's export (X1).
func (t *Topology) LimitsFrontier(group *Group) bool {
	return group.ExportState == Exported && group.ID != clusterid.GlobalGroup && len(group.Voters) > 0 && !t.IsFenced(group.ID)
}
