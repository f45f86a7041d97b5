package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/invariant"
)

// recoveryTimeout bounds the time that a cluster without faults may take to answer.
const recoveryTimeout = time.Minute

// cluster controls a simulated cluster through the command line. Its exported fields come from cluster.json.
type cluster struct {
	binary, directory string

	Regions              []string
	Nodes                []node
	MaxClockOffsetMillis float64 `json:"max_clock_offset_ms"`
}

type node struct {
	ID     int
	Region string
	PID    int
	URL    string `json:"sql_url"`
}

// runSimulator runs `regionsql sim` with arguments.
func (c *cluster) runSimulator(subcommand string, arguments ...string) error {
	command := exec.Command(c.binary, append([]string{"sim", subcommand, "--dir", c.directory}, arguments...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return nil
}

// readManifest returns a copy of c with the current contents of cluster.json.
func (c *cluster) readManifest() (*cluster, error) {
	data, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	if err != nil {
		return nil, err
	}
	current := &cluster{binary: c.binary, directory: c.directory}
	return current, json.Unmarshal(data, current)
}

func (c *cluster) signalNodes(signal syscall.Signal, nodeIDs ...int) error {
	current, err := c.readManifest()
	if err != nil {
		return err
	}
	for _, id := range nodeIDs {
		pid := current.Nodes[id-1].PID
		if pid <= 0 {
			return fmt.Errorf("node %d has pid %d, expected a running process", id, pid)
		}
		if err := syscall.Kill(pid, signal); err != nil {
			return fmt.Errorf("signal node %d: %w", id, err)
		}
	}
	return nil
}

// queryNode runs query on a new connection, and returns its only value.
func queryNode[T any](ctx context.Context, n node, query string, arguments ...any) (result T, err error) {
	connection, err := pgx.Connect(ctx, n.URL)
	if err != nil {
		return result, err
	}
	defer connection.Close(ctx)
	err = connection.QueryRow(ctx, query, arguments...).Scan(&result)
	return result, err
}

// findLeader returns the node that leads the busiest group of home.
func (c *cluster) findLeader(ctx context.Context, home string) (nodeID int, err error) {
	err = retryUntilRecovered(ctx, func(ctx context.Context) (err error) {
		nodeID, err = queryNode[int](ctx, c.Nodes[0], `SELECT node_id FROM regionsql.replicas
			WHERE role = 'leader' AND home_region = $1 ORDER BY request_count DESC LIMIT 1`, home)
		return err
	})
	return nodeID, err
}

// waitUntilHealthy returns once no node reports a problem.
func (c *cluster) waitUntilHealthy(ctx context.Context) error {
	return retryUntilRecovered(ctx, func(ctx context.Context) error {
		problems, err := queryNode[[]string](ctx, c.Nodes[0], "SELECT array_agg(message) FROM regionsql.problems")
		if len(problems) > 0 {
			return fmt.Errorf("regionsql.problems has %q", problems)
		}
		return err
	})
}

func retryUntilRecovered(ctx context.Context, attempt func(context.Context) error) error {
	deadline := time.Now().Add(recoveryTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(hangTimeout))
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no recovery within %v: %w", recoveryTimeout, err)
		}
		time.Sleep(500 * time.Millisecond)
	}
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*` + invariant.LogSuffix + `").*`)

// checkLogs returns an error for each node that has logged a crash or a data race.
func (c *cluster) checkLogs() error {
	var errs []error
	for _, n := range c.Nodes {
		path := filepath.Join(c.directory, "logs", fmt.Sprintf("node%d.log", n.ID))
		data, err := os.ReadFile(path)
		errs = append(errs, err)
		if line := crashPattern.Find(data); line != nil {
			errs = append(errs, fmt.Errorf("%s: %s", path, line))
		}
	}
	return errors.Join(errs...)
}
