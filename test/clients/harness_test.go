//go:build external

// Package clients runs real PostgreSQL clients against a three-region cluster of processes and
// against PostgreSQL, and requires the same output from both.
package clients

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/postgres"
)

const topology = `{"primary_region": "us-east", "regions": ["us-east", "us-west", "eu-west"],
	"rtt_ms": {"us-east": {"us-west": 8, "eu-west": 9}, "us-west": {"eu-west": 14}}}`

// clusterURL names a node outside the primary region, where new tables are homed. The superuser of
// both servers is root.
var clusterURL, postgresURL string

var usesFiveRegions = flag.Bool("five-regions", false, "use the simulator's default topology, 80 to 240 ms apart")

func TestMain(m *testing.M) {
	flag.Parse()
	if err := runWithServers(context.Background(), m); err != nil {
		log.Fatal(err)
	}
}

func runWithServers(ctx context.Context, m *testing.M) error {
	directory, err := os.MkdirTemp("", "regionsql-clients")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := startCluster(ctx, directory)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	description, err := cluster.Describe()
	if err != nil {
		return err
	}
	server, err := postgres.Start(ctx, postgres.Config{Settings: map[string]string{
		"wal_level": "logical", "wal_retrieve_retry_interval": "200ms", "max_replication_slots": "32", "max_wal_senders": "32",
		"max_logical_replication_workers": "16", "max_worker_processes": "32",
	}})
	if err != nil {
		return err
	}
	defer server.Stop()
	if err := executeSQL(ctx, server.URL, "CREATE ROLE root SUPERUSER LOGIN PASSWORD 'secret'"); err != nil {
		return err
	}
	address, _ := url.Parse(server.URL)
	address.User = url.UserPassword("root", "secret")
	clusterURL, postgresURL = description.Nodes[len(description.Nodes)-1].SQLURL, address.String()
	m.Run()
	return nil
}

func startCluster(ctx context.Context, directory string) (_ *localcluster.Cluster, err error) {
	options := localcluster.NewDefaultOptions(filepath.Join(directory, "cluster"))
	options.Binary, options.NodesPerRegion, options.TieToParent = filepath.Join(directory, "regionsql"), 1, true
	if output, err := exec.Command("go", "build", "-o", options.Binary, "regionsql/cmd/regionsql").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building regionsql: %w\n%s", err, output)
	}
	if *usesFiveRegions {
		return localcluster.Start(ctx, options)
	}
	topologyPath := filepath.Join(directory, "topology.json")
	if err := os.WriteFile(topologyPath, []byte(topology), 0o644); err != nil {
		return nil, err
	}
	if options.Topology, err = localcluster.LoadTopology(topologyPath); err != nil {
		return nil, err
	}
	return localcluster.Start(ctx, options)
}

func executeSQL(ctx context.Context, serverURL, statement string) error {
	connection, err := pgx.Connect(ctx, serverURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, statement)
	return err
}

// database runs programs whose environment points at one new database.
type database struct {
	t           *testing.T
	address     *url.URL
	environment []string
}

func createDatabase(t *testing.T, serverURL, name string) database {
	t.Helper()
	if err := executeSQL(t.Context(), serverURL, "CREATE DATABASE "+name); err != nil {
		t.Fatal(err)
	}
	address, _ := url.Parse(serverURL)
	address.Path, address.RawQuery = "/"+name, "sslmode=disable"
	password, _ := address.User.Password()
	return database{t, address, append(os.Environ(), "DATABASE_URL="+address.String(), "PGHOST="+address.Hostname(), "PGPORT="+address.Port(),
		"PGUSER=root", "PGPASSWORD="+password, "PGDATABASE="+name, "PGCLIENTENCODING=UTF8", "TZ=UTC")}
}

// connect returns a connection that ends with the test.
func (d database) connect() *pgx.Conn {
	d.t.Helper()
	connection, err := pgx.Connect(d.t.Context(), d.address.String())
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// runProgram returns the standard output of a program, which must succeed.
func (d database) runProgram(program string, arguments ...string) string {
	d.t.Helper()
	var diagnostics strings.Builder
	command := exec.CommandContext(d.t.Context(), program, arguments...)
	command.Env, command.Dir, command.Stderr = d.environment, d.t.TempDir(), &diagnostics
	output, err := command.Output()
	if err != nil {
		d.t.Fatalf("%s: %v\n%s\n%s", command, err, output, &diagnostics)
	}
	return string(output)
}

func (d database) runPsql(arguments ...string) string {
	d.t.Helper()
	return d.runProgram("psql", append([]string{"--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1"}, arguments...)...)
}

func (d database) runScript(name string) string {
	d.t.Helper()
	return d.runPsql("--file", getTestdataPath(d.t, name))
}

func getTestdataPath(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// compareServers runs job in a new database called name on each server.
func compareServers(t *testing.T, name string, job func(database) string) {
	t.Helper()
	requireEqualOutput(t, job(createDatabase(t, postgresURL, name)), job(createDatabase(t, clusterURL, name)))
}

func requireEqualOutput(t *testing.T, expected, actual string) {
	t.Helper()
	expectedLines, actualLines := strings.Split(expected, "\n"), strings.Split(actual, "\n")
	if expected == "" || len(expectedLines) != len(actualLines) {
		t.Fatalf("expected output:\n%s\nactual output:\n%s", expected, actual)
	}
	for i, line := range expectedLines {
		if actualLines[i] != line {
			t.Errorf("line %d\nexpected: %s\n  actual: %s", i+1, line, actualLines[i])
		}
	}
}
