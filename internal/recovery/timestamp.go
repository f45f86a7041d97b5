package recovery

import (
	"fmt"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/topology"
)

// This file chooses the recovery timestamp T and checks it, without any I/O.

// exportState is what the global log has of a region's export.
type exportState struct {
	frontier.Region
	view *topology.Topology
	// emptyThrough and createdAt are those of frontier.State.
	emptyThrough, createdAt map[clusterid.GroupID]hlc.Timestamp
	// isDestroyed is set if a recovery of the global group has given up the region, whose logs may then have used lost
	// global entries above Frontier.
	isDestroyed     bool
	earlyWatermarks frontier.Watermarks
	witnesses       map[clusterid.GroupID]frontier.WitnessList
	policyChangedAt hlc.Timestamp
}

func newExportState(exports *frontier.State, view *topology.Topology, region clusterid.RegionID) exportState {
	isInRegion := func(id clusterid.GroupID) bool {
		return view.Groups[id] != nil && view.Groups[id].Partition.Home == region
	}
	return exportState{
		exports.Regions[region], view, exports.EmptyThrough, exports.CreatedAt, slices.ContainsFunc(exports.LostGroups, isInRegion),
		exports.EarlyWatermarks, exports.Witnesses, exports.PolicyChangedAt[region],
	}
}

// getLogged returns the region's timestamps as they apply to group. Global entries after its recovery point do not.
func (e exportState) getLogged(group clusterid.GroupID) frontier.Region {
	if point := e.view.FindRecoveryPoint(group); point != nil {
		return frontier.Region{Frontier: point.Frontier, Required: point.Required}
	}
	return e.Region
}

// getLimit returns the highest T for group. A region that enforces no loss can have Required above Frontier, and both
// precede every lost global entry. A run that accepted partial transactions can have stored a T below Required.
func (e exportState) getLimit(group clusterid.GroupID) hlc.Timestamp {
	if point := e.view.FindRecoveryPoint(group); point != nil && (e.isDestroyed || point.Timestamp >= max(point.Required, 1)) {
		return max(point.Timestamp, point.Required)
	}
	if e.isDestroyed {
		return max(e.Frontier, e.Required)
	}
	return hlc.MaxTimestamp
}

// FormatTimestamp is the format of all timestamps in the output of a recovery.
func FormatTimestamp(timestamp hlc.Timestamp) string {
	return timestamp.Time().UTC().Format("2006-01-02T15:04:05.000000Z")
}

// chooseTimestamp sets Timestamp, Sources and Refusals.
func (p *RegionPlan) chooseTimestamp(export exportState) {
	p.Sources, p.Refusals = map[clusterid.GroupID]Source{}, nil
	var exported []*topology.Group
	for _, id := range p.groups {
		group := export.view.Groups[id]
		p.Sources[id] = p.nodes.findLongestSource(group)
		switch group.ExportState {
		case topology.AwaitingExport:
			p.Sources[id] = Source{Kind: EmptyGroup, CompleteThrough: hlc.MaxTimestamp}
		case topology.Exported:
			exported = append(exported, group)
		}
	}
	if p.IsWholeRegion && len(exported) > 0 {
		p.chooseCommonTimestamp(exported, export)
		return
	}
	p.Timestamp = hlc.MaxTimestamp
	for _, group := range exported {
		p.limitTimestamp(export, group.ID, p.Sources[group.ID].CompleteThrough, export.getLogged(group.ID).Required)
		p.checkEarlyWatermark(export, group.ID)
	}
}

// checkEarlyWatermark refuses the plan if other groups may have dropped the outcomes of commits that the longest log of
// group lacks. refusePartialCommits would not find those.
func (p *RegionPlan) checkEarlyWatermark(export exportState, group clusterid.GroupID) {
	if end, required := p.Sources[group].CompleteThrough, export.earlyWatermarks[group].ComputedAt; end < required {
		p.addRefusal("the log of group %d ends at %s, but other groups depend on it through %s",
			group, FormatTimestamp(end), FormatTimestamp(required))
	}
}

// limitTimestamp lowers Timestamp to the end of the log of group, and refuses the plan if that precedes required.
func (p *RegionPlan) limitTimestamp(export exportState, group clusterid.GroupID, logEnd, required hlc.Timestamp) {
	end, point := max(logEnd, export.emptyThrough[group]), export.view.FindRecoveryPoint(group)
	p.Timestamp = min(p.Timestamp, end)
	switch {
	case logEnd == 0 && end < max(required, export.getLogged(group).Frontier, 1):
		p.addRefusal("no reachable witness has the log of group %d", group)
	case end < required:
		p.addRefusal("the log of group %d ends at %s, but global commits depend on the region through %s",
			group, FormatTimestamp(end), FormatTimestamp(required))
	case point != nil && end < point.Timestamp:
		p.addRefusal("the log of group %d ends at %s, but an earlier run has chosen %s",
			group, FormatTimestamp(end), FormatTimestamp(point.Timestamp))
	}
}

// chooseCommonTimestamp replaces the sources of groups by their states at one timestamp, unless it refuses.
func (p *RegionPlan) chooseCommonTimestamp(groups []*topology.Group, export exportState) {
	limit, required := hlc.MaxTimestamp, hlc.Timestamp(0)
	for _, group := range groups {
		limit, required = min(limit, export.getLimit(group.ID)), max(required, export.getLogged(group.ID).Required)
	}
	limit = max(limit, required)
	p.Timestamp = limit
	for _, group := range groups {
		p.limitTimestamp(export, group.ID, p.nodes.findWitnessedClosed(group.ID), required)
	}
	if limit == 0 {
		p.addRefusal("the global log has no frontier of the region")
	}
	hasLogs := len(p.Refusals) == 0
	for _, group := range groups {
		if hasLogs && p.findExactSource(group, export, p.Timestamp).Kind == NoSource {
			p.addRefusal("no reachable node has a checkpoint of group %d at or before %s with a contiguous log",
				group.ID, FormatTimestamp(p.Timestamp))
		}
	}
	// After a refusal each group keeps as much as it can.
	if len(p.Refusals) == 0 {
		limit = p.Timestamp
	} else {
		limit = max(limit, export.getLogged(groups[0].ID).Frontier) // An earlier refused run can have stored a lower T.
	}
	for _, group := range groups {
		if source := p.findExactSource(group, export, limit); source.Kind != NoSource && limit != 0 {
			p.Sources[group.ID] = source
		}
	}
}

func (p *RegionPlan) findExactSource(group *topology.Group, export exportState, timestamp hlc.Timestamp) Source {
	if timestamp <= export.emptyThrough[group.ID] {
		return Source{Kind: EmptyGroup, CompleteThrough: timestamp}
	}
	return p.nodes.findReplay(group, timestamp)
}

func (p *RegionPlan) addRefusal(format string, arguments ...any) {
	p.Refusals = append(p.Refusals, fmt.Sprintf(format, arguments...))
}

// findZeroLossDoubt returns ZeroLossDoubt. Witnesses in EnforcedLosses regions have synced an acknowledged commit, so
// the logs of fewer regions may be missing.
func (p *RegionPlan) findZeroLossDoubt(export exportState) string {
	view := export.view
	lossCount := view.GetExportPolicy(p.Region).EnforcedLosses
	switch {
	case len(p.Refusals) > 0:
		return "transactions cannot be kept whole"
	case export.isDestroyed:
		return "the global group was lost too"
	case lossCount == 0:
		return "the region tolerates no loss"
	case p.Timestamp < export.policyChangedAt:
		lossCount = 1
	}
	for _, id := range p.groups {
		if view.Groups[id].ExportState != topology.Exported {
			continue
		}
		if p.Timestamp < export.getLogged(id).Frontier {
			return "a witness has lost entries that it had reported, or a group had only just begun to export"
		}
		if p.Timestamp < export.witnesses[id].RemovedAt {
			return fmt.Sprintf("a witness of group %d was replaced at the time of the loss", id)
		}
		missingRegions := map[clusterid.RegionID]bool{}
		for _, witness := range view.Groups[id].Witnesses {
			node, region := p.nodes.findNode(witness), view.Nodes[witness].Region
			isLost := slices.ContainsFunc(p.OtherRegions, func(other *RegionPlan) bool { return other.Region == region })
			if node == nil && !isLost {
				return fmt.Sprintf("node %d, a witness of group %d, does not answer", witness, id)
			}
			// The replacement of a lost node copies its log from the other witnesses. A witness without a log that has not
			// lost its disk since T has reported nothing above T.
			if isLost || node.SuspectThrough > p.Timestamp || p.wasRecoveredSince(view, region) {
				missingRegions[region] = true
			}
			if len(missingRegions) >= lossCount {
				return fmt.Sprintf("node %d may have lost its log of group %d, or the end of it", witness, id)
			}
		}
	}
	return ""
}

// wasRecoveredSince reports whether region has been recovered from a loss that may have followed that of p.Region.
func (p *RegionPlan) wasRecoveredSince(view *topology.Topology, region clusterid.RegionID) bool {
	for id, group := range view.Groups {
		if group.Partition.Home == region && view.GetFence(id).Time > p.Timestamp {
			return true
		}
	}
	return false
}
