package placement

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
)

// takeOverPollCount is the number of poll intervals without a poll after which the second node of a
// region coordinates. Each further node waits one more, up to maxTakeOverDelayCount.
const (
	takeOverPollCount     = 4
	maxTakeOverDelayCount = 10
)

// coordinator plans for a region while no node with a lower identifier does.
type coordinator struct {
	*Controller
	// liveness is reset while this node is cut off.
	liveness livenessTracker
	// baseline holds the reports at the start of the current period of measurement.
	baseline     Reports
	baselineTime time.Time
	// recentReports holds those of the last polls since a change, the oldest first.
	recentReports  []Reports
	idleDuration   time.Duration
	overloadCounts map[clusterid.NodeID]int
	starvation     *starvationHistory
	spreadPlans    map[kvkey.Partition]spreadPlan
	// surveyedInputs holds the input of each partition's last survey.
	surveyedInputs map[kvkey.Partition]spreadInput
}

func newCoordinator(controller *Controller) *coordinator {
	return &coordinator{
		Controller: controller, overloadCounts: map[clusterid.NodeID]int{}, starvation: newStarvationHistory(),
		spreadPlans: map[kvkey.Partition]spreadPlan{}, surveyedInputs: map[kvkey.Partition]spreadInput{},
	}
}

func (c *coordinator) runRound(ctx context.Context) error {
	nodes := c.Registry.Get().ListRegionNodes(c.Host.Region)
	var reports Reports
	if c.isElected(nodes) {
		reports = c.pollNodes(ctx, nodes, &placementpb.ReportRequest{IsFromCoordinator: true})
	}
	// A minority cannot tell whether the others are dead or it is cut off.
	if 2*len(reports) < len(slices.DeleteFunc(slices.Clone(nodes), (*topology.Node).IsLeaving)) {
		*c = *newCoordinator(c.Controller)
		return nil
	}
	p := newPlanner(c.Registry.Get(), c.Host.Region, c.Policy, reports)
	p.starvation = c.starvation
	blockers := p.listDecommissionBlockers()
	replies := c.pollNodes(ctx, blockers, &placementpb.ReportRequest{})
	maps.Copy(replies, reports)
	c.liveness.recordPoll(slices.Concat(nodes, blockers), replies)
	dead := c.liveness.findDeadNodes(c.DeadNodeTimeout)
	p.stalledGroups = c.findStalledGroups(ctx, p.view, reports, dead)
	// A retirement waits for the frontier (X2), which may be waiting for a repair of the same plan.
	var retired []clusterid.GroupID
	if !c.Host.IsFrontierStalled(c.Host.Region) {
		retired = p.planRetirements()
	}
	p.planRepairs(dead)
	p.planEnforcedLosses()
	if c.recentReports = append(c.recentReports, reports); len(c.recentReports) > starvationPollCount {
		if !c.DisableBalancing {
			p.planStarvedTransfers(computeLoads(c.recentReports[0], reports))
		}
		c.recentReports = c.recentReports[1:]
	}
	if len(p.changes) == 0 && !c.DisableBalancing && time.Since(c.baselineTime) >= c.BalanceInterval {
		loads := computeLoads(c.baseline, reports)
		c.baseline, c.baselineTime = reports, time.Now()
		// While nodes are joining, a plan would use only the first of them.
		if len(loads) < len(reports) {
			if len(loads) > 0 {
				c.idleDuration = 0
			}
		} else if err := c.planForLoads(ctx, p, loads); err != nil {
			return err
		}
	}
	remainingPlans := p.continueSpreading(c.spreadPlans)
	err := c.executePlan(ctx, p, retired)
	if err == nil {
		c.spreadPlans = remainingPlans
	} else if errors.Is(err, errStaleRecord) {
		return nil
	}
	return err
}

func (c *coordinator) planForLoads(ctx context.Context, p *planner, loads regionLoad) error {
	c.idleDuration += c.BalanceInterval
	if !loads.isIdle() {
		c.idleDuration = 0
	}
	// Rows that are loaded in key order would all go to the last group of an early spread.
	if loads.isBulkLoading() {
		clear(c.surveyedInputs)
	} else if err := c.planSpreading(ctx, p); err != nil {
		return err
	}
	p.overloadCounts, p.isSpreading = c.overloadCounts, len(c.spreadPlans) > 0
	p.planBalancing(loads, c.idleDuration >= c.IdleTimeout)
	return nil
}

func (c *coordinator) planSpreading(ctx context.Context, p *planner) error {
	for partition, input := range p.listSpreadInputs() {
		if _, hasPlan := c.spreadPlans[partition]; hasPlan || !input.differsFrom(c.surveyedInputs[partition]) {
			continue
		}
		var groupKeys []weightedKeys
		for _, group := range p.listPartitionGroups(partition) {
			keys, err := c.requestKeys(ctx, p.view, keysRequest{group: group.ID})
			if err != nil {
				return err
			}
			groupKeys = append(groupKeys, keys)
		}
		if plan := buildSpreadPlan(p.view, input, groupKeys, c.MinSpreadBytes); len(plan.pieces) > 0 {
			c.spreadPlans[partition] = plan
		}
		c.surveyedInputs[partition] = input
	}
	return nil
}

func (c *coordinator) isElected(nodes []*topology.Node) bool {
	rank := slices.IndexFunc(nodes, func(node *topology.Node) bool { return node.ID == c.Host.Node })
	isUnpolled := c.unpolledCount.Add(1) >= int64(takeOverPollCount+min(rank, maxTakeOverDelayCount))
	return (rank == 0 || rank > 0 && isUnpolled) && c.Host.Clock.Check() == nil
}

func (c *coordinator) executePlan(ctx context.Context, p *planner, retired []clusterid.GroupID) error {
	for _, division := range p.divisions {
		keys, err := c.requestKeys(ctx, p.view, division.request)
		if err != nil {
			return err
		}
		p.addDivisionMove(division, keys)
	}
	if len(p.changes) == 0 {
		return nil
	}
	// Load that was measured across a change describes neither the old nor the new placement.
	c.baseline, c.baselineTime, c.recentReports = nil, time.Now().Add(-c.BalanceInterval/2), nil
	c.divideLargeMoves(ctx, p)
	records := p.listRecords()
	if err := c.fillInitialMembers(ctx, records); err != nil {
		return err
	}
	if err := c.commitRecords(ctx, records, retired...); err != nil {
		return err
	}
	for _, reason := range p.reasons {
		c.Host.Logger.Info("placement changed", "change", reason)
	}
	return nil
}
