package scenario

import (
	"strings"
	"testing"

	"regionsql/internal/tools/workload/client"
)

func TestRepricingRefusesToKillItsOnlyGateway(t *testing.T) {
	r := &run{target: &client.Target{PrimaryRegion: "east", Nodes: []client.Node{{ID: 1, Region: "east"}, {ID: 2, Region: "west"}}}}
	if err := (repricing{killsLeader: true}).prepare(r, t.Context()); err == nil || !strings.Contains(err.Error(), "at least 2 nodes") {
		t.Errorf("prepare returned %v, expected an error about the node count", err)
	}
}
