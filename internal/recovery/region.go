package recovery

import (
	"context"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/topology"
)

// RegionHooks are the parts of a recovery that need the schema.
type RegionHooks struct {
	// OnFinalPlan is called once the plan is updated for the fenced replicas and witnesses.
	OnFinalPlan func() error
	// LoadRows imports the rows of a backup, before those of the sources.
	LoadRows func(context.Context, *Importer) error
	// PrepareCommit precedes the commit after which the region serves.
	PrepareCommit func() error
}

// RecoverRegion carries out plan, which has no PreconditionError (S20).
//
//  1. A commit fences the groups. Their replicas and witnesses stop, and no gateway uses them any more.
//  2. The plan is made again, and a commit stores its timestamp.
//  3. Each source is replayed, decides its pending attempts, and is copied into a new group as in a move.
//  4. Once the new groups are exported, one commit points the directory to them and retires the fenced ones.
//
// Nothing is destroyed before step 4, and a repetition starts over at step 2, with further new groups.
func (s *Service) RecoverRegion(ctx context.Context, plan *RegionPlan, hooks RegionHooks) error {
	if err := s.fenceGroups(ctx, plan); err != nil {
		return err
	}
	if err := s.finalizePlan(ctx, plan); err != nil {
		return err
	}
	if err := hooks.OnFinalPlan(); err != nil {
		return err
	}
	if err := s.storeTimestamp(ctx, plan); err != nil {
		return err
	}
	moves, err := s.CreateReplacements(ctx, plan.groups, plan.nodes.listIDs())
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := s.fillReplacements(ctx, plan, moves, hooks); err != nil {
		return err
	}
	if err := s.waitForExport(ctx, plan, moves, time.Since(startTime)); err != nil {
		return err
	}
	if err := hooks.PrepareCommit(); err != nil {
		return err
	}
	return s.CommitReplacements(ctx, moves, plan.Entries)
}

// fenceGroups returns once the states in plan.nodes can no longer change.
func (s *Service) fenceGroups(ctx context.Context, plan *RegionPlan) error {
	s.Host.Logger.Warn("an operator is recovering groups", "groups", plan.groups)
	if err := s.FenceGroups(ctx, plan.groups); err != nil {
		return err
	}
	// After this, a node can read the schema only if it has applied the fences.
	if err := ctxtime.Sleep(ctx, protocol.ReadLeaseDuration); err != nil {
		return err
	}
	view := s.Registry.Get()
	plan.groups = placement.AddMovePartners(view, listGroups(view, plan.Region, true))
	return s.completeLogs(ctx, plan.nodes, plan.groups)
}

func (s *Service) finalizePlan(ctx context.Context, plan *RegionPlan) error {
	plan.chooseSources(s.getExportState(plan.Region))
	if err := s.completePlan(ctx, plan, true); err != nil {
		return err
	}
	return plan.PreconditionError
}

// storeTimestamp ends the freeze of the region's frontier (X5). Every read lease from before the fences has ended.
func (s *Service) storeTimestamp(ctx context.Context, plan *RegionPlan) error {
	return s.StoreRecoveryPoints(ctx, plan.groups, plan.view, topology.RecoveryPoint{
		Timestamp: plan.Timestamp, DiscardedThrough: s.Host.Clock.Latest(),
		Required: plan.required, Frontier: s.Host.GetLoggedFrontier(plan.Region),
	})
}
