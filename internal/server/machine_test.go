package server

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

func TestNodesWithOneHostShareAMachine(t *testing.T) {
	for addresses, expected := range map[string]bool{
		"127.0.0.1:1 127.0.0.2:1 [::1]:1 localhost:2": false,
		"db:1 db:2":             false,
		"10.0.0.1:1 10.0.0.2:1": true,
	} {
		view := &topology.Topology{Nodes: map[clusterid.NodeID]*topology.Node{}}
		for index, address := range strings.Fields(addresses) {
			view.Nodes[clusterid.NodeID(index+1)] = &topology.Node{ID: clusterid.NodeID(index + 1), Address: address}
		}
		if actual := spansSeveralMachines(view); actual != expected {
			t.Errorf("spansSeveralMachines(%s) = %t, expected %t", addresses, actual, expected)
		}
	}
}

func TestNewParentsOfTheDataDirectorySurviveAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	config := Config{FS: disk, DataDirectory: "/srv/regionsql/data"}
	lock, err := config.lockDataDirectory()
	testutil.RequireNoError(t, err)
	defer lock.Close()
	_, err = disk.CrashClone(vfs.CrashCloneCfg{}).Stat(config.DataDirectory)
	testutil.RequireNoError(t, err)
}
