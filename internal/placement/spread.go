package placement

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// A voter set is VoterCount nodes in different zones. Spreading gives voter sets of a region one
// group of each partition, with one leader for all of them, as in a region of the minimum size. So the
// number of a node's logs and replication peers does not grow with the region, and the rows are
// distributed before load arrives, while copying them is cheap.

// minSpreadPercent is the least share of a partition that is worth moving: each of its groups gains
// a directory entry.
const minSpreadPercent = 20

// countWorthwhileSets returns the number of voter sets over which a partition of totalBytes is spread without load.
// Each further leader adds streams to other regions and shrinks every gateway's batches, and a small group is quickly
// divided once it is busy. So the least size of a group is minBytes up to three sets, and then grows quadratically.
func countWorthwhileSets(totalBytes, minBytes uint64) int {
	for count := uint64(2); ; count++ {
		if factor := max(count-2, 1); totalBytes/count < factor*factor*minBytes {
			return int(count - 1)
		}
	}
}

// spreadPlan holds the remaining moves of one partition. It exists only in the coordinator's memory;
// a successor plans again for the voter sets that are still free.
type spreadPlan struct {
	// pieces are sorted and disjoint.
	pieces []spreadPiece
	// targets holds the group of each new voter set, or 0 before its first move.
	targets []clusterid.GroupID
}

// spreadPiece assigns a span to an index of spreadPlan.targets.
type spreadPiece struct {
	span   kvkey.Span
	target int
}

// spreadInput is what decides whether a partition can be spread. The partition is surveyed again
// only after it has changed.
type spreadInput struct {
	usedSetCount, freeSetCount int
	diskBytes                  uint64
}

func (p *planner) listPartitionGroups(partition kvkey.Partition) []*topology.Group {
	return slices.DeleteFunc(p.view.ListGroups(), func(group *topology.Group) bool {
		return group.Partition != partition
	})
}

// listFreeNodes returns the usable nodes of the region that vote in none of groups.
func (p *planner) listFreeNodes(groups []*topology.Group) (nodes []clusterid.NodeID) {
	for _, node := range p.view.ListRegionNodes(p.region) {
		isVoter := slices.ContainsFunc(groups, func(group *topology.Group) bool {
			return slices.Contains(group.Voters, node.ID)
		})
		if !isVoter && node.State == topology.Active && p.isLive(node.ID) && p.hasDiskSpace(node.ID, 0) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// countVoterSets returns the number of voter sets that the voters of groups would fill, which is at least 1.
func (p *planner) countVoterSets(groups []*topology.Group) int {
	voters := map[clusterid.NodeID]bool{}
	for _, group := range groups {
		for _, node := range group.Voters {
			voters[node] = true
		}
	}
	return max(1, len(voters)/p.view.VoterCount)
}

// listSpreadInputs describes the stable partitions that have free voter sets. It omits those whose
// new groups would be too large, which spread by whole replicas (disk.go).
func (p *planner) listSpreadInputs() map[kvkey.Partition]spreadInput {
	inputs := map[kvkey.Partition]spreadInput{}
	for partition := range p.view.Partitions {
		groups := p.listPartitionGroups(partition)
		if partition.Home != p.region ||
			slices.ContainsFunc(groups, func(group *topology.Group) bool { return !p.isStable(group) }) {
			continue
		}
		input := spreadInput{freeSetCount: len(p.listFreeNodes(groups)) / p.view.VoterCount}
		for _, group := range groups {
			input.diskBytes += p.getGroupBytes(group)
		}
		input.usedSetCount = p.countVoterSets(groups)
		if input.shouldRebalance() &&
			input.diskBytes < p.MaxGroupBytes/2*uint64(input.usedSetCount+input.freeSetCount) {
			inputs[partition] = input
		}
	}
	return inputs
}

func (s spreadInput) shouldRebalance() bool {
	return s.freeSetCount > 0 && 100*s.freeSetCount >= minSpreadPercent*(s.usedSetCount+s.freeSetCount)
}

func (s spreadInput) differsFrom(earlier spreadInput) bool {
	return s.freeSetCount != earlier.freeSetCount || s.diskBytes > earlier.diskBytes*(100+minSpreadPercent)/100
}

// buildSpreadPlan takes the same share from the end of each group, and divides the sum evenly among
// as many free voter sets as countWorthwhileSets allows. groupKeys holds each group's keys, weighted by size.
func buildSpreadPlan(
	view *topology.Topology, input spreadInput, groupKeys []weightedKeys, minBytes uint64,
) (plan spreadPlan) {
	var totalBytes int64
	for _, keys := range groupKeys {
		totalBytes += keys.sumWeights()
	}
	input.freeSetCount = min(input.freeSetCount, countWorthwhileSets(uint64(totalBytes), minBytes)-input.usedSetCount)
	if !input.shouldRebalance() {
		return plan
	}
	setCount := int64(input.usedSetCount + input.freeSetCount)
	plan.targets = make([]clusterid.GroupID, input.freeSetCount)
	var movedBytes int64
	for _, keys := range groupKeys {
		keptBytes := keys.sumWeights() * int64(input.usedSetCount) / setCount
		for i, key := range keys {
			keptBytes -= key.weight
			if i > 0 && keptBytes+key.weight/2 < 0 {
				target := min(int((movedBytes+key.weight/2)*setCount/totalBytes), input.freeSetCount-1)
				plan.appendPiece(view, spreadPiece{keys.getSpan(view, i), target})
				movedBytes += key.weight
			}
		}
	}
	slices.SortFunc(plan.pieces, func(a, b spreadPiece) int { return bytes.Compare(a.span.Start, b.span.Start) })
	return plan
}

func (s *spreadPlan) appendPiece(view *topology.Topology, piece spreadPiece) {
	last := len(s.pieces) - 1
	if last >= 0 && s.pieces[last].target == piece.target && areAdjacent(view, s.pieces[last], piece) {
		s.pieces[last].span.End = piece.span.End
	} else {
		s.pieces = append(s.pieces, piece)
	}
}

// areAdjacent reports whether second continues first within one directory entry.
func areAdjacent(view *topology.Topology, first, second spreadPiece) bool {
	return bytes.Equal(first.span.End, second.span.Start) &&
		view.FindEntry(first.span.Start) == view.FindEntry(second.span.Start)
}

// continueSpreading starts the moves of plans that can start, and returns the plans that remain once
// these are committed. A plan ends with the last move of its partition.
func (p *planner) continueSpreading(plans map[kvkey.Partition]spreadPlan) map[kvkey.Partition]spreadPlan {
	remaining := map[kvkey.Partition]spreadPlan{}
	for _, partition := range slices.SortedFunc(maps.Keys(plans), func(a, b kvkey.Partition) int {
		return cmp.Compare(a.Class, b.Class)
	}) {
		next := spreadPlan{targets: slices.Clone(plans[partition].targets)}
		for pieces := plans[partition].pieces; len(pieces) > 0; {
			count := 1
			for count < len(pieces) && areAdjacent(p.view, pieces[count-1], pieces[count]) {
				count++
			}
			next.pieces, pieces = append(next.pieces, p.moveUpperHalf(pieces[:count], next.targets)...), pieces[count:]
		}
		if len(next.pieces) > 0 || len(p.view.Partitions[partition].Moves) > 0 {
			remaining[partition] = next
		}
	}
	return remaining
}

// moveUpperHalf moves the upper half of adjacent pieces to the target of the first in that half, and
// returns the pieces that still need a move. A group takes part in one move at a time, so halving
// takes a logarithmic number of steps. Pieces that can no longer move as planned are dropped.
func (p *planner) moveUpperHalf(pieces []spreadPiece, targets []clusterid.GroupID) []spreadPiece {
	middle := len(pieces) / 2
	span := kvkey.Span{Start: pieces[middle].span.Start, End: pieces[len(pieces)-1].span.End}
	source, target := p.view.Groups[p.view.FindEntry(span.Start).Group], p.view.Groups[targets[pieces[middle].target]]
	if target == source || target != nil && len(target.Voters) == 0 {
		return nil
	}
	if !p.isStable(source) || target != nil && !p.isStable(target) {
		return pieces
	}
	if _, err := p.findMoveSource(span); err != nil {
		return nil
	}
	if target == nil {
		voters := p.chooseVoterSet(source)
		if voters == nil {
			return nil
		}
		target = p.addTarget(source.Partition, voters, p.view.VoterCount)
		targets[pieces[middle].target] = target.ID
	}
	if !p.haveDiskSpace(target.Voters, p.getGroupBytes(source)) {
		return nil
	}
	p.addMove(span, target, "spread the partition over the region's nodes")
	return slices.Concat(pieces[:middle], pieces[middle+1:])
}

// chooseVoterSet returns nodes that are free for source's partition and have free space for its rows, or
// nil. It prefers the voters of another partition's group.
func (p *planner) chooseVoterSet(source *topology.Group) []clusterid.NodeID {
	free := p.listFreeNodes(p.listPartitionGroups(source.Partition))
	isUsable := func(node clusterid.NodeID) bool {
		return slices.Contains(free, node) && p.hasDiskSpace(node, p.getGroupBytes(source))
	}
	for _, group := range p.listHomeGroups() {
		if !slices.ContainsFunc(group.Voters, func(node clusterid.NodeID) bool { return !isUsable(node) }) {
			return group.Voters
		}
	}
	restricted, group := p.allocator, &topology.Group{Partition: source.Partition}
	restricted.isLive = isUsable
	restricted.fillRegion(group, p.region)
	if len(group.Voters) < p.view.VoterCount ||
		len(countZones(p.view, group, p.region)) < len(countZones(p.view, source, p.region)) {
		return nil
	}
	return group.Voters
}
