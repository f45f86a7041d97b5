package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/tools/workload/client"
)

const (
	pollInterval = 250 * time.Millisecond
	queryTimeout = 5 * time.Second
	// minVoterCount is what a group needs to survive the loss of a disk.
	minVoterCount = 3

	roleLeader, roleFollower, roleLearner = "leader", "follower", "learner"
)

// replica is a row of regionsql.replicas.
type replica struct {
	group, node                         int
	role                                string
	voterCount, pendingCount, lockCount int
}

func (r replica) isGlobal() bool { return r.group == int(clusterid.GlobalGroup) }
func (r replica) isBusy() bool   { return r.pendingCount > 0 || r.lockCount > 0 }

// waitForRecovery waits until every node serves SQL and every group has all its voters.
func (r *runner) waitForRecovery() {
	start := time.Now()
	r.waitUntil("the cluster did not recover", func() error {
		for _, node := range r.Target.Nodes {
			if err := r.query(node, "SELECT 1", func(*client.Result) {}); err != nil {
				return fmt.Errorf("node %d: %w", node.ID, err)
			}
		}
		return r.checkGroups()
	})
	if r.err == nil {
		r.record(nil, "healthy after %.1fs", time.Since(start).Seconds())
	}
}

// waitUntil polls check. It fails the run with description after recoveryTimeout.
func (r *runner) waitUntil(description string, check func() error) {
	for deadline := time.Now().Add(recoveryTimeout); r.err == nil; r.err = ctxtime.Sleep(r.ctx, pollInterval) {
		if r.err = r.checkNodesRunning(); r.err != nil {
			return
		}
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			r.record(err, "%s after %v", description, recoveryTimeout)
			return
		}
	}
}

func (r *runner) checkNodesRunning() (err error) {
	for _, node := range r.Target.Nodes {
		err = errors.Join(err, r.Cluster.CheckRunning(node.ID), r.Cluster.CheckNoPanic(node.ID))
	}
	return err
}

func (r *runner) query(node client.Node, sql string, consume func(*client.Result)) error {
	conn, err := r.Target.Connect(r.ctx, node)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(queryTimeout))
	result, err := conn.QueryText(sql)
	if err == nil {
		consume(result)
	}
	return err
}

func (r *runner) loadReplicas() error {
	r.replicas = nil
	err := r.query(r.Target.Nodes[0], `SELECT group_id, node_id, role, coalesce(cardinality(voters), 0), pending_count, lock_count
		FROM regionsql.replicas ORDER BY 1, 2`, func(result *client.Result) {
		for i := range result.RowCount {
			r.replicas = append(r.replicas, replica{result.Int(i, 0), result.Int(i, 1), string(result.Bytes(i, 2)),
				result.Int(i, 3), result.Int(i, 4), result.Int(i, 5)})
		}
	})
	for _, node := range r.Target.Nodes {
		if err == nil && !slices.ContainsFunc(r.replicas, func(replica replica) bool { return replica.node == node.ID }) {
			err = fmt.Errorf("node %d reports no replica", node.ID)
		}
	}
	return err
}

func (r *runner) checkGroups() error {
	if err := r.loadReplicas(); err != nil {
		return err
	}
	groups := make(map[int][]replica)
	for _, replica := range r.replicas {
		groups[replica.group] = append(groups[replica.group], replica)
	}
	for group, replicas := range groups {
		roleCounts := make(map[string]int)
		for _, replica := range replicas {
			roleCounts[replica.role]++
		}
		voterCount := roleCounts[roleLeader] + roleCounts[roleFollower]
		disagrees := func(replica replica) bool { return replica.voterCount != 0 && replica.voterCount != voterCount }
		if roleCounts[roleLeader] != 1 || roleCounts[roleLearner] > 0 || voterCount < minVoterCount || slices.ContainsFunc(replicas, disagrees) {
			return fmt.Errorf("group %d lacks a leader or a voter: %+v", group, replicas)
		}
	}
	return nil
}

// checkQuiescent checks that no lock or pending write has outlived the clients.
func (r *runner) checkQuiescent() error {
	if err := r.loadReplicas(); err != nil {
		return err
	}
	if index := slices.IndexFunc(r.replicas, replica.isBusy); index >= 0 {
		return fmt.Errorf("replica %+v", r.replicas[index])
	}
	return nil
}
