package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"regionsql/internal/placement"
)

const (
	stateFileName       = "simulator.json"
	descriptionFileName = "cluster.json"
	runDirectoryName    = "run"
	logDirectoryName    = "logs"
	stateVersion        = 1
)

// Description is the content of cluster.json.
type Description struct {
	Topology
	MaxClockOffsetMS float64           `json:"max_clock_offset_ms"`
	Nodes            []NodeDescription `json:"nodes"`
}

// NodeDescription tells clients how to reach a node.
type NodeDescription struct {
	ID     int    `json:"id"`
	Region string `json:"region"`
	Zone   string `json:"zone"`
	// PID is 0 while the node is killed or stopped.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	SQLURL        string `json:"sql_url"`
	HTTPURL       string `json:"http_url"`
	// StatusURL is HTTPURL with the credentials that the status page needs.
	StatusURL string `json:"status_url"`
	// Address is where the node listens for other nodes.
	Address string `json:"address"`
}

// state is the content of simulator.json: all that is needed to restart the cluster, and the
// faults in force. Commands change it under a file lock; nodes read it when they are signalled.
type state struct {
	Version int
	// Generation increases with every change of faults. Each node acknowledges it in a file.
	Generation        int
	Topology          Topology
	MaxClockOffset    time.Duration
	PacketLossPercent float64
	Seed              uint64
	Password          string
	Initialized       bool
	ExportSettings    placement.ExportSettings
	ProcessorsPerNode int
	CacheBytesPerNode int64
	NodeArguments     []string
	Nodes             []*nodeState // node n is at index n-1
	// CertificatesDirectory is empty without TLS.
	CertificatesDirectory string

	portOffset int // of the last port tried, from minPort
}

type nodeState struct {
	ID                               int
	Region, Zone                     string
	Address, SQLAddress, HTTPAddress string
	PID                              int
	Skew                             time.Duration
	Paused, DiskFull                 bool
	ResetCount, BlackholeCount       int
	Degradation                      Degradation
	// Binary, unless empty, replaces the executable of the command that starts the node.
	Binary string
	// Blocked holds the nodes that do not receive what this node sends.
	Blocked map[int]bool
}

func (s *state) findNode(id int) (*nodeState, error) {
	if id < 1 || id > len(s.Nodes) {
		return nil, fmt.Errorf("unknown node %d; node ids are 1 to %d", id, len(s.Nodes))
	}
	return s.Nodes[id-1], nil
}

func (s *state) getSQLURL(node *nodeState) string {
	address := url.URL{Scheme: "postgres", User: url.UserPassword("root", s.Password), Host: node.SQLAddress, Path: "defaultdb"}
	if s.CertificatesDirectory != "" {
		authorityPath := filepath.Join(s.CertificatesDirectory, "ca.crt")
		address.RawQuery = url.Values{"sslmode": {"verify-full"}, "sslrootcert": {authorityPath}}.Encode()
	}
	return address.String()
}

func (s *state) getStatusURL(node *nodeState) string {
	address := url.URL{Scheme: s.getHTTPScheme(), User: url.UserPassword("root", s.Password), Host: node.HTTPAddress}
	return address.String()
}

// GetDescriptionPath returns the path of cluster.json.
func (c *Cluster) GetDescriptionPath() string { return filepath.Join(c.directory, descriptionFileName) }

// GetDataDirectory returns the data directory of a node.
func (c *Cluster) GetDataDirectory(id int) string {
	return filepath.Join(c.directory, fmt.Sprintf("node%d", id))
}

// GetLogPath returns the file that receives the output of a node.
func (c *Cluster) GetLogPath(id int) string {
	return filepath.Join(c.directory, logDirectoryName, fmt.Sprintf("node%d.log", id))
}

func (c *Cluster) getRunPath(id int, extension string) string {
	return filepath.Join(c.directory, runDirectoryName, fmt.Sprintf("node%d.%s", id, extension))
}

// Describe returns the present content of cluster.json.
func (c *Cluster) Describe() (Description, error) {
	s, err := c.loadState()
	if err != nil {
		return Description{}, err
	}
	return c.describe(s), nil
}

func (c *Cluster) describe(s *state) Description {
	description := Description{Topology: s.Topology, MaxClockOffsetMS: float64(s.MaxClockOffset) / float64(time.Millisecond)}
	for _, node := range s.Nodes {
		description.Nodes = append(description.Nodes, NodeDescription{
			ID: node.ID, Region: node.Region, Zone: node.Zone, PID: node.PID, DataDirectory: c.GetDataDirectory(node.ID),
			SQLURL: s.getSQLURL(node), HTTPURL: s.getHTTPScheme() + "://" + node.HTTPAddress,
			StatusURL: s.getStatusURL(node), Address: node.Address,
		})
	}
	return description
}

var errNoCluster = errors.New("holds no simulated cluster")

func (c *Cluster) loadState() (*state, error) {
	path := filepath.Join(c.directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", c.directory, errNoCluster)
	} else if err != nil {
		return nil, err
	}
	s := new(state)
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Version != stateVersion {
		return nil, fmt.Errorf("%s has format version %d; this binary supports version %d", path, s.Version, stateVersion)
	}
	return s, nil
}

func (c *Cluster) saveState(s *state) error {
	if err := writeJSON(filepath.Join(c.directory, stateFileName), s); err != nil || !s.Initialized {
		return err
	}
	return writeJSON(c.GetDescriptionPath(), c.describe(s))
}

// lockDirectory excludes other commands until the returned file is closed.
func (c *Cluster) lockDirectory() (*os.File, error) {
	directory, err := os.Open(c.directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// updateState runs update under the lock. It saves the state even if update fails, because
// processes may have been started or ended by then.
func (c *Cluster) updateState(update func(*state) error) error {
	lock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := c.loadState()
	if err != nil {
		return err
	}
	return errors.Join(update(s), c.saveState(s))
}

// updateNode is updateState for one node.
func (c *Cluster) updateNode(id int, update func(*state, *nodeState) error) error {
	return c.updateState(func(s *state) error {
		node, err := s.findNode(id)
		if err != nil {
			return err
		}
		return update(s, node)
	})
}

// writeJSON replaces the file at path atomically. The file is private because it may hold the password.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
