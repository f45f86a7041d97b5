package frontier

import (
	"maps"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// Region is what the global log records about the export of one region. Neither timestamp decreases.
type Region struct {
	// Frontier is the logged F.
	Frontier hlc.Timestamp
	// Required is the highest timestamp of the region's state that a command of the global log depends on. It exceeds
	// Frontier only if that command was logged with k = 0.
	Required hlc.Timestamp
}

// Code implements codec.Message.
func (r *Region) Code(c *codec.Codec) {
	codec.Int(c, &r.Frontier)
	codec.Int(c, &r.Required)
}

// Regions omits a region whose timestamps are zero.
type Regions map[clusterid.RegionID]Region

// Code implements codec.Message.
func (r *Regions) Code(c *codec.Codec) { codec.Map(c, r, codec.Uint, codec.Nested) }

// LostPeriod holds the timestamps above After and at or below Through, whose global commits a recovery of the global
// group may have lost.
type LostPeriod struct{ After, Through hlc.Timestamp }

// Code implements codec.Message.
func (p *LostPeriod) Code(c *codec.Codec) {
	codec.Int(c, &p.After)
	codec.Int(c, &p.Through)
}

// WitnessList is the witnesses of a group.
type WitnessList struct {
	Nodes []clusterid.NodeID
	// RemovedAt is the timestamp of the last commit that removed a witness, or zero. A frontier below it may rest on
	// the report of a node that is not among Nodes (X1).
	RemovedAt hlc.Timestamp
}

// Code implements codec.Message.
func (l *WitnessList) Code(c *codec.Codec) {
	codec.Slice(c, &l.Nodes, codec.Uint)
	codec.Int(c, &l.RemovedAt)
}

// State is the part of the global group's replicated state that concerns exports. It is immutable: each change returns
// a copy. The zero value is that of an empty log.
type State struct {
	Regions Regions
	// EmptyThrough has the groups that were created in state topology.AwaitingExport, until they retire. The value is
	// the timestamp of the commit that ended that state, or hlc.MaxTimestamp before it. A group has no write or move
	// step at or below it, and so counts as exported through it (X1).
	EmptyThrough map[clusterid.GroupID]hlc.Timestamp
	// CreatedAt has the timestamp of the creation of each other group, with the same bound on its writes. It lacks the
	// groups of earlier formats, and has no effect on the frontier.
	CreatedAt map[clusterid.GroupID]hlc.Timestamp
	// LostGroups lists the groups of the regions that a recovery of the global group has left out, until they retire.
	// Their logs above the frontier may depend on lost global entries.
	LostGroups  []clusterid.GroupID
	LostPeriods []LostPeriod
	// EarlyWatermarks has the last early watermark of each group, until it retires.
	EarlyWatermarks Watermarks
	// Witnesses has the groups that have had witnesses, until they retire.
	Witnesses map[clusterid.GroupID]WitnessList
	// PolicyChangedAt has the timestamp of each region's last topology.ExportPolicy. A frontier below it may rest on the
	// reports from a single region.
	PolicyChangedAt map[clusterid.RegionID]hlc.Timestamp
}

// Code implements codec.Message.
func (s *State) Code(c *codec.Codec) {
	s.Regions.Code(c)
	codec.Map(c, &s.EmptyThrough, codec.Uint, codec.Int)
	codec.Map(c, &s.CreatedAt, codec.Uint, codec.Int)
	codec.Slice(c, &s.LostGroups, codec.Uint)
	codec.Messages(c, &s.LostPeriods)
	s.EarlyWatermarks.Code(c)
	codec.Map(c, &s.Witnesses, codec.Uint, codec.Nested)
	codec.Map(c, &s.PolicyChangedAt, codec.Uint, codec.Int)
}

// UpdateEarlyWatermarks returns s with the entries of changed.
func (s *State) UpdateEarlyWatermarks(changed Watermarks) *State {
	next := *s
	next.EarlyWatermarks = s.EarlyWatermarks.Merge(changed)
	return &next
}

// UpdateRegions returns s with the entries of changed.
func (s *State) UpdateRegions(changed Regions) *State {
	next := *s
	next.Regions = make(Regions, len(s.Regions))
	maps.Copy(next.Regions, s.Regions)
	maps.Copy(next.Regions, changed)
	return &next
}

// UpdateGroup returns s after a commit at timestamp has written the record group.
func (s *State) UpdateGroup(group *topology.Group, timestamp hlc.Timestamp) *State {
	next := *s
	next.EmptyThrough = maps.Collect(maps.All(s.EmptyThrough))
	next.CreatedAt = maps.Collect(maps.All(s.CreatedAt))
	next.Witnesses = maps.Collect(maps.All(s.Witnesses))
	if listed := s.Witnesses[group.ID]; !slices.Equal(listed.Nodes, group.Witnesses) {
		if slices.ContainsFunc(listed.Nodes, func(node clusterid.NodeID) bool { return !slices.Contains(group.Witnesses, node) }) {
			listed.RemovedAt = timestamp
		}
		next.Witnesses[group.ID] = WitnessList{group.Witnesses, listed.RemovedAt}
	}
	switch {
	case len(group.Voters) == 0:
		delete(next.Witnesses, group.ID)
		delete(next.CreatedAt, group.ID)
		delete(next.EmptyThrough, group.ID)
		next.EarlyWatermarks = maps.Clone(s.EarlyWatermarks)
		delete(next.EarlyWatermarks, group.ID)
		next.LostGroups = slices.DeleteFunc(slices.Clone(s.LostGroups), func(id clusterid.GroupID) bool { return id == group.ID })
	case group.ExportState == topology.AwaitingExport:
		next.EmptyThrough[group.ID] = hlc.MaxTimestamp
	case s.EmptyThrough[group.ID] == hlc.MaxTimestamp:
		next.EmptyThrough[group.ID] = timestamp
	case group.Version == 1:
		next.CreatedAt[group.ID] = timestamp
	}
	return &next
}

// UpdatePolicy returns s after a commit at timestamp has written the export policy of region.
func (s *State) UpdatePolicy(region clusterid.RegionID, timestamp hlc.Timestamp) *State {
	next := *s
	next.PolicyChangedAt = maps.Collect(maps.All(s.PolicyChangedAt))
	next.PolicyChangedAt[region] = timestamp
	return &next
}

// AddGlobalRecovery returns s after a recovery of the global group. It is idempotent.
func (s *State) AddGlobalRecovery(lostGroups []clusterid.GroupID, period LostPeriod) *State {
	next := *s
	next.LostGroups = slices.Concat(s.LostGroups, lostGroups)
	slices.Sort(next.LostGroups)
	next.LostGroups = slices.Compact(next.LostGroups)
	if !slices.ContainsFunc(s.LostPeriods, func(known LostPeriod) bool { return known.Through == period.Through }) {
		next.LostPeriods = append(slices.Clip(s.LostPeriods), period)
	}
	return &next
}

// freezesFrontier reports whether group is lost and its recovery point is not stored yet (X5).
func (s *State) freezesFrontier(view *topology.Topology, group *topology.Group) bool {
	isLost := view.IsFenced(group.ID) || slices.Contains(s.LostGroups, group.ID)
	return isLost && group.ExportState == topology.Exported && awaitsRecoveryPoint(view, group)
}

func awaitsRecoveryPoint(view *topology.Topology, group *topology.Group) bool {
	return len(group.Voters) > 0 && view.FindRecoveryPoint(group.ID) == nil
}

// IsFrozenByGlobalRecovery reports whether region has an exported one of LostGroups without a recovery point. That point
// must not exceed the higher of the region's Frontier and Required.
func (s *State) IsFrozenByGlobalRecovery(view *topology.Topology, region clusterid.RegionID) bool {
	return slices.ContainsFunc(s.LostGroups, func(id clusterid.GroupID) bool {
		group := view.Groups[id]
		return group != nil && group.Partition.Home == region && s.freezesFrontier(view, group)
	})
}
