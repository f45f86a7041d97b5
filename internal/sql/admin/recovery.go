package admin

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/recovery"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/topology"
)

const (
	planOnlyMessage    = "Nothing was changed. Add --accept-data-loss to carry out this plan."
	partialCountFormat = "Transactions that may be kept only in part: %v."
)

// Recovery is one run of COPY regionsql.recovery.
type Recovery struct {
	Service *recovery.Service
	// Cluster is backup.Origin.Cluster.
	Cluster string
	// Name is that of a region, or topology.GlobalName.
	Name            string
	AcceptsDataLoss bool
	// AcceptsPartialTransactions overrides a refusal.
	AcceptsPartialTransactions bool
	// IsWholeRegion includes the groups that have their quorums.
	IsWholeRegion bool
	// DestroyedRegions names the regions that a recovery of the global group gives up.
	DestroyedRegions []string
	// Report sends a line of output to the operator.
	Report func(line string)
	// Authorize is sql.RecoveryRequest.Authorize.
	Authorize func() error
	// Session is sql.RecoveryRequest.Session.
	Session *exec.Context

	region  kv.RegionID
	catalog *schema.Catalog
	layouts []*table.Layout
	backup  *backup.RegionSource
	// rewrites holds, by table and oldest first, the rewrites that the backup does not reflect.
	rewrites map[schema.OID][]committedRewrite
	// reportedLines holds the arguments of reportOnce.
	reportedLines map[string]bool
}

// Run prints the plan, and carries it out if AcceptsDataLoss is set. input is a backup, or empty.
func (r *Recovery) Run(ctx context.Context, input io.Reader) error {
	buffered := bufio.NewReader(input)
	_, err := buffered.Peek(1)
	if err != nil && err != io.EOF {
		return err
	}
	hasBackup := err == nil
	if r.Name == topology.GlobalName && hasBackup {
		return pgerror.Unsupported("recovering the global group from a backup")
	}
	if r.Name == topology.GlobalName {
		return addRecoveryCode(r.recoverGlobal(ctx))
	}
	r.region, err = findRegion(r.Service.Registry.Get(), r.Name)
	if err == nil && hasBackup {
		r.backup, err = backup.OpenRegionSource(buffered, r.Cluster, r.region)
	}
	if err != nil {
		return err
	}
	return addRecoveryCode(r.recoverRegion(ctx))
}

// addRecoveryCode keeps the whole text of a wrapped error.
func addRecoveryCode(err error) error {
	if _, isSQLError := err.(*pgerror.Error); isSQLError || err == nil {
		return err
	}
	if cause, hasCode := errors.AsType[*pgerror.Error](err); hasCode {
		return pgerror.New(cause.Code, "%s", strings.Replace(err.Error(), cause.Error(), cause.Message, 1))
	}
	return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "%v", err)
}

func describeSource(source recovery.Source) string {
	if source.IsVoter {
		return fmt.Sprintf("the voter on node %d", source.Node)
	}
	return fmt.Sprintf("the read replica on node %d", source.Node)
}

func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000000Z") }

// formatCompleteThrough returns the time, by any node's clock, before which every acknowledged commit is at or below
// timestamp. A commit's timestamp comes from a clock that may be ahead.
func (r *Recovery) formatCompleteThrough(timestamp hlc.Timestamp) string {
	return formatTime(timestamp.Add(-r.Service.Host.Clock.MaxOffset()).Time())
}

func (r *Recovery) recoverGlobal(ctx context.Context) error {
	plan, err := r.Service.PlanGlobal(ctx)
	if err == nil {
		err = r.Authorize() // The node may have received newer roles from a survivor meanwhile.
	}
	if err == nil && r.AcceptsDataLoss {
		err = r.Service.RecoverGlobal(ctx, plan, func() { r.reportGlobalPlan(plan) })
	}
	switch {
	case err != nil:
	case plan.Node == 0:
		r.Report("The global group has its quorum.")
	case r.AcceptsDataLoss:
		r.Report("Recovered the global group.")
	default:
		r.reportGlobalPlan(plan)
		r.Report(planOnlyMessage)
	}
	fence := r.Service.Registry.Get().GetGlobalFence()
	if err != nil || !r.AcceptsDataLoss || fence.Time == 0 {
		return err
	}
	// An earlier run may have been interrupted here.
	if err := r.finishGlobalRecovery(ctx, fence.Time, plan.CompleteThrough); err != nil {
		return err
	}
	if err := r.finishRegionDrops(ctx); err != nil {
		return err
	}
	// The recovery of each other region checks it.
	regions, err := r.Service.ListLedRegions(ctx)
	if err != nil {
		return err
	}
	return r.checkIntegrity(ctx, regions...)
}

// finishGlobalRecovery calls ddl.FinishGlobalRecovery. completeThrough is zero after an interruption. The last write of
// a sequence's descriptor or generation then replaces it: that has survived, and no setval or RESTART has followed it.
func (r *Recovery) finishGlobalRecovery(ctx context.Context, fenceTime, completeThrough hlc.Timestamp) error {
	return ddl.FinishGlobalRecovery(ctx, r.Service.Store, fenceTime, func(relation *schema.Table) (hlc.Timestamp, error) {
		if completeThrough != 0 {
			return completeThrough, nil
		}
		alteredAt, err := r.Service.Host.GetGlobalWriteTimestamp(ctx, relation.GetKey())
		if err != nil {
			return 0, err
		}
		assignedAt, err := r.Service.Host.GetGlobalWriteTimestamp(ctx, table.GetGenerationKey(relation.Sequence))
		return max(alteredAt, assignedAt), err
	})
}

// finishRegionDrops makes the schema agree with the topology on the dropped regions.
func (r *Recovery) finishRegionDrops(ctx context.Context) error {
	view := r.Service.Registry.Get()
	for region := kv.PrimaryRegion; int(region) <= len(view.Regions); region++ {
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

// listRegionsToCheck returns r.region. Once no region is lost, it adds those whose repair was deferred.
func (r *Recovery) listRegionsToCheck(ctx context.Context) ([]kv.RegionID, error) {
	all, regions := r.Service.Registry.Get().ListRegions(), []kv.RegionID{r.region}
	for _, relation := range r.catalog.ListBaseTables() {
		for _, home := range relation.Damage.UnrepairedHomes {
			if slices.Contains(all, home) && !slices.Contains(regions, home) {
				regions = append(regions, home)
			}
		}
	}
	if len(regions) > 1 {
		if led, err := r.Service.ListLedRegions(ctx); err != nil || len(led) < len(all) {
			return regions[:1], err
		}
	}
	return regions, nil
}

func (r *Recovery) checkIntegrity(ctx context.Context, regions ...kv.RegionID) error {
	var editors []*ddl.RegionEditor
	for _, region := range regions {
		editors = append(editors, ddl.NewRegionEditor(r.Service.Store, new(schema.Cache), region))
	}
	err := (&ddl.IntegrityCheck{Session: r.Session, Report: r.Report}).Run(ctx, editors...)
	if err == nil || pgerror.GetCode(err) != pgerror.RegionUnavailable {
		return err
	}
	led, listErr := r.Service.ListLedRegions(ctx)
	isLost := func(region kv.RegionID) bool { return !slices.Contains(led, region) }
	if listErr != nil || slices.ContainsFunc(regions, isLost) ||
		!slices.ContainsFunc(r.Service.Registry.Get().ListRegions(), isLost) {
		return err
	}
	// For example, a key is unique across regions, or a direct commit is pending until its participant is recovered.
	r.Report("The check is deferred, because it needs a lost region. Recover those, and run this command again.")
	return nil
}

func (r *Recovery) reportGlobalPlan(plan *recovery.GlobalPlan) {
	r.Report(fmt.Sprintf("The source of the global group is %s, complete through %s.",
		describeSource(plan.Source), r.formatCompleteThrough(plan.CompleteThrough)))
	r.Report(fmt.Sprintf("Unreachable nodes, which can rejoin only with empty data directories: %v.",
		plan.ExcludedNodes))
	if plan.PartialCount > 0 {
		r.Report(fmt.Sprintf(partialCountFormat, plan.PartialCount))
	}
	if len(plan.ExcludedNodes) > 0 {
		r.Report("Warning: if those nodes are only cut off, they may still have a quorum. This recovery would then " +
			"split the cluster permanently. Make sure that they are off.")
	}
}

func (r *Recovery) loadSchema(ctx context.Context, editor *ddl.RegionEditor) (err error) {
	if r.catalog, r.layouts, err = editor.ListTables(ctx); err != nil {
		return err
	}
	return r.loadRewrites(ctx, editor)
}

func (r *Recovery) recoverRegion(ctx context.Context) error {
	editor := ddl.NewRegionEditor(r.Service.Store, new(schema.Cache), r.region)
	if err := r.loadSchema(ctx, editor); err != nil {
		return err
	}
	// The recovery of the global group may have been interrupted before it advanced the sequences.
	fenceTime := r.Service.Registry.Get().GetGlobalFence().Time
	if r.AcceptsDataLoss && r.catalog.GetRecoveryID() < int64(fenceTime) {
		if err := r.finishGlobalRecovery(ctx, fenceTime, 0); err != nil {
			return err
		}
		if err := r.loadSchema(ctx, editor); err != nil {
			return err
		}
	}
	plan, err := r.Service.PlanRegion(ctx, r.region)
	if err == nil {
		plan.LastImportAt = r.findLastImportTimestamp()
	}
	switch {
	case err != nil:
	case len(plan.Sources) == 0:
		r.Report(fmt.Sprintf("Every group of region %s has its quorum.", r.Name))
	case r.AcceptsDataLoss:
		err = r.rebuildGroups(ctx, editor, plan)
	default:
		if err := r.Service.PredictOutcomes(ctx, plan); err != nil {
			return err
		}
		r.reportPlan(plan)
		r.Report(planOnlyMessage)
	}
	if err != nil || !r.AcceptsDataLoss {
		return err
	}
	// An earlier run may have been interrupted here.
	regions, err := r.listRegionsToCheck(ctx)
	if err != nil {
		return err
	}
	return r.checkIntegrity(ctx, regions...)
}

func (r *Recovery) rebuildGroups(ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan) error {
	if plan.Obstacle != nil {
		return plan.Obstacle
	}
	if err := editor.RollBackChanges(ctx); err != nil {
		return err
	}
	// A change may have started or committed since the first loadSchema. After the fences and this rollback, none
	// can replace the storage of the lost rows.
	onFinalPlan := func() error {
		if err := editor.RollBackChanges(ctx); err != nil {
			return err
		}
		if err := r.loadSchema(ctx, editor); err != nil {
			return err
		}
		r.reportPlan(plan)
		return nil
	}
	loadRows := func(ctx context.Context, importer *recovery.Importer) error {
		if err := r.loadBackup(ctx, editor, plan, importer); err != nil {
			return err
		}
		return r.repeatRewrites(ctx, editor, plan, importer)
	}
	prepareCommit := func() error { return r.prepareSchema(ctx, editor, plan) }
	// The plan is final before the last step, so an interruption cannot keep it from the operator.
	if err := r.Service.RecoverRegion(ctx, plan, loadRows, onFinalPlan, prepareCommit); err != nil {
		return fmt.Errorf("the recovery is incomplete; run it again: %w", err)
	}
	r.Report(fmt.Sprintf("Recovered region %s.", r.Name))
	if plan.HasLaggingReplicas {
		r.Report("Warning: some read replicas may not have the recovered rows yet. Take a backup.")
	}
	return nil
}

func (r *Recovery) reportPlan(plan *recovery.RegionPlan) {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "table\tsource\tcomplete through")
	for _, layout := range r.layouts {
		for _, source := range r.describeTableSources(plan, layout) {
			fmt.Fprintf(columns, "%s\t%s\n", r.catalog.GetFullName(layout.Table), source)
		}
	}
	columns.Flush()
	for line := range strings.Lines(text.String()) {
		r.Report(strings.TrimSpace(line))
	}
	switch {
	case plan.MayHaveMorePartial && plan.PartialCount > 0:
		r.Report(fmt.Sprintf(partialCountFormat, fmt.Sprint(plan.PartialCount, ", and an unknown number of others")))
	case plan.MayHaveMorePartial:
		r.Report(fmt.Sprintf(partialCountFormat, "unknown"))
	case plan.PartialCount > 0:
		r.Report(fmt.Sprintf(partialCountFormat, plan.PartialCount))
	}
	if len(plan.UnreachableNodes) > 0 {
		r.Report(fmt.Sprintf("Unreachable nodes, whose copies are not used: %v.", plan.UnreachableNodes))
	}
	if plan.HasUnreachableVoters {
		r.Report("Warning: some of those are voters of these groups. If they are only cut off, they delete their " +
			"newer rows when they return.")
	}
	if plan.Obstacle != nil {
		r.Report(fmt.Sprintf("The plan cannot be carried out yet: %v.", plan.Obstacle))
	}
}
