package topology

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// RecoveryPoint is the timestamp to which a fenced regional group is recovered. It never changes. The frontier of the
// group's region is frozen from the fence until this record is committed (X5).
type RecoveryPoint struct {
	Group clusterid.GroupID
	// Timestamp is T: the recovery keeps the group's local commits at or below it.
	Timestamp hlc.Timestamp
	// DiscardedThrough bounds the timestamps at which the group can have committed, given the read leases that preceded
	// its fence. Those above Timestamp never count as exported.
	DiscardedThrough hlc.Timestamp
	// Required is the highest timestamp of the region that the global log depended on before this record.
	Required hlc.Timestamp
	// Frontier is the region's logged frontier before this record.
	Frontier hlc.Timestamp
}

func (p *RecoveryPoint) GetKey() []byte             { return makeKey(kindRecoveryPoint, uint32(p.Group)) }
func (*RecoveryPoint) GetVersion() uint64           { return 1 }
func (*RecoveryPoint) getKind() recordKind          { return kindRecoveryPoint }
func (p *RecoveryPoint) mergeInto(t *Topology) bool { return putIfNewer(t.recoveryPoints, p.Group, p) }

// Code implements codec.Message.
func (p *RecoveryPoint) Code(c *codec.Codec) {
	codec.Uint(c, &p.Group)
	codec.Int(c, &p.Timestamp)
	codec.Int(c, &p.DiscardedThrough)
	codec.Int(c, &p.Required)
	codec.Int(c, &p.Frontier)
}

// FindRecoveryPoint returns the recovery point of group, or nil.
func (t *Topology) FindRecoveryPoint(group clusterid.GroupID) *RecoveryPoint {
	return t.recoveryPoints[group]
}

// HasDiscarded reports whether a recovery in region has discarded a timestamp from first to last, both inclusive.
func (t *Topology) HasDiscarded(region clusterid.RegionID, first, last hlc.Timestamp) bool {
	for id, point := range t.recoveryPoints {
		group := t.Groups[id]
		if group != nil && group.Partition.Home == region && last > point.Timestamp && first <= point.DiscardedThrough {
			return true
		}
	}
	return false
}
