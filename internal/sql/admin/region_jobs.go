package admin

import (
	"context"
	"fmt"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/placement"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
)

const (
	regionOpeningKind = "region opening"
	regionDropKind    = "region drop"

	regionPollInterval = time.Second
)

var errRegionNotServing = pgerror.New(pgerror.RegionUnavailable, "the region's nodes do not serve yet")

// regionJobs implements the jobs that open and drop regions.
type regionJobs struct {
	registry   *jobs.Registry
	controller *placement.Controller
	catalogs   schema.Cache
}

// RegisterRegionJobs makes each added region accept rows once enough of its nodes serve, and lets regions be dropped.
func RegisterRegionJobs(registry *jobs.Registry, controller *placement.Controller) {
	r := &regionJobs{registry: registry, controller: controller}
	registry.Register(jobs.Kind{Name: regionOpeningKind, Run: r.runOpening, Discover: r.discoverOpenings})
	registry.Register(jobs.Kind{Name: regionDropKind, Run: r.runDrop, RollBack: r.rollBackDrop})
}

func (r *regionJobs) defineJob(kind string, change *jobspb.RegionChange, isIrreversible bool) jobs.Definition {
	return jobs.Definition{
		ID: jobs.DeriveID(kind, change.Region), Kind: kind, Owner: schema.RootRoleOID, Payload: change,
		Description:    fmt.Sprint("region ", r.controller.Store.GetRegionName(clusterid.RegionID(change.Region))),
		IsIrreversible: isIrreversible,
	}
}

// openEditor returns the payload of job, and an editor whose transactions check the job's lease.
func (r *regionJobs) openEditor(job *jobs.Execution) (*jobspb.RegionChange, *ddl.RegionEditor) {
	change := new(jobspb.RegionChange)
	pgerror.Raise(job.DecodePayload(change))
	editor := ddl.NewRegionEditor(r.controller.Store, &r.catalogs, clusterid.RegionID(change.Region))
	editor.Job = job
	return change, editor
}

func awaitsOpening(state schema.RegionState) bool {
	return state == schema.RegionUnchanged || state == schema.RegionOpening
}

func (r *regionJobs) discoverOpenings(ctx context.Context) error {
	return r.registry.EnsureJobs(ctx, func(txn kv.Txn) (definitions []jobs.Definition, err error) {
		view := r.controller.Registry.Get()
		for _, region := range view.ListRegions() {
			if int(region) <= len(view.GetInitialRegions()) {
				continue
			}
			catalog, err := r.catalogs.GetCatalog(ctx, txn)
			if err != nil {
				return nil, err
			} else if awaitsOpening(catalog.GetRegionState(region)) {
				definitions = append(definitions, r.defineJob(regionOpeningKind, &jobspb.RegionChange{Region: uint32(region)}, true))
			}
		}
		return definitions, nil
	})
}

// runOpening also ends if the region is dropped.
func (r *regionJobs) runOpening(ctx context.Context, job *jobs.Execution) error {
	change, editor := r.openEditor(job)
	checkServing := func() error {
		view, region := r.controller.Registry.Get(), clusterid.RegionID(change.Region)
		if len(view.ListRegionNodes(region)) < placement.CountRequiredNodes(view) || !r.controller.IsRegionServing(ctx, region) {
			return errRegionNotServing
		}
		return nil
	}
	for awaitsOpening(pgerror.Must(editor.GetState(ctx))) {
		pgerror.Raise(ctxtime.WaitForTick(ctx, regionPollInterval))
		// This check spares the schema's lock, and creates no groups on nodes that never catch up.
		if checkServing() == nil {
			pgerror.Raise(editor.Open(ctx, checkServing))
		}
	}
	return job.CommitAndFinish(ctx, func(kv.Txn) error { return nil })
}

// dropAndWait creates the job that drops region, unless it exists, and awaits it.
func (r *regionJobs) dropAndWait(ctx context.Context, region clusterid.RegionID) error {
	var definition jobs.Definition
	err := r.registry.EnsureJobs(ctx, func(txn kv.Txn) ([]jobs.Definition, error) {
		state, err := ddl.NewRegionEditor(r.controller.Store, &r.catalogs, region).DropIfNeverOpened(ctx, txn)
		change := &jobspb.RegionChange{Region: uint32(region), WasNeverOpened: state == schema.RegionUnchanged}
		definition = r.defineJob(regionDropKind, change, change.WasNeverOpened || state == schema.RegionDropped)
		return []jobs.Definition{definition}, err
	})
	if err != nil {
		return err
	}
	return r.registry.Await(ctx, definition.ID)
}

func (r *regionJobs) runDrop(ctx context.Context, job *jobs.Execution) error {
	change, editor := r.openEditor(job)
	pgerror.Raise(editor.Drop(ctx))
	pgerror.Raise(r.controller.DropRegion(ctx, clusterid.RegionID(change.Region), change.WasNeverOpened))
	return job.CommitAndFinish(ctx, func(kv.Txn) error { return nil })
}

func (r *regionJobs) rollBackDrop(ctx context.Context, txn kv.Txn, job *jobs.Execution) error {
	_, editor := r.openEditor(job)
	return editor.Reopen(ctx, txn)
}
