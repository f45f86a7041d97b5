package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

const (
	// recoveryTime lets the commits in doubt resolve while the checker that knows of them still exists.
	recoveryTime = 5 * time.Second

	rangesPerRegion    = 20_000
	splitsPerStatement = 500
)

// run is the state of one call of Scenario.Run.
type run struct {
	cluster     *localcluster.Cluster
	target      *client.Target
	dataset     shop.Dataset
	config      shop.Config
	highestRate float64
	attemptRate float64

	region    string      // where the fault happens
	node      client.Node // what it happens to, in a node's fault
	voterIDs  []int       // the nodes that killVoters kills
	undoFault func() error
	result    *report.Report
	// repricingHalfway is closed by shop.Repricing.OnHalfway.
	repricingHalfway chan struct{}
	// isRegionCutOff is set once region has been isolated.
	isRegionCutOff  atomic.Bool
	batchStatements []batchStatement
	batchCriteria   []report.Criterion
	// mixEnd is set when the fault begins.
	mixEnd time.Time

	mutex   sync.Mutex
	sockets map[string][]net.Conn // by the node's SQL address
}

// Run runs the scenario on a cluster with a loaded shop, ends the fault, and
// checks the stored orders. config.Rate is the cluster's highest rate at the
// latency objective; the scenario derives its own rates from it.
func (s Scenario) Run(ctx context.Context, cluster *localcluster.Cluster, config shop.Config) (*report.Report, error) {
	r, err := newRun(ctx, cluster, config)
	if err != nil {
		return nil, err
	}
	r.attemptRate = cmp.Or(s.AttemptRate, 2*r.highestRate)
	r.config.Rate *= cmp.Or(s.rateFactor, 0.5)
	if s.prepare != nil {
		if err := s.prepare(r, ctx); err != nil {
			return nil, err
		}
	}
	if s.inject != nil {
		r.config.InjectFaults = func(recordEvent func(string)) error {
			r.mixEnd = time.Now().Add(r.config.Duration * 3 / 4)
			description, err := s.inject(r, ctx)
			recordEvent(description)
			return err
		}
		r.config.EndFaults = func() error { return errors.Join(r.undoFault(), ctxtime.Sleep(ctx, recoveryTime)) }
	}
	if r.result, err = shop.Run(ctx, r.target, r.config); err != nil {
		return nil, err
	}
	r.result.Title = "Scenario " + s.Name + ". " + r.result.Title
	if s.evaluate != nil {
		r.result.Criteria = append(r.result.Criteria, s.evaluate(r)...)
	} else if r.config.FlashSale != nil {
		r.result.Criteria = append(r.result.Criteria, r.evaluateSaleRows())
	}
	stored, err := shop.Check(ctx, r.target, config.LogDirectory, config.Progress)
	if err != nil {
		return nil, err
	}
	r.result.Violations = append(r.result.Violations, stored.Violations...)
	return r.result, nil
}

func newRun(ctx context.Context, cluster *localcluster.Cluster, config shop.Config) (*run, error) {
	target, err := client.LoadTarget(cluster.GetDescriptionPath())
	if err != nil {
		return nil, err
	}
	r := &run{
		cluster: cluster, target: target, config: config, highestRate: config.Rate,
		region:    target.Regions[(slices.Index(target.Regions, target.PrimaryRegion)+1)%len(target.Regions)],
		undoFault: func() error { return nil }, sockets: map[string][]net.Conn{},
	}
	target.Dial = r.dial
	r.config.MayRefuseReads = func(region string) bool { return r.isRegionCutOff.Load() && region == r.region }
	r.dataset, err = shop.ReadDataset(ctx, target, target.PrimaryRegion)
	return r, err
}

func (r *run) dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := client.DialSocket(ctx, network, address)
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.sockets[address] = append(r.sockets[address], socket)
	}
	return socket, err
}

func (r *run) selectPrimaryRegion(context.Context) error {
	r.region = r.target.PrimaryRegion
	return nil
}

func (r *run) selectRegionalLeader(ctx context.Context) error {
	return r.selectNode(ctx, r.target.Nodes, `SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'stock' AND home_region = $1`, r.region)
}

func (r *run) selectFollower(ctx context.Context) error {
	return r.selectNode(ctx, r.target.ListNodes(r.region), `SELECT node_id FROM regionsql.ranges, unnest(voters) AS node_id
		WHERE table_name = 'stock' AND home_region = $1 EXCEPT SELECT leader_node_id FROM regionsql.ranges`, r.region)
}

func (r *run) selectGlobalLeader(ctx context.Context) error {
	return r.selectNode(ctx, r.target.Nodes, `SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'products'`)
}

func (r *run) selectReadReplica(ctx context.Context) error {
	return r.selectNode(ctx, r.target.ListNodes(r.region),
		`SELECT node_id FROM regionsql.ranges, unnest(read_replicas) AS node_id WHERE table_name = 'stock' AND home_region = $1`, r.target.PrimaryRegion)
}

// selectNode aims the fault at the first of candidates whose id the query returns.
func (r *run) selectNode(ctx context.Context, candidates []client.Node, sql string, arguments ...any) error {
	return r.target.Retry(ctx, r.target.PrimaryRegion, func(conn *client.Conn) error {
		result, err := conn.Query(sql, arguments...)
		if err != nil {
			return err
		}
		for row := range result.RowCount {
			if index := slices.IndexFunc(candidates, func(node client.Node) bool { return node.ID == result.Int(row, 0) }); index >= 0 {
				r.node, r.region = candidates[index], candidates[index].Region
				return nil
			}
		}
		return fmt.Errorf("the cluster has no node for this scenario: %q returned %v", sql, result)
	})
}

func (r *run) killNode(ctx context.Context) (string, error) {
	r.undoFault = func() error { return errors.Join(r.cluster.Restart(r.node.ID), r.cluster.WaitForSQL(ctx, r.node.ID)) }
	return fmt.Sprintf("node %d in %s is killed", r.node.ID, r.region), r.cluster.Kill(r.node.ID)
}

// pauseNode also closes the clients' connections to the node, as a load
// balancer's health check would. Otherwise the statements sent to it would
// measure the driver's timeout instead of the cluster's failover.
func (r *run) pauseNode(context.Context) (string, error) {
	address, err := url.Parse(r.node.SQLURL)
	if err != nil {
		return "", err
	}
	r.undoFault = func() error { return r.cluster.Resume(r.node.ID) }
	err = r.cluster.Pause(r.node.ID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, socket := range r.sockets[address.Host] {
		socket.Close()
	}
	return fmt.Sprintf("node %d in %s is paused, and its clients move to other nodes", r.node.ID, r.region), err
}

func (r *run) isolateRegion(context.Context) (string, error) {
	r.undoFault = r.cluster.Heal
	r.isRegionCutOff.Store(true)
	return r.region + " is cut off", r.cluster.Isolate(r.region)
}

func (r *run) raisePacketLoss(context.Context) (string, error) {
	r.undoFault = func() error { return r.cluster.SetLoss(localcluster.NewDefaultOptions("").PacketLossPercent) }
	return "packet loss rises to 1%", r.cluster.SetLoss(1)
}

func (r *run) splitStock(ctx context.Context) error {
	step := max(1, r.dataset.ProductCount/rangesPerRegion)
	fmt.Fprintf(r.config.Progress, "Splitting each region's stock into %d ranges\n", r.dataset.ProductCount/step)
	group, ctx := errgroup.WithContext(ctx)
	for _, region := range r.target.Regions {
		first := step
		group.Go(func() error {
			return r.target.Retry(ctx, region, func(conn *client.Conn) error {
				for ; first <= r.dataset.ProductCount; first += step * splitsPerStatement {
					_, err := conn.Query(`SELECT regionsql.split_range('stock', $1::text, sku) FROM generate_series($2::bigint, $3::bigint, $4::bigint) AS sku`,
						region, first, min(r.dataset.ProductCount, first+step*splitsPerStatement-1), step)
					if err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}
