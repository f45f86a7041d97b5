package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
)

// The faults in this file leave a global quorum, so every region that keeps its majority must go on committing.

const (
	// maxProgressGap, plus progressGapOffsetCount times the clock bound, is how long a client may go without
	// a commit: the 3 s of a recovery, and the two cross-region transactions around it.
	maxProgressGap         = 4500 * time.Millisecond
	progressGapOffsetCount = 4
	progressInterval       = 150 * time.Millisecond
	// maxRecoveryGap replaces that bound for local increments after a failed link or three dead machines.
	maxRecoveryGap = 3 * time.Second
)

// createProgressTable creates one row in each region, for which all progress clients contend.
func createProgressTable(ctx context.Context, target *client.Target) error {
	return target.ExecuteAll(ctx,
		`CREATE TABLE IF NOT EXISTS progress (region text PRIMARY KEY, total bigint NOT NULL DEFAULT 0)
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`,
		fmt.Sprintf("INSERT INTO progress VALUES ('%s') ON CONFLICT DO NOTHING",
			strings.Join(target.Regions, "'), ('")))
}

// listProgressTransactions returns what the clients of region repeat: a local increment, one that also
// increments the row of partner, and an exclusive update, which waits for the holds of both.
func listProgressTransactions(region, partner string) []string {
	const increment = "UPDATE progress SET total = total + 1 WHERE region = '%s';"
	return []string{
		fmt.Sprintf(increment, region),
		fmt.Sprintf("BEGIN;"+increment+increment+"COMMIT", region, partner),
		fmt.Sprintf("UPDATE progress SET total = total / 2 WHERE region = '%s'", region),
	}
}

// checkProgress runs clients during a fault, and fails the run if one goes too long without a commit. It
// has none on faultyNodes, or in a region with several of those.
func (r *runner) checkProgress(faultyNodes ...int) {
	r.checkProgressWithLocalGap(r.getMaxProgressGap(), faultyNodes...)
}

func (r *runner) getMaxProgressGap() time.Duration {
	return maxProgressGap + progressGapOffsetCount*r.Target.MaxClockOffset()
}

// checkProgressWithLocalGap is checkProgress with maxLocalGap as the bound of the local increments.
func (r *runner) checkProgressWithLocalGap(maxLocalGap time.Duration, faultyNodes ...int) {
	var gateways []client.Node
	for _, index := range r.random.Perm(len(r.Target.Regions)) {
		nodes, choice := r.Target.ListNodes(r.Target.Regions[index]), r.random.Int()
		healthy := slices.DeleteFunc(slices.Clone(nodes), func(node client.Node) bool {
			return slices.Contains(faultyNodes, node.ID)
		})
		if len(healthy) >= len(nodes)-1 {
			gateways = append(gateways, healthy[choice%len(healthy)])
		}
	}
	var clients errgroup.Group
	for i, gateway := range gateways {
		for index, transaction := range listProgressTransactions(gateway.Region, gateways[(i+1)%len(gateways)].Region) {
			maxGap := r.getMaxProgressGap()
			if index == 0 {
				maxGap = maxLocalGap
			}
			clients.Go(func() error { return r.repeatTransaction(gateway, transaction, maxGap) })
		}
	}
	r.record(clients.Wait(), "check the progress of %d regions", len(gateways))
}

// repeatTransaction returns an error if maxGap passes without a commit. It ends with the first commit after
// getMaxProgressGap.
func (r *runner) repeatTransaction(gateway client.Node, transaction string, maxGap time.Duration) error {
	target := *r.Target
	target.Nodes = []client.Node{gateway}
	session := target.NewSession(gateway.Region, 0)
	defer session.Close()
	start := time.Now()
	for committedAt := start; committedAt.Sub(start) < r.getMaxProgressGap(); {
		err := session.Attempt(r.ctx, maxGap-time.Since(committedAt), func(conn *client.Conn) error {
			_, err := conn.QueryText(transaction)
			return err
		})
		if err == nil {
			committedAt = time.Now()
		} else if time.Since(committedAt)+progressInterval >= maxGap {
			return fmt.Errorf("node %d did not commit %q for %v: %w", gateway.ID, transaction, maxGap, err)
		}
		if err := ctxtime.Sleep(r.ctx, progressInterval); err != nil {
			return err
		}
	}
	return nil
}

// cutLink separates two regions, which both still reach the others.
func (r *runner) cutLink() {
	regions := r.Target.Regions
	if len(regions) < 3 {
		r.isolateRegion()
		return
	}
	first := r.pickRegion()
	second := regions[(slices.Index(regions, first)+1+r.random.IntN(len(regions)-1))%len(regions)]
	defer r.partition(r.listNodes(first), r.listNodes(second))()
	r.checkProgressWithLocalGap(maxRecoveryGap)
}

func (r *runner) killThreeNodes() {
	ids := slices.Compact(slices.Sorted(slices.Values([]int{r.pickNode(), r.pickNode(), r.pickNode()})))
	if len(r.Target.Regions) < 3 {
		ids = ids[:1] // The global group may have too few voters for more.
	}
	defer r.killNodes(ids...)()
	r.checkProgressWithLocalGap(maxRecoveryGap, ids...)
}

func (r *runner) blackholeConnection() {
	id := r.pickNode()
	r.record(r.Cluster.BlackholeConnection(id), "blackhole a connection of %d", id)
	r.checkProgress()
}

func withProgressCheck(inject func(r *runner, id int) (undo func())) func(*runner) {
	return func(r *runner) {
		id := r.pickNode()
		defer inject(r, id)()
		r.checkProgress(id)
	}
}

func degradeNode(degradation localcluster.Degradation) func(*runner) {
	return withProgressCheck(func(r *runner, id int) (undo func()) {
		r.setDegradation(id, degradation)
		return func() { r.setDegradation(id, localcluster.Degradation{}) }
	})
}

func (r *runner) setDegradation(id int, degradation localcluster.Degradation) {
	err := r.Cluster.UpdateDegradation(id, func(current *localcluster.Degradation) { *current = degradation })
	r.record(err, "set the degradation of %d to %+v", id, degradation)
}
