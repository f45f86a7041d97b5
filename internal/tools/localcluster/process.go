package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	pollInterval    = 5 * time.Millisecond
	shutdownTimeout = 3 * time.Second
	// upgradeStopTimeout exceeds the time within which a node stops by itself after SIGTERM.
	upgradeStopTimeout = time.Minute
	killTimeout        = 30 * time.Second
	logTailBytes       = 2000
)

// isRunning reports whether the process of node exists. The process inherits a locked file, so the
// answer holds even if its pid has been reused.
func (c *Cluster) isRunning(node *nodeState) bool {
	file, err := os.Open(c.getRunPath(node.ID, "lock"))
	if err != nil {
		return false
	}
	defer file.Close()
	defer syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // A concurrent fork may hold the descriptor.
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == syscall.EWOULDBLOCK
}

func (c *Cluster) signalNode(node *nodeState, signal syscall.Signal) error {
	if node.PID <= 0 || !c.isRunning(node) {
		return nil
	}
	if err := syscall.Kill(node.PID, signal); err != nil && err != syscall.ESRCH {
		return fmt.Errorf("signal node %d (pid %d): %w", node.ID, node.PID, err)
	}
	return nil
}

func (c *Cluster) buildNodeCommand(s *state, node *nodeState) *exec.Cmd {
	command := exec.Command(cmp.Or(node.Binary, c.binary), slices.Concat([]string{"start", s.getSecurityFlag(),
		"--data-dir", c.GetDataDirectory(node.ID), "--region", node.Region, "--zone", node.Zone,
		"--listen", node.Address, "--sql-listen", node.SQLAddress, "--http-listen", node.HTTPAddress,
		"--join", strings.Join(s.listAddresses(), ","), "--max-clock-offset", s.MaxClockOffset.String(),
		"--cache-size", strconv.FormatInt(s.CacheBytesPerNode, 10),
		"--" + DirectoryFlag, c.directory, "--" + NodeFlag, strconv.Itoa(node.ID),
	}, s.NodeArguments)...)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(s.ProcessorsPerNode))
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.tiedToParent {
		tieToParent(command.SysProcAttr)
	}
	return command
}

func (s *state) listAddresses() []string {
	var addresses []string
	for _, node := range s.Nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// startProcess starts a node that is not running, and saves its pid.
func (c *Cluster) startProcess(s *state, node *nodeState) error {
	lock, err := os.OpenFile(c.getRunPath(node.ID, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := os.OpenFile(c.GetLogPath(node.ID), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX), os.RemoveAll(c.getRunPath(node.ID, "ack"))); err != nil {
		return err
	}
	command := c.buildNodeCommand(s, node)
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{lock}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The parent-death signal fires when the starting thread ends.
		started <- command.Start()
		_ = command.Wait() // isRunning reports the exit, and the log its reason.
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start node %d: %w", node.ID, err)
	}
	node.PID, node.Paused = command.Process.Pid, false
	return c.saveState(s)
}

// killProcesses kills nodes and waits until they are gone.
func (c *Cluster) killProcesses(nodes ...*nodeState) error {
	if exited, err := c.signalAndWait(nodes, killTimeout, syscall.SIGKILL); !exited {
		return errors.Join(err, errors.New("a node is still running after SIGKILL"))
	}
	for _, node := range nodes {
		node.PID, node.Paused = 0, false
	}
	return nil
}

// stopProcesses lets nodes shut down, and kills those that take longer than shutdownTimeout.
func (c *Cluster) stopProcesses(nodes []*nodeState) error {
	_, err := c.signalAndWait(nodes, shutdownTimeout, syscall.SIGTERM, syscall.SIGCONT)
	return errors.Join(err, c.killProcesses(nodes...))
}

func (c *Cluster) signalAndWait(nodes []*nodeState, timeout time.Duration, signals ...syscall.Signal) (exited bool, err error) {
	for _, signal := range signals {
		for _, node := range nodes {
			err = errors.Join(err, c.signalNode(node, signal))
		}
	}
	return err == nil && waitUntil(timeout, func() bool { return !slices.ContainsFunc(nodes, c.isRunning) }), err
}

// waitUntil reports whether condition became true within timeout.
func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// describeExit returns an error that quotes the end of the log of a node that has exited.
func (c *Cluster) describeExit(node *nodeState) error {
	path := c.GetLogPath(node.ID)
	log, err := os.ReadFile(path)
	tail := strings.TrimSpace(string(log[max(0, len(log)-logTailBytes):]))
	return errors.Join(fmt.Errorf("node %d exited; %s ends with:\n%s", node.ID, path, tail), err)
}
