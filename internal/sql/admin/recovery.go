package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/recovery"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/topology"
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
	Session ddl.OperatorSession

	region  clusterid.RegionID
	catalog *schema.Catalog
	layouts []*table.Layout
	backup  *backup.RegionSource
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
	hasBackup, isGlobal := err == nil, r.Name == topology.GlobalName
	switch {
	case isGlobal && hasBackup:
		return pgerror.Unsupported("recovering the global group from a backup")
	case isGlobal && r.IsWholeRegion:
		return pgerror.New(pgerrcode.InvalidParameterValue, "--whole-region does not apply to the global group")
	case isGlobal:
		return addRecoveryCode(r.recoverGlobal(ctx))
	case len(r.DestroyedRegions) > 0:
		return pgerror.New(pgerrcode.InvalidParameterValue, "--destroyed applies only to the global group")
	}
	r.region, err = findRegion(r.Service.Registry.Get(), r.Name)
	if err == nil && hasBackup {
		err = r.openBackup(buffered)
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

func (r *Recovery) recoverRegion(ctx context.Context) (err error) {
	editor := ddl.NewRegionEditor(r.Service.Store, new(schema.Cache), r.region)
	editor.OnLockWait = func() {
		r.Report("Waiting for the catalog lock, which the schema changes of other sessions hold. Cancel those to proceed sooner.")
	}
	if r.catalog, r.layouts, err = editor.ListTables(ctx); err != nil {
		return err
	}
	// The recovery of the global group may have been interrupted before it advanced the sequences.
	fenceTime := r.Service.Registry.Get().GetGlobalFence().Time
	if r.AcceptsDataLoss && r.catalog.GetRecoveryID() < int64(fenceTime) {
		if err := r.finishGlobalRecovery(ctx, fenceTime, true); err != nil {
			return err
		}
	}
	plan, err := r.Service.PlanRegion(ctx, r.region, r.IsWholeRegion)
	switch {
	case err != nil:
	case len(plan.Sources) == 0:
		r.Report(fmt.Sprintf("Every group of region %s has its quorum.", r.Name))
	case r.AcceptsDataLoss:
		err = r.rebuildGroups(ctx, editor, plan)
	default:
		r.reportPlan(ctx, plan)
		r.Report(planOnlyMessage)
	}
	if err != nil || !r.AcceptsDataLoss {
		return err
	}
	// An earlier run may have been interrupted here, or the operator may have corrected rows.
	regions, err := r.listRegionsToCheck(ctx, len(plan.Sources) == 0 || len(r.listRefusals(plan)) > 0)
	if err != nil || len(regions) == 0 {
		return err
	}
	return r.checkIntegrity(ctx, regions...)
}

// listRefusals returns the reasons for which plan may keep transactions in part.
func (r *Recovery) listRefusals(plan *recovery.RegionPlan) []string {
	refusals := slices.Clone(plan.Refusals)
	for _, layout := range r.layouts {
		if reason := r.findTableRefusal(plan, layout); reason != "" {
			refusals = append(refusals, reason)
		}
	}
	return refusals
}

// findTableRefusal returns why a table may be out of step with the exported groups, or "".
func (r *Recovery) findTableRefusal(plan *recovery.RegionPlan, layout *table.Layout) string {
	for _, part := range r.listParts(plan, layout.Indexes...) {
		switch name := r.catalog.GetFullName(layout.Table); {
		case part.CompleteThrough < r.getBackupTimestamp(layout) && !part.AwaitsUnappliedLog():
			return fmt.Sprintf("table %s comes from the backup", name)
		case part.IsUnexported:
			return fmt.Sprintf("table %s is not exported", name)
		}
	}
	return ""
}

// listParts returns the parts of plan that can have entries of one of indexes.
func (r *Recovery) listParts(plan *recovery.RegionPlan, indexes ...*table.Index) []recovery.Part {
	return slices.DeleteFunc(slices.Clone(plan.Parts), func(part recovery.Part) bool {
		return !slices.ContainsFunc(indexes, func(index *table.Index) bool {
			_, hasRows := kvkey.GetIndexSpan(index.AppendPrefix(nil, r.region), part.Span)
			return hasRows
		})
	})
}

func (r *Recovery) checkRefusals(plan *recovery.RegionPlan) error {
	refusals := r.listRefusals(plan)
	if len(refusals) == 0 || r.AcceptsPartialTransactions {
		return nil
	}
	return fmt.Errorf("the recovery is refused, because transactions cannot be kept whole: %s", refusals[0])
}

func (r *Recovery) rebuildGroups(ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan) error {
	// A fence is permanent, so these checks precede it.
	if err := cmp.Or(plan.PreconditionError, r.checkRefusals(plan)); err != nil {
		r.reportPlan(ctx, plan)
		return err
	}
	if err := editor.RollBackChanges(ctx); err != nil {
		return err
	}
	hooks := recovery.RegionHooks{
		// A change may have started or committed meanwhile. After the fences and this rollback, none can replace the
		// storage of the lost rows.
		OnFinalPlan: func() (err error) {
			if err := editor.RollBackChanges(ctx); err != nil {
				return err
			}
			if r.catalog, r.layouts, err = editor.ListTables(ctx); err != nil {
				return err
			}
			r.reportPlan(ctx, plan)
			return r.checkRefusals(plan)
		},
		LoadRows: func(ctx context.Context, importer *recovery.Importer) error {
			return r.loadBackup(ctx, editor, importer)
		},
		PrepareCommit: func() error { return r.prepareSchema(ctx, editor, plan) },
	}
	// The plan is final before the last step, so an interruption cannot keep it from the operator.
	if err := r.Service.RecoverRegion(ctx, plan, hooks); err != nil {
		return fmt.Errorf("the recovery is incomplete; run it again: %w", err)
	}
	r.Report(fmt.Sprintf("Recovered region %s.", r.Name))
	if plan.HasUnexportedRows {
		r.Report("Warning: no other region may have the recovered rows yet. Take a backup.")
	}
	return nil
}

// prepareSchema keeps statements from relying on what may not hold for the recovered rows: a serial record that is
// newer than their source, or any index if a commit may be partial.
func (r *Recovery) prepareSchema(ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan) error {
	var unrepaired []schema.OID
	var serialIndexes []*table.Index
	for _, layout := range r.layouts {
		mayBePartial := r.findTableRefusal(plan, layout) != "" || len(plan.Refusals) > 0 && len(r.listParts(plan, layout.Indexes...)) > 0
		// After a recovery of the global group, the repair also finds the values of lost columns.
		if mayBePartial && (len(layout.Indexes) > 1 || r.catalog.GetRecoveryID() != 0) {
			unrepaired = append(unrepaired, layout.Table.OID)
		}
		for _, index := range layout.Indexes {
			if !index.HasSerialRecord() {
				continue
			}
			writtenAt, err := r.Service.Host.GetGlobalWriteTimestamp(ctx, index.GetSerialRecordKey())
			if err != nil {
				return err
			}
			isOlder := func(part recovery.Part) bool {
				return max(part.CompleteThrough, r.getBackupTimestamp(layout)) < writtenAt
			}
			if slices.ContainsFunc(r.listParts(plan, index, layout.Primary()), isOlder) {
				serialIndexes = append(serialIndexes, index)
			}
		}
	}
	return editor.PrepareForRecoveredRows(ctx, unrepaired, serialIndexes)
}

// listRegionsToCheck returns r.region if isRequested is set or it awaits a repair. Once no region is lost, it adds those
// whose repair was deferred.
func (r *Recovery) listRegionsToCheck(ctx context.Context, isRequested bool) (regions []clusterid.RegionID, _ error) {
	all := r.Service.Registry.Get().ListRegions()
	var deferred []clusterid.RegionID
	for _, region := range all {
		switch isUnrepaired := awaitsRepair(r.catalog, region); {
		case region == r.region && (isRequested || isUnrepaired):
			regions = append(regions, region)
		case isUnrepaired:
			deferred = append(deferred, region)
		}
	}
	if len(deferred) > 0 {
		if led, err := r.Service.ListLedRegions(ctx); err != nil || len(led) < len(all) {
			return regions, err
		}
	}
	return append(regions, deferred...), nil
}

func awaitsRepair(catalog *schema.Catalog, region clusterid.RegionID) bool {
	return slices.ContainsFunc(catalog.ListBaseTables(), func(relation *schema.Table) bool {
		return slices.Contains(relation.RepairState.UnrepairedHomes, region)
	})
}

func (r *Recovery) checkIntegrity(ctx context.Context, regions ...clusterid.RegionID) error {
	var editors []*ddl.RegionEditor
	for _, region := range regions {
		editors = append(editors, ddl.NewRegionEditor(r.Service.Store, new(schema.Cache), region))
	}
	err := (&ddl.IntegrityCheck{Session: r.Session, Report: r.Report, StartedAt: r.Service.Host.Clock.Now()}).Run(ctx, editors...)
	if err == nil || pgerror.GetCode(err) != pgerror.RegionUnavailable {
		return err
	}
	led, listErr := r.Service.ListLedRegions(ctx)
	isLost := func(region clusterid.RegionID) bool { return !slices.Contains(led, region) }
	if listErr != nil || slices.ContainsFunc(regions, isLost) ||
		!slices.ContainsFunc(r.Service.Registry.Get().ListRegions(), isLost) {
		return err
	}
	// For example, a key is unique across regions.
	r.Report("The check is deferred, because it needs a lost region. Recover those, and run this command again.")
	return nil
}
