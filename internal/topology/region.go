package topology

import (
	"fmt"
	"regexp"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
)

// GlobalName is the name of clusterid.GlobalHome.
const GlobalName = "global"

// MaxRegionCount keeps a set of regions within one word. Dropped regions count: no identifier is reused.
const MaxRegionCount = 63

var localityNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateLocalityName returns an error unless a region or a zone may be called name.
func ValidateLocalityName(name string) error {
	if localityNamePattern.MatchString(name) && name != GlobalName {
		return nil
	}
	return fmt.Errorf(`invalid region or zone %q: use 1 to 63 letters, digits, ".", "_" or "-", and not "global"`, name)
}

// Region is the record of a region that was added or dropped after the cluster was initialized. It says where nodes
// may run. The schema says which regions can hold rows.
type Region struct {
	ID        clusterid.RegionID
	Version   uint64
	Name      string
	IsDropped bool
}

func (r *Region) GetKey() []byte     { return makeKey(kindRegion, uint32(r.ID)) }
func (r *Region) GetVersion() uint64 { return r.Version }
func (*Region) getKind() recordKind  { return kindRegion }

// Code implements codec.Message.
func (r *Region) Code(c *codec.Codec) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Version)
	codec.String(c, &r.Name)
	codec.Bool(c, &r.IsDropped)
	if r.ID == clusterid.GlobalHome {
		c.Fail()
		r.ID = clusterid.PrimaryRegion // A malformed topology is merged before it is rejected.
	}
}

func (r *Region) mergeInto(t *Topology) bool {
	isNewer := putIfNewer(t.changedRegions, r.ID, r)
	if !isNewer {
		return false
	}
	addedCount := max(int(r.ID)-len(t.Regions), 0)
	t.addedRegionCount += addedCount
	t.Regions = slices.Concat(t.Regions, make([]string, addedCount))
	t.Regions[r.ID-1] = r.Name
	return true
}

// GetInitialRegions returns the part of Regions that the cluster was initialized with.
func (t *Topology) GetInitialRegions() []string {
	return slices.Clip(t.Regions[:len(t.Regions)-t.addedRegionCount])
}

// IsRegionDropped reports whether region has been dropped.
func (t *Topology) IsRegionDropped(region clusterid.RegionID) bool {
	record := t.changedRegions[region]
	return record != nil && record.IsDropped
}

// ListRegions returns the regions that are not dropped, in increasing order.
func (t *Topology) ListRegions() (regions []clusterid.RegionID) {
	for index := range clusterid.RegionID(len(t.Regions)) {
		if !t.IsRegionDropped(index + 1) {
			regions = append(regions, index+1)
		}
	}
	return regions
}

// CountRegions returns the length of ListRegions, without allocating.
func (t *Topology) CountRegions() int {
	count := len(t.Regions)
	for _, record := range t.changedRegions {
		if record.IsDropped {
			count--
		}
	}
	return count
}

// FindRegion returns the newest region called name, which may be dropped, or 0.
func (t *Topology) FindRegion(name string) clusterid.RegionID {
	for index, candidate := range slices.Backward(t.Regions) {
		if candidate == name {
			return clusterid.RegionID(index + 1)
		}
	}
	return 0
}

// EditRegion returns the next version of the record of region.
func (t *Topology) EditRegion(region clusterid.RegionID) *Region {
	next := Region{ID: region, Name: t.GetRegionName(region)}
	if record := t.changedRegions[region]; record != nil {
		next = *record
	}
	next.Version++
	return &next
}
