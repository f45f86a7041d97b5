package topology

import (
	"reflect"
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

func buildExample() *Topology {
	first, second := kvkey.Partition{Home: 1, Class: 2}, kvkey.Partition{Home: 2}
	return (&Topology{Regions: []string{"east", "west"}, VoterCount: 3}).Merge(
		&Node{ID: 1, Version: 2, Region: 1, Zone: "a", Address: "node1:1", State: Draining},
		&Group{ID: 2, Partition: first, Voters: []clusterid.NodeID{1}, ReadReplicas: []clusterid.NodeID{4}, InitialMembers: []uint64{9},
			Standbys: []clusterid.NodeID{4}, Witnesses: []clusterid.NodeID{4, 5}},
		&ExportPolicy{Region: 1, ExportsAll: true, ToleratedLosses: 2, EnforcedLosses: 1},
		&Partition{ID: second, Entries: []DirectoryEntry{{second.RoutingSpan(), 3}}},
		&Partition{ID: first, Entries: []DirectoryEntry{{first.RoutingSpan(), 2}}, Moves: []Move{{5, first.RoutingSpan(), 2, 4}}},
	)
}

func TestMergeKeepsHigherVersion(t *testing.T) {
	original := buildExample()
	if original.Merge(&Node{ID: 1, Version: 1}, &Node{ID: 1, Version: 2}) != original {
		t.Fatal("records that are not newer changed the topology")
	}
	edited := original.Nodes[1].Edit()
	merged := original.Merge(edited)
	if merged.Nodes[1] != edited || original.Nodes[1].Version != 2 {
		t.Fatalf("merged node is %+v and original node is %+v", merged.Nodes[1], original.Nodes[1])
	}
	if entry := merged.FindEntry([]byte{2, 0, 7}); entry == nil || entry.Group != 3 {
		t.Fatalf("FindEntry returned %+v, expected group 3", entry)
	}
}

func FuzzEncodingRoundTrip(f *testing.F) {
	example := buildExample()
	var decoded Topology
	if err := codec.Decode(codec.Append(nil, example), &decoded); err != nil || !reflect.DeepEqual(example, &decoded) {
		f.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, example)
	}
	f.Add(codec.Append(nil, example))
	f.Add([]byte{0, 0, 1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Topology
		if codec.Decode(data, &first) != nil {
			return
		}
		if err := codec.Decode(codec.Append(nil, &first), &second); err != nil || !reflect.DeepEqual(first.Groups, second.Groups) {
			t.Fatalf("decoded %+v with error %v, expected %+v", second, err, first)
		}
	})
}
