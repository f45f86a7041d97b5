package recovery

import (
	"context"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/topology"
)

// Importer writes the rows of a backup to the groups that replace the lost ones. It is not safe for concurrent use.
type Importer struct {
	service *Service
	plan    *RegionPlan
	moves   map[clusterid.GroupID]topology.Move
	// replacedAt holds the arguments of ReplaceIndex.
	replacedAt map[string]hlc.Timestamp
}

// ImportRows writes those of pairs that belong to a Part that is not complete through timestamp.
func (i *Importer) ImportRows(ctx context.Context, pairs []kv.Pair, timestamp hlc.Timestamp) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, planned := range i.moves {
		tasks.Go(func() error {
			return i.plan.visitParts(planned, func(part Part, planned topology.Move) error {
				if part.CompleteThrough >= timestamp {
					return nil
				}
				return i.service.importRows(ctx, planned, pairs)
			})
		})
	}
	return tasks.Wait()
}

// ReplaceIndex states that ImportRows receives all entries that the index with prefix had at timestamp. Those of older
// sources are then omitted.
func (i *Importer) ReplaceIndex(prefix []byte, timestamp hlc.Timestamp) {
	i.replacedAt[string(prefix)] = timestamp
}

// findReplacedIndexes keeps the newer rows of a source that has only a part of a move.
func (i *Importer) findReplacedIndexes(source Source) map[string]bool {
	prefixes := map[string]bool{}
	for prefix, timestamp := range i.replacedAt {
		if source.CompleteThrough < timestamp {
			prefixes[prefix] = true
		}
	}
	return prefixes
}

// visitParts calls visit for each part of planned.Source in turn, since a target takes its steps in order.
func (p *RegionPlan) visitParts(planned topology.Move, visit func(Part, topology.Move) error) (err error) {
	for _, part := range p.Parts {
		if part.Group == planned.Source && err == nil {
			planned.Span = part.Span
			err = visit(part, planned)
		}
	}
	return err
}
