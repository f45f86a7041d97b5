package placement

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// moveRetryDelay follows a failed attempt, which may have delayed writes to the span.
const moveRetryDelay = 2 * time.Second

// MoveRange starts to move the regional range that contains routingKey to another group of its
// partition, and returns that group. It creates a group if no other has free space.
func (c *Controller) MoveRange(ctx context.Context, routingKey []byte) (target clusterid.GroupID, err error) {
	ranges, err := c.ListRanges(ctx, routingKey[:kvkey.KeyspacePrefixLength])
	index := slices.IndexFunc(ranges, func(listed Range) bool { return listed.Span.Contains(routingKey) })
	if err != nil || index < 0 {
		return 0, cmp.Or(err, errors.New("no range contains the key"))
	}
	span, home := ranges[index].Span, kvkey.GetPartition(routingKey).Home
	err = c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		p := newPlanner(view, home, c.Policy, c.pollNodes(ctx, view.ListRegionNodes(home), &placementpb.ReportRequest{}))
		if len(p.reports) == 0 {
			return nil, pgerror.New(pgerror.RegionUnavailable, "region %s is unreachable", view.GetRegionName(home))
		}
		source, err := p.findMoveSource(span)
		if err != nil {
			return nil, err
		}
		group := p.findOrAddTarget(source, 0)
		if group == nil {
			return nil, pgerror.New(pgerrcode.DiskFull, "too few nodes of region %s have the disk space for a move",
				view.GetRegionName(home))
		}
		target = group.ID
		p.addMove(span, group, "requested")
		c.divideLargeMoves(ctx, p)
		records := p.listRecords()
		return records, c.fillInitialMembers(ctx, records)
	})
	return target, err
}

// piecesPerGroup sets the size of the pieces of a large move: 512 MiB by default. A failure repeats only one piece.
const piecesPerGroup = 16

// divideLargeMoves cuts the moves that p has added into pieces. It leaves a move whole if its rows cannot be weighed.
func (c *Controller) divideLargeMoves(ctx context.Context, p *planner) {
	maxPieceBytes := c.MaxGroupBytes / piecesPerGroup
	for _, partition := range p.view.Partitions {
		for i, move := range partition.Moves {
			if !p.isChanged(partition) || move.ID != partition.Version || p.getGroupBytes(p.view.Groups[move.Source]) <= maxPieceBytes {
				continue
			}
			keys, _ := c.requestKeys(ctx, p.view, keysRequest{group: move.Source})
			pieces := keys.cutSpan(move.Span, int64(maxPieceBytes))
			partition.Moves[i].Span = pieces[0]
			for _, piece := range pieces[1:] {
				partition.Moves = append(partition.Moves, topology.Move{Span: piece, Source: move.Source, Target: move.Target})
			}
		}
	}
}

// startLocalMoves starts the recorded moves whose source group this node leads.
func (c *Controller) startLocalMoves(ctx context.Context, tasks *sync.WaitGroup) {
	for _, partition := range c.Registry.Get().Partitions {
		for _, move := range partition.Moves {
			if move.ID == 0 || !c.IsLeader(move.Source) {
				continue
			}
			if _, isRunning := c.runningMoves.LoadOrStore(move.Source, nil); isRunning {
				continue
			}
			tasks.Go(func() {
				defer c.runningMoves.Delete(move.Source)
				if err := c.runMove(ctx, move); err != nil && ctx.Err() == nil {
					c.Host.Logger.Warn("a move failed and will be repeated", "source", move.Source,
						"target", move.Target, "error", err)
					_ = ctxtime.Sleep(ctx, moveRetryDelay) // The task ends in either case.
				}
			})
		}
	}
}

// runMove performs the remaining steps of move. Each step is idempotent.
func (c *Controller) runMove(ctx context.Context, move topology.Move) error {
	if err := c.waitForAssignment(ctx, move.Target); err != nil {
		return err
	}
	if err := c.Host.HandOverSpan(ctx, move); err != nil {
		return err
	}
	// The directory changes after a round trip across regions, for which requests should not wait.
	notice := codec.Append(nil, &move)
	for _, node := range c.Registry.Get().ListNodes() {
		c.Host.Transport.Send(node.ID, transport.Control, protocol.MethodNotifyHandOver, notice)
	}
	err := c.updateMove(ctx, move, func(partition *topology.Partition) {
		partition.Entries = topology.AssignSpan(partition.Entries, move.Span, move.Target)
	})
	if err != nil {
		return err
	}
	if err := c.Host.PurgeSource(ctx, move); err != nil {
		return err
	}
	return c.updateMove(ctx, move, func(partition *topology.Partition) {
		partition.Moves = slices.DeleteFunc(partition.Moves, move.Equal)
		if next := slices.IndexFunc(partition.Moves, topology.Move{Source: move.Source}.Equal); next >= 0 {
			partition.Moves[next].ID = partition.Version
		}
	})
}

// updateMove edits the partition of move, unless the move has finished.
func (c *Controller) updateMove(ctx context.Context, move topology.Move, edit func(*topology.Partition)) error {
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		partition := view.Partitions[kvkey.GetPartition(move.Span.Start)].Edit()
		if !slices.ContainsFunc(partition.Moves, move.Equal) {
			return nil, nil
		}
		edit(partition)
		return []topology.Record{partition}, nil
	}, move.Source, move.Target)
}

func (c *Controller) receiveHandOver(call transport.Request) {
	var move topology.Move
	if codec.Decode(call.Payload, &move) == nil {
		c.Registry.update(func(view *topology.Topology) *topology.Topology { return view.AddHandOver(move) })
	}
}
