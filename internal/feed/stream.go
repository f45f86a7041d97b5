package feed

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/host"
	"regionsql/internal/topology"
)

type (
	// Change is the net effect, on one key, of the commits at one timestamp.
	Change = changelog.Change
	// Shard is one of Count disjoint sets of keys.
	Shard = changelog.Shard
)

// limitPollInterval paces the checks of the frontiers, the clock and the topology.
const limitPollInterval = 20 * time.Millisecond

// Options select the changes of a Stream.
type Options struct {
	// After is at or above the confirmed timestamp and the start of a feed that has Homes.
	After hlc.Timestamp
	// Homes, unless empty, limits the stream.
	Homes []clusterid.RegionID
	Shard Shard
	// Indexes and SharedIndex are those of changelog.Filter. Without Indexes, a feed that does not include indexes
	// still yields some of their entries.
	Indexes     changelog.IndexSet
	SharedIndex changelog.IndexID
}

// Batch continues a stream.
type Batch struct {
	// Changes is ordered by timestamp and key, and belongs to the caller. Those of one timestamp may span batches.
	Changes []Change
	// Resolved is the timestamp through which this batch and the earlier ones have every change.
	Resolved hlc.Timestamp
}

// GapError reports that changes after a stream's position are gone.
type GapError struct{ Reason string }

func (e *GapError) Error() string { return "the changes are no longer available: " + e.Reason }

// Stream merges the change logs of groups. It is not safe for concurrent use.
type Stream struct {
	host   *host.Host
	filter changelog.Filter
	// position follows the changes that Next has returned.
	position changelog.Position
	cursors  map[clusterid.GroupID]*cursor
	// advanced has a token once a cursor has changed.
	advanced   chan struct{}
	goroutines sync.WaitGroup
	memory     streamMemory
	// batchBytes is the size of the last batch, which the caller may keep until the next call.
	batchBytes int
}

// Open returns a stream, which the caller must close.
func (s *Service) Open(options Options) *Stream {
	stream := &Stream{
		host: s.Host, position: changelog.Position{Timestamp: options.After},
		cursors: map[clusterid.GroupID]*cursor{}, advanced: make(chan struct{}, 1),
		filter: changelog.Filter{
			Homes: changelog.NewHomeSet(options.Homes), Shard: options.Shard,
			Indexes: options.Indexes, SharedIndex: options.SharedIndex,
		},
		memory: streamMemory{budget: s.streamBudget},
	}
	stream.memory.addBytes(consumerBytes)
	return stream
}

// Close stops the reads that run ahead of Next.
func (s *Stream) Close() {
	for _, c := range s.cursors {
		c.cancel()
	}
	s.goroutines.Wait()
	s.memory.release()
}

// Next waits until the stream advances, which it does without changes too. An unavailable group only delays it. It
// returns a *GapError, 53200, or the cause of ctx, after which it may be called again.
func (s *Stream) Next(ctx context.Context) (Batch, error) {
	s.memory.addBytes(-s.batchBytes)
	s.batchBytes = 0
	ticker := time.NewTicker(limitPollInterval)
	defer ticker.Stop()
	for {
		end, err := s.findEnd()
		if err != nil {
			return Batch{}, err
		}
		if end.Compare(s.position) > 0 {
			return s.takeBatch(end), nil
		}
		select {
		case <-ctx.Done():
			return Batch{}, context.Cause(ctx)
		case <-s.advanced:
		case <-ticker.C:
		}
	}
}

// findEnd updates the set of cursors, and returns the position up to which all changes are fetched and final (S34).
func (s *Stream) findEnd() (changelog.Position, error) {
	// The clock counts in steps, or else a stream that only it limits would never wait.
	now := s.host.Clock.Now()
	// In this order, view has every group with a write through knownThrough, and every fence that a frontier has passed.
	knownThrough := min(s.host.GetGlobalDecided(), now-now%hlc.Timestamp(limitPollInterval))
	exports, view := s.host.GetExports(), s.host.GetTopology()
	end := changelog.Position{Timestamp: knownThrough}
	lowerEnd := func(limit changelog.Position) {
		if limit.Compare(end) < 0 {
			end = limit
		}
	}
	for id, group := range view.Groups {
		home := group.Partition.Home
		if !s.filter.Homes.Contains(home) && (home != clusterid.GlobalHome || s.filter.SharedIndex == 0) {
			continue
		}
		if err := checkNotRecovered(view, group, s.position.GetResolved()); err != nil {
			return end, err
		}
		// A group retires only once every feed has confirmed its last change.
		if len(group.Voters) == 0 || exports.EmptyThrough[id] >= knownThrough {
			s.removeCursor(id)
			continue
		}
		if view.LimitsFrontier(group) && view.GetExportPolicy(home).EnforcedLosses > 0 {
			lowerEnd(changelog.Position{Timestamp: exports.Regions[home].Frontier})
		}
		fetched, err := s.getOrStartCursor(id).getFetched()
		if err != nil {
			return end, err
		}
		lowerEnd(fetched)
	}
	return end, nil
}

// checkNotRecovered returns a *GapError if a recovery has taken away changes of group above resolved.
func checkNotRecovered(view *topology.Topology, group *topology.Group, resolved hlc.Timestamp) error {
	if group.ID == clusterid.GlobalGroup || !view.IsFenced(group.ID) ||
		len(group.Voters) == 0 && resolved >= view.GetFence(group.ID).Time {
		return nil
	}
	return &GapError{fmt.Sprintf("group %d of region %s was recovered before its changes were read",
		group.ID, view.GetRegionName(group.Partition.Home))}
}

// IsRecoveringGroup reports whether a stream of all homes that starts now would return a *GapError.
func (s *Service) IsRecoveringGroup() bool {
	view, now := s.Host.GetTopology(), s.Host.Clock.Now()
	for _, group := range view.Groups {
		if checkNotRecovered(view, group, now) != nil {
			return true
		}
	}
	return false
}

func (s *Stream) getOrStartCursor(group clusterid.GroupID) *cursor {
	if s.cursors[group] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		started := &cursor{stream: s, group: group, cancel: cancel, fetched: s.position, drained: make(chan struct{}, 1)}
		s.cursors[group] = started
		s.goroutines.Go(func() { started.runRecovering(ctx) })
	}
	return s.cursors[group]
}

func (s *Stream) removeCursor(group clusterid.GroupID) {
	if removed := s.cursors[group]; removed != nil {
		removed.cancel()
		delete(s.cursors, group)
	}
}

func (s *Stream) takeBatch(end changelog.Position) Batch {
	var lists [][]Change
	for _, c := range s.cursors {
		if taken := c.takeChanges(end); len(taken) > 0 {
			lists, s.batchBytes = append(lists, taken), s.batchBytes+sumSizes(taken)
		}
	}
	s.position = end
	return Batch{Changes: mergeChanges(lists), Resolved: end.GetResolved()}
}

// mergeChanges merges sorted lists.
func mergeChanges(lists [][]Change) []Change {
	if len(lists) <= 1 {
		return slices.Concat(lists...)
	}
	left, right := mergeChanges(lists[:len(lists)/2]), mergeChanges(lists[len(lists)/2:])
	merged := make([]Change, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if right[0].Compare(&left[0]) < 0 {
			left, right = right, left
		}
		merged, left = append(merged, left[0]), left[1:]
	}
	return append(append(merged, left...), right...)
}

func countChangesBefore(changes []Change, end changelog.Position) int {
	return sort.Search(len(changes), func(i int) bool { return end.Precedes(&changes[i]) })
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
