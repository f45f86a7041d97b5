package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/recovery"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
)

func (r *Recovery) recoverGlobal(ctx context.Context) (err error) {
	destroyed := make([]clusterid.RegionID, len(r.DestroyedRegions))
	for i, name := range r.DestroyedRegions {
		if destroyed[i], err = findRegion(r.Service.Registry.Get(), strings.TrimSpace(name)); err != nil {
			return err
		}
	}
	plan, err := r.Service.PlanGlobal(ctx, destroyed)
	if err == nil {
		err = r.Authorize() // The node may have received newer roles from a survivor meanwhile.
	}
	if err != nil {
		return err
	}
	if refusal := r.checkGlobalPlan(plan, destroyed); plan.Node != 0 && (refusal != nil || !r.AcceptsDataLoss) {
		r.reportGlobalPlan(plan)
		if r.AcceptsDataLoss {
			return fmt.Errorf("the recovery is refused: %w", refusal)
		} else if refusal != nil {
			r.Report(fmt.Sprintf("The plan cannot be carried out yet: %v.", refusal))
		}
		r.Report(planOnlyMessage)
		return nil
	}
	if plan.Node == 0 {
		r.Report("The global group has its quorum.")
	}
	if !r.AcceptsDataLoss {
		return nil
	}
	return r.runGlobalPlan(ctx, plan)
}

func (r *Recovery) formatRegions(regions []clusterid.RegionID) string {
	var names []string
	for _, region := range regions {
		names = append(names, r.Service.Registry.Get().GetRegionName(region))
	}
	return strings.Join(names, ",")
}

func (r *Recovery) checkGlobalPlan(plan *recovery.GlobalPlan, destroyed []clusterid.RegionID) error {
	isDestroyed := func(region clusterid.RegionID) bool { return slices.Contains(destroyed, region) }
	switch doubtful := slices.DeleteFunc(slices.Clone(plan.DoubtfulRegions), isDestroyed); {
	case len(plan.UnnamedRegions) > 0:
		return fmt.Errorf("no node of %s is reachable; if they are destroyed, and not only cut off, add --destroyed %s",
			r.formatRegions(plan.UnnamedRegions), r.formatRegions(slices.Concat(destroyed, plan.UnnamedRegions)))
	case len(plan.IntactRegions) > 0:
		return fmt.Errorf("every node of %s is reachable, so --destroyed must not name it", r.formatRegions(plan.IntactRegions))
	case len(doubtful) > 0 && !r.AcceptsPartialTransactions:
		return fmt.Errorf("transactions cannot be kept whole, because the unreachable nodes of %s may have applied lost "+
			"global commits; start those nodes, name their regions in --destroyed, or add --accept-partial-transactions",
			r.formatRegions(doubtful))
	}
	return nil
}

func (r *Recovery) runGlobalPlan(ctx context.Context, plan *recovery.GlobalPlan) error {
	if err := r.Service.RecoverGlobal(ctx, plan, func() { r.reportGlobalPlan(plan) }); err != nil {
		return err
	}
	if plan.Node != 0 {
		r.Report("Recovered the global group.")
	}
	fence := r.Service.Registry.Get().GetGlobalFence()
	if fence.Time == 0 {
		return nil
	}
	// An earlier run may have been interrupted here, and its plan is unknown.
	needsRepair := plan.Node == 0 || len(plan.DoubtfulRegions) > 0
	if err := r.finishGlobalRecovery(ctx, fence.Time, needsRepair); err != nil {
		return err
	}
	if err := r.finishRegionDrops(ctx); err != nil || !needsRepair {
		return err
	}
	// The recovery of each other region checks it.
	regions, err := r.Service.ListLedRegions(ctx)
	if err != nil {
		return err
	}
	return r.checkIntegrity(ctx, regions...)
}

func (r *Recovery) finishGlobalRecovery(ctx context.Context, fenceTime hlc.Timestamp, needsRepair bool) error {
	var loggedFenceTimes []hlc.Timestamp
	for _, period := range r.Service.Host.GetExports().LostPeriods {
		loggedFenceTimes = append(loggedFenceTimes, period.Through)
	}
	sequences, err := ddl.FinishGlobalRecovery(ctx, r.Service.Store, fenceTime, loggedFenceTimes, needsRepair)
	if err == nil && len(sequences) > 0 {
		r.Report(fmt.Sprintf("These sequences have skipped the values that lost commits may have reserved: %s. "+
			"They repeat no value if all nodes of some region have survived; otherwise compare them with what clients "+
			"have drawn. Repeat any lost setval or RESTART.",
			strings.Join(sequences, ", ")))
	}
	return err
}

// finishRegionDrops makes the schema agree with the topology on the dropped regions.
func (r *Recovery) finishRegionDrops(ctx context.Context) error {
	view := r.Service.Registry.Get()
	for region := clusterid.PrimaryRegion; int(region) <= len(view.Regions); region++ {
		if !view.IsRegionDropped(region) {
			continue
		}
		editor := ddl.NewRegionEditor(r.Service.Store, new(schema.Cache), region)
		if err := editor.FinishDrop(ctx); err != nil {
			return err
		}
		catalog, layouts, err := editor.ListTables(ctx)
		if err != nil {
			return err
		}
		for _, layout := range layouts {
			r.Report(fmt.Sprintf("Table %s has its home in the dropped region %s, and its rows are lost. Drop it.",
				catalog.GetFullName(layout.Table), view.GetRegionName(region)))
		}
	}
	return nil
}

func (r *Recovery) reportGlobalPlan(plan *recovery.GlobalPlan) {
	r.Report(fmt.Sprintf("The source of the global group is %s, complete through %s.",
		describeSource(plan.Source), r.formatCompleteThrough(plan.CompleteThrough)))
	r.Report(fmt.Sprintf("Unreachable nodes, which can rejoin only with empty data directories: %v.",
		plan.ExcludedNodes))
	if len(plan.ExcludedNodes) > 0 {
		r.Report("Warning: if those nodes are only cut off, they may still have a quorum. This recovery would then " +
			"split the cluster permanently. Make sure that they are off.")
	}
}
