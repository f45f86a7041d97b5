package placement

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// AdmitNode records a node that has started and returns its identifier. A node without one takes
// the identifier of its region's member at the same address, whose disk it has replaced, or else a
// new one. A drain that was requested before startTime ends. supported is the range of the node's binary.
func (c *Controller) AdmitNode(
	ctx context.Context, started topology.Node, startTime hlc.Timestamp, supported clusterversion.Range,
) (id clusterid.NodeID, err error) {
	// Concurrent admissions would all compete for the same next identifier.
	select {
	case c.admissionSlot <- struct{}{}:
		defer func() { <-c.admissionSlot }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	err = c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		if err := checkAdmissibleVersions(view, supported); err != nil {
			return nil, err
		}
		known := findMember(view, started)
		if known == nil {
			return nil, newUnknownNodeError(started.ID)
		}
		id = known.ID
		endsDrain := known.State == topology.Draining && known.StateTime < startTime
		if known.State == topology.Decommissioned ||
			known.Address == started.Address && known.Zone == started.Zone && !endsDrain {
			return nil, nil
		}
		node := known.Edit()
		node.Address, node.Zone = started.Address, started.Zone
		if endsDrain {
			node.State = topology.Active
		}
		if view.Nodes[id] == nil {
			return []topology.Record{node, view.EditClusterVersion()}, nil // It conflicts with FinalizeUpgrade (S40).
		}
		return []topology.Record{node}, nil
	})
	return id, err
}

// findMember returns the record of started. For a new node that is a record without an address.
func findMember(view *topology.Topology, started topology.Node) *topology.Node {
	if started.ID != 0 {
		return view.Nodes[started.ID]
	}
	for _, node := range view.ListRegionNodes(started.Region) {
		if node.Address == started.Address {
			return node
		}
	}
	return &topology.Node{ID: clusterid.NodeID(len(view.Nodes) + 1), Region: started.Region, State: topology.Active}
}

func newUnknownNodeError(id clusterid.NodeID) error {
	return pgerror.New(pgerrcode.UndefinedObject, "node %d does not exist", id)
}

// Every drain and decommission rewrites the record of stateGuardNode, so that two concurrent ones conflict. Records
// are never deleted.
const stateGuardNode clusterid.NodeID = 1

// SetNodeState starts to drain or to decommission a node. It does nothing if the node is leaving.
func (c *Controller) SetNodeState(ctx context.Context, id clusterid.NodeID, state topology.NodeState) error {
	return c.SetNodeStateIfAllowed(ctx, id, state, func() error { return nil })
}

// SetNodeStateIfAllowed is SetNodeState unless check fails. It repeats check if another node's state is set meanwhile.
func (c *Controller) SetNodeStateIfAllowed(
	ctx context.Context, id clusterid.NodeID, state topology.NodeState, check func() error,
) error {
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		known := view.Nodes[id]
		if known == nil {
			return nil, newUnknownNodeError(id)
		}
		if err := check(); err != nil {
			return nil, err
		}
		if known.State == state || known.IsLeaving() {
			return nil, nil
		}
		node := known.Edit()
		node.State, node.StateTime = state, c.Host.Clock.Now()
		records := []topology.Record{node}
		if id != stateGuardNode {
			records = append(records, view.Nodes[stateGuardNode].Edit())
		}
		if !node.IsLeaving() {
			return records, nil
		}
		remaining := ListVoterCandidates(view.Merge(node), node.Region)
		if len(remaining) < view.VoterCount {
			err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				"without node %d, region %s would have %d nodes for %d voting replicas",
				id, view.GetRegionName(node.Region), len(remaining), view.VoterCount)
			err.Hint = "Add a node to the region first."
			return nil, err
		}
		return records, nil
	})
}
