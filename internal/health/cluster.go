package health

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// Diagnosis holds the problems of a cluster.
type Diagnosis struct {
	view *topology.Topology
	// byNode has an entry for each node that answered.
	byNode map[clusterid.NodeID]Problems
}

func (m *Monitor) serveDiagnosis(request transport.Request) {
	m.StartTask(func(ctx context.Context) {
		reply, _ := json.Marshal(m.DiagnoseNode(ctx)) // Every Problem can be encoded.
		request.Reply(reply)
	})
}

// DiagnoseCluster asks every node for its problems.
func (m *Monitor) DiagnoseCluster(ctx context.Context) Diagnosis {
	diagnosis := Diagnosis{m.Placement.Registry.Get(), map[clusterid.NodeID]Problems{}}
	for node, reply := range m.Placement.Host.PollNodes(ctx, diagnosis.view.ListNodes(), protocol.MethodDiagnose, nil) {
		var problems Problems
		if err := json.Unmarshal(reply, &problems); err == nil {
			diagnosis.byNode[node] = problems
		}
	}
	return diagnosis
}

// IsReady reports whether node answered, and passes its readiness check.
func (d Diagnosis) IsReady(node clusterid.NodeID) bool {
	return d.hasAnswered(node) && d.byNode[node].CheckReady() == nil
}

func (d Diagnosis) hasAnswered(node clusterid.NodeID) bool {
	_, hasAnswered := d.byNode[node]
	return hasAnswered
}

// Summarize returns each problem once, causes first. Failed links are combined by their pair of regions.
func (d Diagnosis) Summarize() Problems {
	summary, linkEnds := Problems{}, map[[2]clusterid.RegionID][]clusterid.NodeID{}
	var silentNodes []clusterid.NodeID
	for _, node := range d.view.ListNodes() {
		if !d.hasAnswered(node.ID) {
			silentNodes = append(silentNodes, node.ID)
		}
		for _, problem := range d.byNode[node.ID] {
			if problem.Kind != LinkDown && problem.Kind != NodeUnreachable {
				summary = append(summary, problem)
				continue
			}
			// A peer that answers this node is running, so the fault is in the link.
			if peer := problem.Nodes[len(problem.Nodes)-1]; d.hasAnswered(peer) {
				peerRegion := d.view.Nodes[peer].Region
				regions := [2]clusterid.RegionID{min(node.Region, peerRegion), max(node.Region, peerRegion)}
				linkEnds[regions] = append(linkEnds[regions], node.ID, peer)
			}
		}
	}
	if len(silentNodes) > 0 {
		summary = append(summary, newUnreachableProblem(d.view, silentNodes...))
	}
	for _, ends := range linkEnds {
		slices.Sort(ends)
		summary = append(summary, newLinkProblem(d.view, slices.Compact(ends)...))
	}
	slices.SortFunc(summary, func(a, b Problem) int {
		return cmp.Or(slices.Index(Kinds, a.Kind)-slices.Index(Kinds, b.Kind), cmp.Compare(a.Message, b.Message))
	})
	return slices.CompactFunc(summary, func(a, b Problem) bool { return a.Message == b.Message })
}
