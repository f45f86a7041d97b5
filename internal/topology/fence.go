package topology

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// GroupFence stops a group that has lost its quorum, so that an operator can recover its rows (S20, S21). The
// replicas keep their data, but neither vote nor exchange entries, and no gateway routes a key to them.
//
// A regional group stays fenced: other groups take its ranges. The fence of the global group is not a row, since
// nothing can commit. It is sent to each surviving node, and lifted once one of them has started a new log.
type GroupFence struct {
	Group   clusterid.GroupID
	Version uint64
	// Time identifies one attempt of the global group's recovery. For a retired regional group, it is the time of the
	// retirement, or an earlier one if a release before 0.4.0 stored it.
	Time hlc.Timestamp
	// ClusterEpoch is the Time of the last attempt that was completed, or zero. It equals Time once the fence is lifted.
	ClusterEpoch hlc.Timestamp
}

func (f *GroupFence) GetKey() []byte             { return makeKey(kindGroupFence, uint32(f.Group)) }
func (f *GroupFence) GetVersion() uint64         { return f.Version }
func (*GroupFence) getKind() recordKind          { return kindGroupFence }
func (f *GroupFence) mergeInto(t *Topology) bool { return putIfNewer(t.fences, f.Group, f) }

// Code implements codec.Message.
func (f *GroupFence) Code(c *codec.Codec) {
	codec.Uint(c, &f.Group)
	codec.Uint(c, &f.Version)
	codec.Int(c, &f.Time)
	codec.Int(c, &f.ClusterEpoch)
}

// IsLifted reports whether the group runs again.
func (f GroupFence) IsLifted() bool {
	return f.Group == clusterid.GlobalGroup && f.ClusterEpoch == f.Time
}

// IsFenced reports whether group has a fence that is not lifted.
func (t *Topology) IsFenced(group clusterid.GroupID) bool {
	fence := t.fences[group]
	return fence != nil && !fence.IsLifted()
}

// GetGlobalFence returns the latest fence of the global group. Before the first one, that is lifted and has no Time.
func (t *Topology) GetGlobalFence() GroupFence { return t.GetFence(clusterid.GlobalGroup) }

// GetFence returns the latest fence of group, or one with Version zero.
func (t *Topology) GetFence(group clusterid.GroupID) GroupFence {
	if fence := t.fences[group]; fence != nil {
		return *fence
	}
	return GroupFence{Group: group}
}
