package benchmark

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/postgres"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

const regionSQLName = "regionsql"

// ListSystemNames returns regionsql's name, and then PostgreSQL's isolation levels.
func ListSystemNames() []string { return []string{regionSQLName, "read-committed", "serializable"} }

func isPostgresName(name string) bool { return name != regionSQLName }

// system is a database under test. Outside its own rounds it is suspended: it takes no CPU or disk time.
type system interface {
	getName() string
	load(context.Context, Config) error
	resume(context.Context) (*client.Target, error)
	prepareLongTrials(context.Context) error
	suspend(context.Context) error
}

// regionSQLSystem is a cluster that runs only during its rounds.
type regionSQLSystem struct {
	options localcluster.Options
	cluster *localcluster.Cluster
}

func newRegionSQLSystem(config Config, index int, binary string) *regionSQLSystem {
	options := config.Cluster
	options.Directory = filepath.Join(config.Directory, fmt.Sprint("cluster", index))
	options.Binary, options.TieToParent = binary, true
	if options.ProcessorsPerNode == 0 {
		// The nodes share the cores, as PostgreSQL's servers do, and a leader does over half of its region's work.
		const minProcessorCount = 2
		regionCoreCount := config.ServerCoreCount / len(options.Topology.Regions)
		options.ProcessorsPerNode = max(minProcessorCount, (2*regionCoreCount+2)/3)
	}
	return &regionSQLSystem{options: options}
}

func (s *regionSQLSystem) getName() string {
	return strings.TrimSpace(regionSQLName + " " + s.options.Binary)
}

func (s *regionSQLSystem) load(ctx context.Context, config Config) error {
	target, err := s.resume(ctx)
	if err != nil {
		return err
	}
	err = shop.Init(ctx, target, config.Dataset, config.Mix.Progress)
	return errors.Join(err, s.suspend(ctx))
}

func (s *regionSQLSystem) resume(ctx context.Context) (*client.Target, error) {
	cluster, err := localcluster.Start(ctx, s.options)
	if err != nil {
		return nil, err
	}
	s.cluster = cluster
	return client.LoadTarget(cluster.GetDescriptionPath())
}

func (s *regionSQLSystem) prepareLongTrials(context.Context) error { return nil }

func (s *regionSQLSystem) suspend(context.Context) error { return s.cluster.KillAll() }

// postgresSystem is one isolation level of a PostgreSQL server.
type postgresSystem struct {
	name   string
	server *postgres.Server
	target *client.Target
	// loadsServer is set for the first isolation level, since all share the server's data.
	loadsServer bool
}

func startPostgres(ctx context.Context, config Config) (*postgres.Server, error) {
	return postgres.Start(ctx, postgres.Config{
		BinDirectory: config.PostgresBinDirectory, StandbyCount: 2, Settings: getPostgresSettings(config.ServerCoreCount)})
}

// listPostgresSystems returns the isolation levels among systemNames.
func listPostgresSystems(ctx context.Context, server *postgres.Server, systemNames []string) ([]system, error) {
	var systems []system
	for _, name := range systemNames {
		if !isPostgresName(name) {
			continue
		}
		url := server.URL + "&default_transaction_isolation=" + strings.ReplaceAll(name, "-", "%20")
		target, err := client.ProbeTarget(ctx, url)
		if err != nil {
			return nil, err
		}
		target.ListProcessIDs = func() []int { return report.AppendChildProcessIDs(server.ProcessIDs()) }
		version, err := readPostgresVersion(ctx, target)
		if err != nil {
			return nil, err
		}
		level := strings.ToUpper(strings.ReplaceAll(name, "-", " "))
		systems = append(systems, &postgresSystem{
			name: "PostgreSQL " + version + " " + level, server: server, target: target, loadsServer: len(systems) == 0})
	}
	return systems, nil
}

func readPostgresVersion(ctx context.Context, target *client.Target) (version string, err error) {
	err = target.Retry(ctx, target.PrimaryRegion, func(conn *client.Conn) error {
		result, err := conn.QueryText("SHOW server_version_num")
		if err == nil {
			version = fmt.Sprintf("%d.%d", result.Int(0, 0)/10_000, result.Int(0, 0)%10_000)
		}
		return err
	})
	return version, err
}

func (s *postgresSystem) getName() string { return s.name }

func (s *postgresSystem) load(ctx context.Context, config Config) error {
	if !s.loadsServer {
		return nil
	}
	if err := shop.Init(ctx, s.target, config.Dataset, config.Mix.Progress); err != nil {
		return err
	}
	return preparePostgres(ctx, s.server, config.Dataset)
}

func (s *postgresSystem) resume(context.Context) (*client.Target, error) { return s.target, nil }

// prepareLongTrials recycles the WAL segments that the short trials have used.
func (s *postgresSystem) prepareLongTrials(ctx context.Context) error {
	return runMaintenance(ctx, s.server)
}

func (s *postgresSystem) suspend(ctx context.Context) error { return runMaintenance(ctx, s.server) }
