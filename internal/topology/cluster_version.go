package topology

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterversion"
)

// ClusterVersion selects the formats that the nodes write. Both versions only rise, and Required rises first (S40).
type ClusterVersion struct {
	// Version is that of the record.
	Version uint64
	// Active is the latest version whose formats may be written. Active <= Required.
	Active clusterversion.Version
	// Required must be supported by every member's binary. It exceeds Active while an upgrade is being finalized.
	Required clusterversion.Version
}

func (v *ClusterVersion) GetKey() []byte     { return makeKey(kindClusterVersion, 0) }
func (v *ClusterVersion) GetVersion() uint64 { return v.Version }
func (*ClusterVersion) getKind() recordKind  { return kindClusterVersion }

func (v *ClusterVersion) mergeInto(t *Topology) bool {
	if t.clusterVersion != nil && t.clusterVersion.Version >= v.Version {
		return false
	}
	t.clusterVersion = v
	return true
}

// Code implements codec.Message.
func (v *ClusterVersion) Code(c *codec.Codec) {
	codec.Uint(c, &v.Version)
	codec.Uint(c, &v.Active)
	codec.Uint(c, &v.Required)
}

// CheckSupport returns an error unless a binary with the range supported may be a member. owner names the holder of v.
func (v ClusterVersion) CheckSupport(owner string, supported clusterversion.Range) error {
	if v.Required > supported.Latest {
		return supported.CheckSupport(owner, v.Required)
	}
	return supported.CheckSupport(owner, v.Active)
}

// GetClusterVersion returns the record. A cluster that an earlier release created has none until it changes.
func (t *Topology) GetClusterVersion() ClusterVersion {
	if t.clusterVersion != nil {
		return *t.clusterVersion
	}
	return ClusterVersion{Active: clusterversion.First, Required: clusterversion.First}
}

// IsVersionActive reports whether the formats of version may be sent and stored.
func (t *Topology) IsVersionActive(version clusterversion.Version) bool {
	return version <= t.GetClusterVersion().Active
}

// EditClusterVersion returns the next version of the record.
func (t *Topology) EditClusterVersion() *ClusterVersion {
	next := t.GetClusterVersion()
	next.Version++
	return &next
}
