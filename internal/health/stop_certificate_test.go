package health

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

func TestDrainDoesNotCountAVoterWithAnExpiredCertificate(t *testing.T) {
	diagnosis := Diagnosis{view: new(topology.Topology), byNode: map[clusterid.NodeID]Problems{
		1: {},
		2: {{Kind: CertificateExpired, Nodes: []clusterid.NodeID{2}}},
	}}
	for node, expected := range map[clusterid.NodeID]bool{1: true, 2: false} {
		diagnosis.view = diagnosis.view.Merge(&topology.Node{ID: node, Region: 1, State: topology.Active})
		if canVote := diagnosis.canVote(node, clusterid.GlobalGroup); canVote != expected {
			t.Errorf("canVote(%d) = %t, expected %t", node, canVote, expected)
		}
	}
}
