// Package localcluster runs a multi-region cluster on one machine, one process per node, and injects faults.
//
// There is no supervisor process. The cluster is its directory: commands change the state file
// there and signal the nodes, whose Agent applies the delays, partitions and clock skew.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

const (
	startTimeout       = 3 * time.Minute
	probeTimeout       = 10 * time.Second
	probeRetryInterval = 100 * time.Millisecond
)

// Cluster is a handle on the simulated cluster in a directory. It is safe for concurrent use, also
// with other processes.
type Cluster struct {
	directory    string
	binary       string
	tiedToParent bool
}

func newCluster(options *Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	c := &Cluster{directory: directory, binary: options.Binary, tiedToParent: options.TieToParent}
	if err == nil && c.binary == "" {
		c.binary, err = os.Executable()
	}
	return c, err
}

// Open returns the existing cluster in directory, running or not.
func Open(directory string) (*Cluster, error) {
	c, err := newCluster(&Options{Directory: directory})
	if err == nil {
		_, err = c.loadState()
	}
	return c, err
}

// Start creates a cluster, or restarts the stopped nodes of an existing one and ends its pauses,
// partitions and full disks. It returns once SQL works on every node. If it fails, or ctx ends
// first, it kills the nodes that it started.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	c, err := newCluster(&options)
	if err != nil {
		return nil, err
	}
	if err := c.createIfAbsent(&options); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = c.updateState(func(s *state) error {
		if err := errors.Join(c.discardIfUninitialized(s), c.clearFaults(s)); err != nil {
			return err
		}
		stopped := slices.DeleteFunc(slices.Clone(s.Nodes), c.isRunning)
		if err := c.startNodes(ctx, s, stopped, &options); err != nil {
			return errors.Join(err, c.killProcesses(stopped...))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Stop ends the processes of the cluster and keeps its data.
func (c *Cluster) Stop() error {
	return c.updateState(func(s *state) error { return c.stopProcesses(s.Nodes) })
}

func (c *Cluster) createIfAbsent(options *Options) error {
	for _, name := range []string{runDirectoryName, logDirectoryName} {
		if err := os.MkdirAll(filepath.Join(c.directory, name), 0o700); err != nil {
			return err
		}
	}
	lock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := c.loadState(); !errors.Is(err, errNoCluster) {
		return err
	}
	s := newState(options)
	for _, node := range s.Nodes {
		// The simulator deletes data directories on request, so it never adopts one.
		if _, err := os.Lstat(c.GetDataDirectory(node.ID)); err == nil {
			return fmt.Errorf("%s exists but was not created by the simulator", c.GetDataDirectory(node.ID))
		}
	}
	if options.UsesTLS {
		s.CertificatesDirectory, err = c.createCertificates()
		if err != nil {
			return err
		}
	}
	return writeJSON(filepath.Join(c.directory, stateFileName), s)
}

// discardIfUninitialized removes what an interrupted first start left, because init cannot resume.
// No client has been able to connect: cluster.json is written only after init.
func (c *Cluster) discardIfUninitialized(s *state) error {
	if s.Initialized {
		return nil
	}
	err := c.killProcesses(s.Nodes...)
	for _, node := range s.Nodes {
		err = errors.Join(err, os.RemoveAll(c.GetDataDirectory(node.ID)))
	}
	return err
}

// clearFaults also waits for the exit of any node that was just killed, since that cannot acknowledge.
func (c *Cluster) clearFaults(s *state) error {
	for _, node := range s.Nodes {
		node.Paused, node.DiskFull, node.Degradation = false, false, Degradation{}
		clear(node.Blocked)
		if err := c.signalNode(node, syscall.SIGCONT); err != nil {
			return err
		}
	}
	return c.publishFaults(s)
}

func (c *Cluster) startNodes(ctx context.Context, s *state, stopped []*nodeState, options *Options) error {
	options.report("Starting %d nodes in %d regions", len(stopped), len(s.Topology.Regions))
	s.assignResources(options)
	for _, node := range stopped {
		if err := s.assignPorts(node); err != nil {
			return err
		}
	}
	if err := c.publishFaults(s); err != nil {
		return err
	}
	for _, node := range stopped {
		if err := c.startProcess(s, node); err != nil {
			return err
		}
	}
	options.report("Waiting for SQL in every region")
	group, ctx := errgroup.WithContext(ctx)
	if !s.Initialized {
		group.Go(func() error { return c.initialize(ctx, s) })
	}
	for _, node := range s.Nodes {
		group.Go(func() error { return c.waitForSQL(ctx, s, node) })
	}
	return group.Wait()
}

func (c *Cluster) initialize(ctx context.Context, s *state) error {
	command := exec.CommandContext(ctx, c.binary, "init", s.getSecurityFlag(),
		"--join", strings.Join(s.listAddresses(), ","), "--regions", strings.Join(s.Topology.Regions, ","))
	if export := s.ExportSettings.Export; export != "" {
		command.Args = append(command.Args, "--export", export)
	}
	if lossCount := s.ExportSettings.ToleratedLosses; lossCount != nil {
		command.Args = append(command.Args, "--tolerated-losses", fmt.Sprint(*lossCount))
	}
	command.Env = append(os.Environ(), "REGIONSQL_ROOT_PASSWORD="+s.Password)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("regionsql init: %w: %s", err, output)
	}
	s.Initialized = true
	return nil
}

// WaitForSQL blocks until a node answers a query, exits, or ctx ends.
func (c *Cluster) WaitForSQL(ctx context.Context, id int) error {
	s, err := c.loadState()
	if err != nil {
		return err
	}
	node, err := s.findNode(id)
	if err != nil {
		return err
	}
	return c.waitForSQL(ctx, s, node)
}

func (c *Cluster) waitForSQL(ctx context.Context, s *state, node *nodeState) error {
	var lastErr error
	for ctx.Err() == nil {
		err := probeSQL(ctx, s.getSQLURL(node))
		if err == nil {
			return nil
		}
		if !c.isRunning(node) {
			return c.describeExit(node)
		}
		if ctx.Err() == nil {
			lastErr = err
			time.Sleep(probeRetryInterval)
		}
	}
	return fmt.Errorf("node %d does not serve SQL (see %s): %w", node.ID, c.GetLogPath(node.ID), errors.Join(ctx.Err(), lastErr))
}

func probeSQL(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := pgconn.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return connection.Exec(ctx, "SELECT gateway_region()").Close()
}
