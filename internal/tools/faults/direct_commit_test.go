package faults

import "testing"

// The sessions of two nodes in three commit directly, and contend with those that use the global log.
// Every check applies: the availability probes use rows that no other region writes.
func TestDirectCommitUnderFaults(t *testing.T) {
	runSeeds(t, func(config *Config) {
		for i := range config.Target.Nodes {
			if i%3 != 0 {
				config.Target.Nodes[i].SQLURL += "&direct_commit=on"
			}
		}
	})
}
