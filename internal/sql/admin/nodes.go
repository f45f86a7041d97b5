// Package admin registers the tables and functions of the schema regionsql, through which operators
// inspect and change placement. builtin.Context.Cluster must be the node's *health.Monitor.
package admin

import (
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/health"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
	"regionsql/internal/topology"
)

func init() {
	pgcatalog.Register("regionsql.nodes",
		"node_id int4, region text, zone text, address text, state text, is_live bool, "+
			"replica_count int4, leader_count int4, disk_bytes int8, uptime_seconds int8", listNodes)
	pgcatalog.Register("regionsql.replicas", "group_id int4, home_region text, node_id int4, region text, role text, "+
		"leader_node_id int4, voters _int4, applied_index int8, closed_timestamp_lag_ms float8, disk_bytes int8, "+
		"request_count int8, pending_count int4, lock_count int4, is_standby bool", listReplicas)
	pgcatalog.Register("regionsql.witnesses", "group_id int4, home_region text, node_id int4, region text, state text, "+
		"first_index int8, last_index int8, closed_timestamp_lag_ms float8, disk_bytes int8", listWitnesses)
	pgcatalog.Register("regionsql.problems", "kind text, node_ids _int4, group_id int4, message text", listProblems)
	builtin.Define("regionsql.drain_node(int4) void volatile", newStateSetter(topology.Draining))
	builtin.Define("regionsql.drain_node(int4, bool) void volatile", newStateSetter(topology.Draining))
	builtin.Define("regionsql.decommission_node(int4) void volatile", newStateSetter(topology.Decommissioning))
}

func getMonitor(c *builtin.Context) *health.Monitor { return c.Cluster.(*health.Monitor) }

func getController(c *builtin.Context) *placement.Controller { return getMonitor(c).Placement }

// getResolver makes the transaction depend on the whole catalog.
func getResolver(c *builtin.Context) *schema.Resolver {
	resolver := c.Catalog.(*schema.Resolver)
	if resolver.Used != nil {
		resolver.Used.AddAll()
	}
	return resolver
}

func newInteger[T ~int | ~int64 | ~uint32 | ~uint64](value T) types.Value {
	return types.NewInt(int64(value))
}

// newNodeID returns NULL for no node.
func newNodeID(node clusterid.NodeID) types.Value {
	if node == 0 {
		return types.Null
	}
	return newInteger(node)
}

func newNodeList(nodes []clusterid.NodeID) types.Value {
	elements := make([]types.Value, len(nodes))
	for i, node := range nodes {
		elements[i] = newNodeID(node)
	}
	return types.NewArray(elements)
}

func listNodes(c *exec.Context) (rows [][]types.Value, err error) {
	controller := getController(&c.Context)
	reports, view := controller.CollectReports(c.Ctx), controller.Registry.Get()
	for _, id := range slices.Sorted(maps.Keys(view.Nodes)) {
		node := view.Nodes[id]
		rows = append(rows, append([]types.Value{
			newNodeID(id), types.NewString(view.GetRegionName(node.Region)), types.NewString(node.Zone),
			types.NewString(node.Address), types.NewString(string(node.State)),
		}, summarizeReport(reports[id])...))
	}
	return rows, nil
}

func summarizeReport(report *placement.NodeReport) []types.Value {
	if report == nil {
		return []types.Value{types.NewBool(false), types.Null, types.Null, types.Null, types.Null}
	}
	var leaderCount, diskBytes uint64
	for _, replica := range report.Replicas {
		diskBytes += replica.DiskBytes
		if replica.Role == replication.RoleLeader {
			leaderCount++
		}
	}
	return []types.Value{
		types.NewBool(true), newInteger(len(report.Replicas)), newInteger(leaderCount), newInteger(diskBytes),
		newInteger(int64(report.Uptime.Seconds())),
	}
}

func listReplicas(c *exec.Context) (rows [][]types.Value, err error) {
	controller := getController(&c.Context)
	reports, view := controller.CollectReports(c.Ctx), controller.Registry.Get()
	for _, group := range view.ListGroups() {
		for _, id := range slices.Sorted(maps.Keys(reports)) {
			replica, lag := reports[id].FindReplica(group.ID), types.Null
			if replica.Group == 0 {
				continue
			}
			if replica.HasClosed {
				lag = newMilliseconds(replica.ClosedLag)
			}
			rows = append(rows, append(describeLocation(view, group, id), types.NewString(string(replica.Role)),
				newNodeID(replica.Leader), newNodeList(replica.Voters), newInteger(replica.AppliedIndex), lag,
				newInteger(replica.DiskBytes), newInteger(replica.RequestCount), newInteger(replica.PendingCount),
				newInteger(replica.LockCount), types.NewBool(slices.Contains(group.Standbys, id))))
		}
	}
	return rows, nil
}

func listWitnesses(c *exec.Context) (rows [][]types.Value, err error) {
	controller := getController(&c.Context)
	reports, view := controller.CollectReports(c.Ctx), controller.Registry.Get()
	for _, group := range view.ListGroups() {
		for _, id := range slices.Sorted(maps.Keys(reports)) {
			log, state, lag := reports[id].FindWitness(group.ID), "reporting", types.Null
			switch {
			case log.Group == 0:
				continue
			case !slices.Contains(group.Witnesses, id):
				state = "replaced"
			case log.IsFull:
				state = "full"
			case !log.IsContiguous:
				state = "awaiting checkpoint"
			}
			if log.Closed != 0 {
				lag = newMilliseconds(log.ClosedLag)
			}
			rows = append(rows, append(describeLocation(view, group, id), types.NewString(state),
				newInteger(log.FirstIndex), newInteger(log.LastIndex), lag, newInteger(log.DiskBytes)))
		}
	}
	return rows, nil
}

// describeLocation returns the columns group_id, home_region, node_id and region.
func describeLocation(view *topology.Topology, group *topology.Group, node clusterid.NodeID) []types.Value {
	return []types.Value{
		newInteger(group.ID), types.NewString(view.GetRegionName(group.Partition.Home)),
		newNodeID(node), types.NewString(view.GetRegionName(view.Nodes[node].Region)),
	}
}

func newMilliseconds(duration time.Duration) types.Value {
	return types.NewFloat(float64(duration.Microseconds()) / 1000)
}

func listProblems(c *exec.Context) (rows [][]types.Value, err error) {
	for _, problem := range getMonitor(&c.Context).DiagnoseCluster(c.Ctx).Summarize() {
		group := types.Null
		if problem.Group != 0 {
			group = newInteger(problem.Group)
		}
		rows = append(rows, []types.Value{
			types.NewString(string(problem.Kind)), newNodeList(problem.Nodes), group, types.NewString(problem.Message),
		})
	}
	return rows, nil
}

func checkSuperuser(c *builtin.Context) error {
	if resolver := getResolver(c); !resolver.Catalog.IsSuperuser(resolver.User) {
		return pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser to change placement")
	}
	return nil
}

func newStateSetter(state topology.NodeState) builtin.EvalFunc {
	return func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		if err := checkSuperuser(c); err != nil {
			return types.Null, err
		}
		controller, id := getController(c), arguments[0].Int()
		switch {
		case id <= 0:
			return types.Null, pgerror.New(pgerrcode.InvalidParameterValue, "node id %d is not positive", id)
		case clusterid.NodeID(id) == controller.Host.Node:
			return types.Null, pgerror.New(pgerrcode.ObjectInUse,
				"this connection is to node %d; connect to another node", id)
		}
		isForced := len(arguments) > 1 && arguments[1].Bool()
		if state == topology.Draining && !isForced {
			check := func() error { return getMonitor(c).CheckStoppable(c.Ctx, clusterid.NodeID(id)) }
			return types.NewString(""), controller.SetNodeStateIfAllowed(c.Ctx, clusterid.NodeID(id), state, check)
		}
		return types.NewString(""), controller.SetNodeState(c.Ctx, clusterid.NodeID(id), state)
	}
}
