package server

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/replication"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// The entries of a data directory.
const (
	lockFile         = "LOCK"
	storeDirectory   = "store"
	logDirectory     = "wal"
	witnessDirectory = "witness"
	// sealingKeysFile is a backup.KeyFile: a sequence of keys of 32 bytes.
	sealingKeysFile = "sealing-keys"
	// quarantineDirectory holds the last store that was found corrupt.
	quarantineDirectory = "store.corrupt"
)

// membershipFiles are two copies of format version (1 byte) | membership | CRC-32 (4).
var membershipFiles = []string{"membership", "membership.copy"}

// The format version is the required cluster version, which a node saves before it opens the store or the log. So it
// covers their contents too. Versions below clusterversion.First are those of earlier releases: 2 added log commands
// and stored descriptors of bulk runs, 3 assignments to the deltas in the log, and 4 timestamp ceilings and regional
// commit records.

// membership is what a node needs to find its cluster before any log is readable.
type membership struct {
	cluster string
	node    clusterid.NodeID
	// isBootstrapPending is set from init until this node has created its part of the global group.
	isBootstrapPending bool
	view               topology.Topology
	// loadedVersion is the format version that loadMembership found.
	loadedVersion byte
}

func (m *membership) Code(c *codec.Codec) {
	codec.String(c, &m.cluster)
	codec.Uint(c, &m.node)
	codec.Bool(c, &m.isBootstrapPending)
	m.view.Code(c)
	if c.Decoding() && !m.isComplete() {
		c.Fail()
	}
}

// isComplete reports whether the view has the node, its region and the global group.
func (m *membership) isComplete() bool {
	node := m.view.Nodes[m.node]
	return node != nil && int(node.Region) <= len(m.view.Regions) && m.view.Groups[clusterid.GlobalGroup] != nil
}

// getTransportCluster returns the name under which nodes connect. Each fence of the global group changes it, which
// separates the nodes that have that fence from all others (S21).
func (m *membership) getTransportCluster() string {
	return fmt.Sprintf("%s/%d", m.cluster, m.view.GetGlobalFence().Time)
}

func (c *Config) lockDataDirectory() (io.Closer, error) {
	if err := createDirectory(c.FS, c.DataDirectory); err != nil {
		return nil, err
	}
	if err := storage.SyncDirectory(c.FS, c.FS.PathDir(c.FS.PathJoin(c.DataDirectory))); err != nil {
		return nil, err
	}
	lock, err := c.FS.Lock(c.getPath(lockFile))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %q, which another node may be using: %w", c.DataDirectory, err)
	}
	return lock, nil
}

// loadMembership returns nil if the node has not joined a cluster.
func (c *Config) loadMembership() (*membership, error) {
	for _, name := range membershipFiles {
		data, err := readFile(c.FS, c.getPath(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if !hasValidChecksum(data) {
			continue
		}
		owner := fmt.Sprintf("the data directory %q", c.DataDirectory)
		if err := c.ClusterVersions.CheckSupport(owner, max(clusterversion.Version(data[0]), clusterversion.First)); err != nil {
			return nil, err
		}
		member := &membership{loadedVersion: data[0]}
		if err := codec.Decode(data[1:len(data)-crc32.Size], member); err != nil {
			return nil, err
		}
		return member, member.view.GetClusterVersion().CheckSupport(owner, c.ClusterVersions)
	}
	for _, name := range []string{storeDirectory, logDirectory} {
		if _, err := c.FS.Stat(c.getPath(name)); err == nil {
			return nil, fmt.Errorf("the data directory %q has data but no intact %q file; "+
				"start with an empty directory to recover from the other nodes", c.DataDirectory, membershipFiles[0])
		}
	}
	return nil, nil
}

// saveMembership leaves the directory as it is if the binary does not support the cluster version of member.
func (c *Config) saveMembership(member *membership) error {
	version := member.view.GetClusterVersion()
	if err := version.CheckSupport("the cluster", c.ClusterVersions); err != nil {
		return refusedError{err}
	}
	data := appendChecksum(codec.Append([]byte{byte(version.Required)}, member))
	for _, name := range membershipFiles {
		if err := replaceFile(c.FS, c.getPath(name), data); err != nil {
			return err
		}
	}
	return storage.SyncDirectory(c.FS, c.DataDirectory)
}

// checkRecoverable returns an error if no other node holds this node's data.
func (c *Config) checkRecoverable() error {
	member, err := c.loadMembership()
	if err != nil {
		return err
	}
	for _, group := range member.view.ListGroups() {
		if len(group.Voters) == 1 && group.Voters[0] == member.node {
			return fmt.Errorf("this node is the only voter of group %d; restore the cluster from a backup, or "+
				"empty the data directory and use regionsql region recover", group.ID)
		}
	}
	return nil
}

// verifyOnlyCopy checks the store and the log of a group's only voter, before opening them can change them.
func (c *Config) verifyOnlyCopy() error {
	refusal := c.checkRecoverable()
	if refusal == nil {
		return nil
	}
	storedIndexes, err := storage.ReadCheckpointIndexes(c.FS, c.getPath(storeDirectory))
	if err != nil {
		return err // Server.supervise adds the refusal to a corruption.
	}
	if err := replication.VerifyOnlyCopy(c.FS, c.getPath(logDirectory), c.LogMarker, storedIndexes); err != nil {
		return errors.Join(err, refusal)
	}
	return nil
}

// verifySingleNodeHasLog refuses a node that would wait forever for other nodes to refill it.
func (c *Config) verifySingleNodeHasLog(self *identity) error {
	if self.isBootstrapPending || len(self.registry.Get().ListNodes()) > 1 {
		return nil
	}
	if _, err := c.FS.Stat(c.getPath(logDirectory)); err != nil {
		return errors.Join(fmt.Errorf("find the write-ahead log: %w", err), c.checkRecoverable())
	}
	return nil
}

// quarantineStore moves a corrupt store aside, so that replication refills an empty one.
func (c *Config) quarantineStore() error {
	if err := c.checkRecoverable(); err != nil {
		return err
	}
	if err := c.FS.RemoveAll(c.getPath(quarantineDirectory)); err != nil {
		return err
	}
	if err := c.FS.Rename(c.getPath(storeDirectory), c.getPath(quarantineDirectory)); err != nil {
		return err
	}
	return storage.SyncDirectory(c.FS, c.DataDirectory)
}

func appendChecksum(body []byte) []byte {
	return binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

// hasValidChecksum reports whether data is the result of appendChecksum for a body that is not empty.
func hasValidChecksum(data []byte) bool {
	bodyLength := len(data) - crc32.Size
	return bodyLength > 0 && crc32.ChecksumIEEE(data[:bodyLength]) == binary.BigEndian.Uint32(data[bodyLength:])
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func replaceFile(fileSystem vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append([]byte(nil), data...)) // A vfs.File may modify the buffer.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fileSystem.Rename(temporaryPath, path)
}

// createDirectory creates path and its missing parents, and syncs the directory entry of each.
func createDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(fileSystem.PathJoin(path))
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return storage.SyncDirectory(fileSystem, parent)
}
