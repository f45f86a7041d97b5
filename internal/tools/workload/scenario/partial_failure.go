package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	maxRecoveryTime = 3 * time.Second
	maxHandoverTime = 5 * time.Second
)

var errTooFewRegions = errors.New("the scenario needs at least 3 regions")

func cutLink(isOneWay bool) func(*run, context.Context) (string, error) {
	return func(r *run, _ context.Context) (string, error) {
		if len(r.target.Regions) < 3 {
			return "", errTooFewRegions
		}
		r.undoFault = r.cluster.Heal
		description := fmt.Sprintf("the link from %s to %s fails", r.target.PrimaryRegion, r.region)
		return description, r.cluster.Partition(r.target.PrimaryRegion, r.region, isOneWay)
	}
}

func (r *run) selectThreeVoters(ctx context.Context) error {
	if len(r.target.Regions) < 3 {
		return errTooFewRegions
	}
	if err := r.selectGlobalLeader(ctx); err != nil {
		return err
	}
	ids, candidates := []int{r.node.ID}, slices.Clone(r.target.Nodes)
	for len(ids) < 3 {
		candidates = slices.DeleteFunc(candidates, func(node client.Node) bool { return node.Region == r.region })
		err := r.selectNode(ctx, candidates,
			`SELECT unnest(voters) FROM regionsql.ranges WHERE table_name = 'products'`)
		if err != nil {
			return err
		}
		ids = append(ids, r.node.ID)
	}
	r.voterIDs = ids
	return nil
}

func (r *run) killVoters(ctx context.Context) (string, error) {
	ids := r.voterIDs
	r.undoFault = func() (err error) {
		for _, id := range ids {
			err = errors.Join(err, r.cluster.Restart(id), r.cluster.WaitForSQL(ctx, id))
		}
		return err
	}
	return fmt.Sprintf("nodes %v are killed", ids), r.cluster.KillNodes(ids)
}

// selectSlowLeader leaves the leader without clients: the objective is for those of the region's other nodes.
func (r *run) selectSlowLeader(ctx context.Context) error {
	if len(r.target.ListNodes(r.region)) < 3 {
		return errors.New("the scenario needs at least 3 nodes in each region")
	}
	err := r.selectRegionalLeader(ctx)
	r.target.Nodes = slices.DeleteFunc(r.target.Nodes, func(node client.Node) bool { return node.ID == r.node.ID })
	return err
}

func degradeNode(effect string, degradation localcluster.Degradation) func(*run, context.Context) (string, error) {
	return func(r *run, _ context.Context) (string, error) {
		setDegradation := func(value localcluster.Degradation) error {
			return r.cluster.UpdateDegradation(r.node.ID, func(current *localcluster.Degradation) { *current = value })
		}
		r.undoFault = func() error { return setDegradation(localcluster.Degradation{}) }
		return fmt.Sprintf("node %d in %s %s", r.node.ID, r.region, effect), setDegradation(degradation)
	}
}

func (r *run) blackholeConnection(context.Context) (string, error) {
	description := fmt.Sprintf("a connection of node %d in %s drops its packets", r.node.ID, r.region)
	return description, r.cluster.BlackholeConnection(r.node.ID)
}

// evaluateRecovery counts retries, so an operation that the fault interrupted must commit within the limit too.
func (r *run) evaluateRecovery() []report.Criterion {
	return []report.Criterion{report.RequireMaxLatency("all operations", r.result.Rows, maxRecoveryTime), r.requireLoadAfterFault()}
}

// requireLoadAfterFault is missed if the mix ended too soon after the fault to show its effect.
func (r *run) requireLoadAfterFault() report.Criterion {
	seconds := r.config.Duration.Seconds() - r.result.Events[0].OffsetSeconds
	return report.Criterion{
		Description: fmt.Sprintf("the mix continues for %v after the fault", maxRecoveryTime),
		IsMet:       seconds >= maxRecoveryTime.Seconds(),
		Measured:    fmt.Sprintf("%.1f s", seconds),
	}
}

// evaluateSlowLeader applies the p99 objective to the operations from maxHandoverTime after the fault.
func (r *run) evaluateSlowLeader() (criteria []report.Criterion) {
	firstInterval := r.getFaultInterval() + int(maxHandoverTime/report.TimelineInterval)
	for _, row := range r.selectRows(true, localOperations...) {
		var count, missCount int
		for _, interval := range row.Timeline[min(len(row.Timeline), firstInterval):] {
			count += interval.Count
			missCount += interval.SlowCount + interval.FailureCount
		}
		criteria = append(criteria, report.Criterion{
			Description: fmt.Sprintf("%s in %s is within the objective after %v",
				row.Operation, r.region, maxHandoverTime),
			IsMet:    count > 0 && 100*missCount <= count,
			Measured: fmt.Sprintf("%d of %d took over %v ms", missCount, count, row.P99Objective),
		})
	}
	return criteria
}
