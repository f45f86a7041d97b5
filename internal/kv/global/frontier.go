package global

import (
	"maps"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/topology"
)

// No entry of the global log depends on state that exists only in one region (X2). Before each entry the leader
// advances the frontiers, and resumes the commits and watermarks that have waited for them. The entry ends with one
// frontierCommand, which has the frontiers that admitted its commands, and what those commands require.

// exportGate is the leader's state for X2.
type exportGate struct {
	// regions includes the proposals. unlogged has those of its entries that the open log entry has changed.
	regions, unlogged frontier.Regions
	// inherited is the logged state at the start of this leadership, which follows any recovery of the global group.
	inherited *frontier.State
	// progress starts empty, since witnesses repeat their reports.
	progress frontier.Progress
	// commits wait in the order of their arrival. They have taken no lock here.
	commits []*commitOperation
	// watermarks let other groups drop outcomes, so they wait until the commands that resolved those are exported.
	// earlyWatermarks arrived while an older one of their group was waiting.
	watermarks, earlyWatermarks frontier.Watermarks
}

func newExportGate(logged *frontier.State) exportGate {
	return exportGate{
		regions: maps.Collect(maps.All(logged.Regions)), unlogged: frontier.Regions{}, inherited: logged,
		progress: frontier.Progress{}, watermarks: frontier.Watermarks{}, earlyWatermarks: frontier.Watermarks{},
	}
}

// raiseRegion raises each timestamp of region to at least that of floor.
func (g *exportGate) raiseRegion(region clusterid.RegionID, floor frontier.Region) {
	current := g.regions[region]
	raised := frontier.Region{
		Frontier: max(current.Frontier, floor.Frontier), Required: max(current.Required, floor.Required),
	}
	if raised != current {
		g.regions[region], g.unlogged[region] = raised, raised
	}
}

// checkDependency returns OK if a command with dependency may be logged now, and otherwise NotExported or Discarded.
func (g *exportGate) checkDependency(view *topology.Topology, dependency protocol.ExportDependency) protocol.Status {
	region := dependency.Region
	switch {
	case view.HasDiscarded(region, dependency.Since, dependency.Through):
		return protocol.Discarded
	case dependency.Through > g.regions[region].Frontier && view.GetExportPolicy(region).EnforcedLosses > 0:
		return protocol.NotExported
	case dependency.Through > g.regions[region].Frontier && g.inherited.IsFrozenByGlobalRecovery(view, region):
		return protocol.NotExported // Also with k = 0, since the region's recovery will discard that state.
	}
	return protocol.OK
}

// recordDependency precedes the proposal of a command with dependency.
func (g *exportGate) recordDependency(dependency protocol.ExportDependency) {
	g.raiseRegion(dependency.Region, frontier.Region{Required: dependency.Through})
}

// ReceiveWitnessReports records reports if this replica leads.
func (m *Machine) ReceiveWitnessReports(reports []frontier.Report) {
	if m.leadership != nil {
		m.leadership.gate.progress.AddReports(reports)
	}
}

// advanceFrontiers computes the frontiers, and resumes what has waited for them.
func (m *Machine) advanceFrontiers(now replica.Instant) {
	gate, view := &m.leadership.gate, m.getTopology()
	// A dropped region is included, so that nothing waits for it forever.
	for region := clusterid.PrimaryRegion; int(region) <= len(view.Regions); region++ {
		computed := gate.progress.ComputeFrontier(view, m.exports, region, min(m.closed, now.Timestamp))
		gate.raiseRegion(region, frontier.Region{Frontier: computed})
	}
	m.logExportedWatermarks(view)
	m.logEarlyWatermarks(view, now.Timestamp)
	gate.commits = slices.DeleteFunc(gate.commits, func(waiting *commitOperation) bool {
		status := waiting.checkExport(view)
		switch {
		case status == protocol.OK:
			waiting.Resume(now)
		case status != protocol.NotExported || now.Timestamp > waiting.exportDeadline:
			waiting.Cancel(status)
		default:
			return false
		}
		return true
	})
}

// checkExport returns OK if the regional state that the commit depends on is exported, and no participant is fenced (S20).
func (o *commitOperation) checkExport(view *topology.Topology) protocol.Status {
	for _, participant := range o.request.Participants {
		if view.IsFenced(participant.Group) {
			return protocol.Expired
		}
	}
	for _, id := range o.request.ExcludedGroups {
		if group := view.Groups[id]; group != nil && !view.IsExcluded(group.Partition) {
			return protocol.Expired // The gateway has missed a change to export = all.
		}
	}
	for _, dependency := range o.request.After {
		if status := o.machine.leadership.gate.checkDependency(view, dependency); status != protocol.OK {
			return status
		}
	}
	return protocol.OK
}

// passExportGate reports whether the commit may continue. Otherwise it has been refused or, in its first try, waits.
func (o *commitOperation) passExportGate(now hlc.Timestamp) bool {
	m, isFirstTry := o.machine, o.exportDeadline == 0
	if isFirstTry {
		o.exportDeadline = now.Add(protocol.MaxExportWait + m.MaxOffset)
	}
	status := o.checkExport(m.getTopology())
	switch {
	case status == protocol.NotExported && isFirstTry:
		m.leadership.gate.commits = append(m.leadership.gate.commits, o)
		if len(o.request.Writes) > 0 {
			m.RequestEntry()
		}
	case status != protocol.OK:
		o.Cancel(status)
	}
	return status == protocol.OK
}

// frontierCommand logs the regions whose timestamps an entry raises.
type frontierCommand struct{ frontier.Regions }

func (*frontierCommand) GetKind() replica.CommandKind { return replica.KindFrontier }

func (m *Machine) maybeLogFrontiers() {
	if gate := &m.leadership.gate; len(gate.unlogged) > 0 {
		m.AppendCommand(&frontierCommand{gate.unlogged})
		gate.unlogged = frontier.Regions{}
	}
}

// applyTopologyWrite notes when a group or an export policy changes. The host reports a record that cannot be decoded.
func (m *Machine) applyTopologyWrite(write protocol.Write, timestamp hlc.Timestamp) {
	m.applied.ChangesTopology = true
	if !topology.RecordSpan.Contains(write.Key) {
		return
	}
	record, _ := topology.DecodeRow(write.Value)
	switch record := record.(type) {
	case *topology.Group:
		m.exports = m.exports.UpdateGroup(record, timestamp)
	case *topology.ExportPolicy:
		m.exports = m.exports.UpdatePolicy(record.Region, timestamp)
	}
}

// recoveryCommand follows the last surviving entry of a recovered global log.
type recoveryCommand struct {
	lostGroups []clusterid.GroupID
	fencedAt   hlc.Timestamp
}

func (*recoveryCommand) GetKind() replica.CommandKind { return replica.KindGlobalRecovery }

func (r *recoveryCommand) Code(c *codec.Codec) {
	codec.Slice(c, &r.lostGroups, codec.Uint)
	codec.Int(c, &r.fencedAt)
}

// EncodeRecoveryEntry returns the entry that a recovery of the global group adds to the surviving log, before that has
// a leader. It logs raised, freezes the frontiers of the regions of lostGroups until each of those has a recovery point (X5),
// and records the time from the log's closed timestamp to fencedAt as a frontier.LostPeriod. The entry is idempotent.
func EncodeRecoveryEntry(lostGroups []clusterid.GroupID, fencedAt hlc.Timestamp, raised frontier.Regions) []byte {
	return replica.EncodeCommand(replica.EncodeCommand(nil, &frontierCommand{raised}), &recoveryCommand{lostGroups, fencedAt})
}

// GetExports returns the applied state of the exports. It only reads.
func (m *Machine) GetExports() *frontier.State { return m.exports }
