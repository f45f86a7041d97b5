package schema

import (
	"maps"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// S22: the regions that can hold rows change in steps, each of which is a generation. A region is read-only for at
// least one generation between being absent and accepting rows, so transactions of two successive generations
// agree on where rows can be. A step therefore conflicts only with the transactions that are two generations older.

// RegionState is the progress of adding or dropping a region.
type RegionState string

const (
	// RegionUnchanged is the state of an initial region, which accepts rows, and of one that is yet to be added.
	RegionUnchanged RegionState = ""
	// Statements read a region that is opening, closing or closed, but store no further row there. Once it is
	// closed, neither can the transactions of earlier generations.
	RegionOpening RegionState = "opening"
	RegionOpen    RegionState = "open"
	RegionClosing RegionState = "closing"
	RegionClosed  RegionState = "closed"
	// RegionDropped is final.
	RegionDropped RegionState = "dropped"
)

// regionList is the regions of a catalog. The zero value stands for those that the cluster was initialized with.
type regionList struct {
	Generation int64
	Names      []string
	States     map[clusterid.RegionID]RegionState
}

// GetRegions returns the name of clusterid.RegionID n at index n-1, or "" if that region cannot hold rows.
// initial is the result of kv.Store.InitialRegions.
func (c *Catalog) GetRegions(initial []string) []string {
	if c.regions.Generation == 0 {
		return initial
	}
	return c.regions.Names
}

// ListRegionNames returns the names in a result of GetRegions.
func ListRegionNames(regions []string) []string {
	return slices.DeleteFunc(slices.Clone(regions), func(name string) bool { return name == "" })
}

// FindRegion returns the region called name in a result of GetRegions.
func FindRegion(regions []string, name string) (region clusterid.RegionID, exists bool) {
	index := slices.Index(regions, name)
	return clusterid.RegionID(index + 1), index >= 0 && name != ""
}

// GetRegionState returns the state of region.
func (c *Catalog) GetRegionState(region clusterid.RegionID) RegionState {
	return c.regions.States[region]
}

// GetRegionGeneration returns a number that each change of the regions raises.
func (c *Catalog) GetRegionGeneration() int64 { return c.regions.Generation }

// ListReadOnlyRegions returns the regions in which no further row may be stored.
func (c *Catalog) ListReadOnlyRegions() (regions []clusterid.RegionID) {
	for region, state := range c.regions.States {
		if state != RegionOpen && state != RegionDropped {
			regions = append(regions, region)
		}
	}
	return regions
}

// SetRegionState starts the next generation, in which region is called name and has state.
func (e *Editor) SetRegionState(initial []string, region clusterid.RegionID, name string, state RegionState) {
	names := e.GetRegions(initial)
	names = slices.Concat(names, make([]string, max(int(region)-len(names), 0)))
	names[region-1] = name
	if state == RegionDropped {
		names[region-1] = ""
	}
	states := maps.Collect(maps.All(e.regions.States))
	states[region] = state
	e.regions = regionList{Generation: e.base.regions.Generation + 1, Names: names, States: states}
}

// getRegionParity returns which of the two rows of getRegionKey stands for the regions of c.
func (c *Catalog) getRegionParity() int { return int(c.regions.Generation % 2) }

// getRegionKey returns the row that the users of a generation depend on, and that the next but one writes.
func getRegionKey(parity int) []byte {
	return append(kvkey.AppendIndexPrefix(nil, kvkey.LeasedGlobal, kvkey.SchemaKeyspace, regionIndex), byte(parity))
}
