package recovery

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/topology"
)

// A recovery of the global group caps the T of each destroyed region at its logged frontier (S21). Gateways acknowledge
// region-durable commits at a frontier that they compute themselves, which is ahead of that. So if no committed global
// entry is lost, the recovery first logs the highest frontier that a gateway can have computed: the final frontier.

// listFinalReports returns the last reports of the witnesses of the destroyed regions that get a final frontier.
func (p *GlobalPlan) listFinalReports(view *topology.Topology) (reports []frontier.Report) {
	if p.nodes.lacksLogsOfQuorum(view.Groups[clusterid.GlobalGroup]) {
		return nil // The destroyed regions may have used an entry that only those voters had.
	}
	for _, group := range view.ListGroups() {
		home := group.Partition.Home
		if !slices.Contains(p.destroyedRegions, home) || len(p.destroyedRegions) > view.GetExportPolicy(home).EnforcedLosses {
			continue
		}
		for _, id := range group.Witnesses {
			report := frontier.Report{Witness: frontier.Witness{Group: group.ID, Node: id}}
			if node := p.nodes.findNode(id); node != nil {
				report.Closed = node.getWitnessedClosed(group.ID)
			} else if slices.Contains(p.destroyedRegions, view.Nodes[id].Region) {
				report.Closed = hlc.MaxTimestamp // Fewer than EnforcedLosses regions do so, and a survivor still limits the frontier.
			}
			reports = append(reports, report)
		}
	}
	return reports
}

// computeFinalFrontiers returns the regions whose frontiers reports raise above those of this node's fenced global replica.
// A region that an earlier recovery has frozen is not among them.
func (s *Service) computeFinalFrontiers(reports []frontier.Report) frontier.Regions {
	closed := s.Host.DescribeRows()[clusterid.GlobalGroup].Closed
	logged, view := s.Host.GetExports(), s.Registry.Get()
	progress, raised := frontier.Progress{}, frontier.Regions{}
	progress.AddReports(reports)
	for _, region := range view.ListRegions() {
		isOfRegion := func(report frontier.Report) bool {
			return view.Groups[report.Group] != nil && view.Groups[report.Group].Partition.Home == region
		}
		final := progress.ComputeFrontier(view, logged, region, closed)
		if slices.ContainsFunc(reports, isOfRegion) && final > logged.Regions[region].Frontier {
			raised[region] = frontier.Region{Frontier: final, Required: logged.Regions[region].Required}
		}
	}
	return raised
}
