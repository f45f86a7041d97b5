package benchmark

import (
	"context"
	"fmt"
	"path/filepath"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/postgres"
	"regionsql/internal/tools/workload/report"
)

// startRegionSQL starts three nodes in one region, tied to this process.
func startRegionSQL(ctx context.Context, config Config) (*localcluster.Cluster, error) {
	options := localcluster.NewDefaultOptions(filepath.Join(config.Directory, "cluster"))
	options.Topology, options.TieToParent = localcluster.NewSingleRegionTopology(), true
	// The nodes share the cores, as PostgreSQL's servers do, and the leader does over half of the work.
	options.ProcessorsPerNode = (2*config.ServerCoreCount + 2) / 3
	return localcluster.Start(ctx, options)
}

// describePostgres returns the target whose transactions run at isolation, which is URL-encoded.
func describePostgres(ctx context.Context, server *postgres.Server, isolation string) (*client.Target, error) {
	target, err := client.ProbeTarget(ctx, server.URL+"&default_transaction_isolation="+isolation)
	if err != nil {
		return nil, err
	}
	target.ListProcessIDs = func() []int { return report.AppendChildProcessIDs(server.ProcessIDs()) }
	return target, nil
}

// listSystems returns regionsql, then PostgreSQL at each isolation level.
func listSystems(ctx context.Context, cluster *localcluster.Cluster, server *postgres.Server) ([]Contender, error) {
	nodes, err := client.LoadTarget(cluster.GetDescriptionPath())
	if err != nil {
		return nil, err
	}
	readCommitted, err := describePostgres(ctx, server, "read%20committed")
	if err != nil {
		return nil, err
	}
	serializable, err := describePostgres(ctx, server, "serializable")
	if err != nil {
		return nil, err
	}
	var name string
	err = readCommitted.Retry(ctx, readCommitted.PrimaryRegion, func(conn *client.Conn) error {
		result, err := conn.QueryText("SHOW server_version_num")
		if err == nil {
			name = fmt.Sprintf("PostgreSQL %d.%d", result.Int(0, 0)/10_000, result.Int(0, 0)%10_000)
		}
		return err
	})
	return []Contender{
		{System: "regionsql", target: nodes},
		{System: name + " READ COMMITTED", target: readCommitted, postgres: server},
		{System: name + " SERIALIZABLE", target: serializable, postgres: server},
	}, err
}
