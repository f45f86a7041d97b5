package servertest

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication"
	"regionsql/internal/server"
	"regionsql/internal/testutil"
)

const pollInterval = 100 * time.Millisecond

// Kill stops nodes as a power loss does: their unsynced writes are lost. It fails the test if a
// node had stopped by itself, unless it was decommissioned.
func (c *Cluster) Kill(ids ...clusterid.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		if err := c.KillAndGetError(id); err != nil && !errors.Is(err, server.ErrDecommissioned) {
			c.t.Errorf("node %d had stopped: %v", id, err)
		}
	}
}

// KillAndGetError is Kill for a node that is expected to have stopped. It returns the reason.
func (c *Cluster) KillAndGetError(id clusterid.NodeID) error {
	running := c.GetServer(id)
	if running == nil {
		return nil
	}
	c.servers.Delete(id)
	err := running.Close()
	c.nodes[id-1].disk = c.CopyDisk(id)
	return err
}

// CopyDisk returns a copy of what a node has synced.
func (c *Cluster) CopyDisk(id clusterid.NodeID) *vfs.MemFS {
	return c.nodes[id-1].disk.CrashClone(vfs.CrashCloneCfg{})
}

// GetDisk returns the disk that a node uses.
func (c *Cluster) GetDisk(id clusterid.NodeID) *vfs.MemFS { return c.nodes[id-1].disk }

// ReplaceDisk kills a node and sets the disk of its next start.
func (c *Cluster) ReplaceDisk(id clusterid.NodeID, disk *vfs.MemFS) {
	c.t.Helper()
	c.Kill(id)
	c.nodes[id-1].disk = disk
}

// Reboot is Restart with the loss of the markers in shared memory.
func (c *Cluster) Reboot(ids ...clusterid.NodeID) {
	c.t.Helper()
	c.Kill(ids...)
	for _, id := range ids {
		n := c.nodes[id-1]
		n.marker, n.witnessMarker, n.clockMarker = replication.LogMarker{}, replication.WitnessMarker{}, hlc.ClockMarker{}
	}
	c.Restart(ids...)
}

// SnapshotMachine returns a function that kills a node, and restores its disk and its log marker.
func (c *Cluster) SnapshotMachine(id clusterid.NodeID) (restoreMachine func()) {
	var marker replication.LogMarker
	marker.CopyFrom(&c.nodes[id-1].marker)
	disk := c.CopyDisk(id)
	return func() {
		c.ReplaceDisk(id, disk)
		c.nodes[id-1].marker.CopyFrom(&marker)
	}
}

// WriteFile creates the file name, and its directories, on a disk for ReplaceDisk.
func WriteFile(t testing.TB, disk *vfs.MemFS, name string, data []byte) {
	t.Helper()
	directoryErr := disk.MkdirAll(disk.PathDir(name), 0o700)
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		defer file.Close()
		_, err = file.Write(data)
	}
	if err := errors.Join(directoryErr, err); err != nil {
		t.Fatal(err)
	}
}

// Wipe kills a node and empties its disk.
func (c *Cluster) Wipe(id clusterid.NodeID) { c.ReplaceDisk(id, vfs.NewCrashableMem()) }

// Isolate cuts nodes off from all other nodes, but not from clients, until Network.Heal.
func (c *Cluster) Isolate(ids ...clusterid.NodeID) {
	for _, inside := range ids {
		for _, outside := range c.ListNodes() {
			if !slices.Contains(ids, outside) {
				c.Network.SetBlocked(GetHost(inside), GetHost(outside), true)
				c.Network.SetBlocked(GetHost(outside), GetHost(inside), true)
			}
		}
	}
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", timeout, err)
		}
	}
}

// ReadFiles returns what a node has synced, by path.
func (c *Cluster) ReadFiles(t testing.TB, id clusterid.NodeID) map[string][]byte {
	disk, files := c.CopyDisk(id), map[string][]byte{}
	for paths := []string{"/"}; len(paths) > 0; paths = paths[1:] {
		information, err := disk.Stat(paths[0])
		testutil.RequireNoError(t, err)
		if information.IsDir() {
			names, err := disk.List(paths[0])
			testutil.RequireNoError(t, err)
			for _, name := range names {
				paths = append(paths, disk.PathJoin(paths[0], name))
			}
			continue
		}
		file, err := disk.Open(paths[0])
		testutil.RequireNoError(t, err)
		files[paths[0]], err = io.ReadAll(file)
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
	}
	return files
}

// FindOnDisk returns the path of a file of a node that contains data, or "".
func (c *Cluster) FindOnDisk(t testing.TB, id clusterid.NodeID, data []byte) string {
	for path, content := range c.ReadFiles(t, id) {
		if bytes.Contains(content, data) {
			return path
		}
	}
	return ""
}
