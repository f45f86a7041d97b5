package localcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestInvalidTopologyFilesAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		`{}`:                      `"regions" is empty`,
		`{"region": ["a"]}`:       "unknown field",
		`{"regions": ["a", "a"]}`: "repeated",
		`{"regions": ["a", "b"]}`: "no round trip",
		`{"regions": ["a"], "primary_region": "b"}`:                         `unknown region "b"`,
		`{"regions": ["a"], "rtt_ms": {"a": {"c": 1}}}`:                     `unknown region "c"`,
		`{"regions": ["a"], "rtt_ms": {"a": {"a": -1}}}`:                    "must be from 0",
		`{"regions": ["a", "b"], "rtt_ms": {"a": {"b": 1}, "b": {"a": 2}}}`: "different values",
	} {
		path := filepath.Join(t.TempDir(), "topology.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadTopology(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected one that mentions %s", content, err, expected)
		}
	}
}

func TestRoutesAndSkewsFollowTheOptions(t *testing.T) {
	options := NewDefaultOptions("unused")
	options.Topology.PrimaryRegion = "sa-east"
	s := newState(&options)
	conditions := s.buildRoutes(s.Nodes[14]).Conditions
	if far, near := conditions[1], conditions[14]; far.Delay != 120*time.Millisecond || far.Loss != 0.001 || near.Delay != 0 || near.Loss != 0 {
		t.Errorf("conditions from ap-northeast: %+v to sa-east, %+v inside the region", far, near)
	}
	for i, node := range newState(&options).Nodes {
		if node.Skew != s.Nodes[i].Skew || node.Skew == 0 || node.Skew.Abs() > options.ClockSkew {
			t.Errorf("node %d has skews %v and %v from one seed", node.ID, node.Skew, s.Nodes[i].Skew)
		}
	}
}

func TestStartDoesNotAdoptForeignData(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "node2"), 0o700); err != nil {
		t.Fatal(err)
	}
	options := NewDefaultOptions(directory)
	options.Binary = "false"
	if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "not created by the simulator") {
		t.Errorf("Start = %v, expected a refusal", err)
	}
}

func TestPortsAvoidTheEphemeralRange(t *testing.T) {
	for _, ephemeral := range [][2]int{{32768, 60999}, {16000, 65535}, {1024, 60999}, {10000, 65535}} {
		minPort, maxPort := choosePortRange(ephemeral[0], ephemeral[1])
		if maxPort-minPort < minPortCount || maxPort > ephemeral[0] && minPort <= ephemeral[1] {
			t.Errorf("ports [%d, %d) are too few or overlap the ephemeral range %v", minPort, maxPort, ephemeral)
		}
	}
}
