package health

import (
	"fmt"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// minFaultDuration exceeds an election, which all nodes of a region see at once, and which must not take
// them all out of their load balancer.
const minFaultDuration = 2 * time.Second

type faultKey struct {
	kind  Kind
	group clusterid.GroupID
}

type faultStart struct {
	// time is zero for a fault that the node started with, which is therefore reported at once.
	time     time.Time
	position logPosition
}

// logPosition advances while a replica hears from a leader. An idle regional group advances only closed, and
// the global group, whose entries close its timestamps, only appliedIndex.
type logPosition struct {
	appliedIndex uint64
	closed       hlc.Timestamp
}

// diagnoseGroups samples the faults of groups, and returns those that have lasted for minFaultDuration.
func (m *Monitor) diagnoseGroups() (problems Problems) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view, positions := m.Placement.Registry.Get(), map[clusterid.GroupID]logPosition{}
	for _, status := range m.Placement.Replication.GetStatus() {
		positions[status.Group] = logPosition{status.AppliedIndex, status.Closed}
	}
	states := map[clusterid.GroupID]replication.GroupHealth{}
	for _, state := range m.Placement.Replication.GetHealth().Groups {
		states[state.Group] = state
	}
	faults := map[faultKey]faultStart{}
	for _, group := range view.ListGroups() {
		state := states[group.ID]
		position, hasReplica := positions[group.ID]
		outage, wasUnavailable := m.faults[faultKey{GroupUnavailable, group.ID}]
		if group.Partition.Home == m.Placement.Host.Region && !m.reachesQuorum(group) {
			// The log may still arrive through another region, but requests never take that path.
			state.IsUnavailable = true
		} else if hasReplica && wasUnavailable && position == outage.position {
			// Each new subscription looks alive until it times out, so only progress ends an outage.
			state.IsUnavailable = true
		}
		for _, problem := range m.describeGroup(view, group, state) {
			key := faultKey{problem.Kind, group.ID}
			start, isKnown := m.faults[key]
			if !isKnown && m.faults != nil {
				start.time = time.Now()
			}
			start.position = position
			faults[key] = start
			isCertain := problem.Kind == VoteWithheld && state.IsRejoining || problem.isLagOf(m.Placement.Host.Node)
			if time.Since(start.time) >= minFaultDuration || isCertain {
				problems = append(problems, problem)
			}
		}
	}
	m.faults = faults
	return problems
}

func (m *Monitor) reachesQuorum(group *topology.Group) bool {
	return hasQuorum(group.Voters,
		slices.DeleteFunc(slices.Clone(group.Voters), m.Placement.Host.Transport.IsReachable))
}

func (m *Monitor) describeGroup(
	view *topology.Topology, group *topology.Group, state replication.GroupHealth,
) (problems Problems) {
	host := m.Placement.Host
	if state.WithholdsVote || state.IsRejoining {
		condition := "its replica is rebuilt"
		if state.WithholdsVote {
			condition = "its disk is confirmed"
		}
		message := fmt.Sprintf("%s does not vote in %s until %s",
			formatNodes(view, host.Node), formatGroup(view, group), condition)
		if len(state.AwaitedNodes) > 0 {
			message += " by " + formatNodes(view, state.AwaitedNodes...)
		}
		problems = append(problems, Problem{
			Kind: VoteWithheld, Nodes: []clusterid.NodeID{host.Node}, Group: group.ID, Message: message, BlocksReadiness: true,
		})
	}
	if state.IsUnavailable {
		problems = append(problems, Problem{
			Kind: GroupUnavailable, Nodes: group.Voters, Group: group.ID,
			Message: formatGroup(view, group) + " has no reachable leader among " + formatNodes(view, group.Voters...),
			// SchemaUnreadable covers the global group.
			BlocksReadiness: group.Partition.Home == host.Region,
		})
	}
	if len(state.MissingVoters) > 0 {
		problems = append(problems, Problem{
			Kind: GroupUnderReplicated, Nodes: state.MissingVoters, Group: group.ID,
			Message: formatGroup(view, group) + " lacks the vote of " + formatNodes(view, state.MissingVoters...),
		})
	}
	return append(problems, m.describeGroupExport(view, group)...)
}
