// Package servertest runs a whole cluster in one test process, on an in-memory network and
// in-memory disks. It works inside a testing/synctest bubble, where waiting costs no real time.
package servertest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/server"
	"regionsql/internal/testutil"
	"regionsql/internal/transport/memnet"
)

const (
	// RootPassword is the password of the role root.
	RootPassword = "secret"
	// DataDirectory is the path of the data directory on each node's disk.
	DataDirectory = "data"
	// ClientHost is the memnet host from which clients connect.
	ClientHost = "client"

	startTimeout = time.Minute
	// logSegmentBytes is small because each sync of an in-memory file copies it.
	logSegmentBytes = 64 << 10
)

// Options describe a cluster. Nodes are numbered from 1, region by region.
type Options struct {
	// Regions defaults to us-east, us-west and eu-west.
	Regions []string
	// NodesPerRegion defaults to 3.
	NodesPerRegion int
	// RoundTrip is the delay between regions. It defaults to 80 ms.
	RoundTrip time.Duration
	// GetRoundTrip, if not nil, replaces RoundTrip for each pair of regions.
	GetRoundTrip func(first, second string) time.Duration
	// LocalRoundTrip is the delay inside a region. It defaults to 1 ms, so that virtual time
	// advances under a closed-loop workload.
	LocalRoundTrip time.Duration
	MaxClockOffset time.Duration
	// ClockSkew bounds the offset of each node's clock, which is drawn from Seed.
	ClockSkew time.Duration
	Seed      uint64
	// Export and ToleratedLosses are the placement.ExportSettings of every region.
	Export          string
	ToleratedLosses *int
	// Configure, if not nil, adjusts the configuration of each start of a node.
	Configure func(clusterid.NodeID, *server.Config)
}

// Cluster is a running cluster. GetServer, Dial and TryConnect are safe for concurrent use; the other
// methods belong to the test's goroutine. Set REGIONSQL_TEST_LOG to a level (info, debug) for the nodes' logs.
type Cluster struct {
	Options
	Network *memnet.Network
	t       testing.TB
	random  *rand.Rand
	nodes   []*node
	servers sync.Map // The running servers by clusterid.NodeID.
}

type node struct {
	region, zone  string
	skew          time.Duration
	disk          *vfs.MemFS
	marker        replication.LogMarker
	witnessMarker replication.WitnessMarker
	clockMarker   hlc.ClockMarker
}

// Start returns an initialized cluster whose nodes are all ready. It stops when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := StartUninitialized(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if _, err := server.Initialize(ctx, c.GetInitConfig()); err != nil {
		t.Fatal(err)
	}
	c.WaitUntilReady(c.ListNodes()...)
	return c
}

// StartUninitialized returns a cluster whose nodes wait for server.Initialize.
func StartUninitialized(t testing.TB, options Options) *Cluster {
	t.Helper()
	testutil.SkipIfShort(t, "the test starts a cluster")
	startWatchdog(t)
	if options.Regions == nil {
		options.Regions = []string{"us-east", "us-west", "eu-west"}
	}
	options.NodesPerRegion = cmp.Or(options.NodesPerRegion, 3)
	options.RoundTrip = cmp.Or(options.RoundTrip, 80*time.Millisecond)
	options.LocalRoundTrip = cmp.Or(options.LocalRoundTrip, time.Millisecond)
	options.MaxClockOffset = cmp.Or(options.MaxClockOffset, server.DefaultMaxClockOffset)
	c := &Cluster{
		Options: options, Network: memnet.New(options.Seed), t: t, random: rand.New(rand.NewPCG(options.Seed, 0)),
	}
	t.Cleanup(func() { c.Kill(c.ListNodes()...) })
	for _, region := range options.Regions {
		for range options.NodesPerRegion {
			c.Restart(c.createNode(region))
		}
	}
	return c
}

// GetInitConfig returns the configuration that Start initializes the cluster with.
func (c *Cluster) GetInitConfig() server.InitConfig {
	return server.InitConfig{
		Addresses: c.listAddresses(), RootPassword: RootPassword, Network: c.Network.Host(ClientHost),
		ExportSettings: placement.ExportSettings{Export: c.Export, ToleratedLosses: c.ToleratedLosses},
	}
}

// GetHost returns the memnet host of a node.
func GetHost(id clusterid.NodeID) string { return fmt.Sprintf("node%d", id) }

func (c *Cluster) listAddresses() (addresses []string) {
	for _, id := range c.ListNodes() {
		addresses = append(addresses, GetHost(id)+":1")
	}
	return addresses
}

// ListNodes returns the nodes of regions, or all nodes if none is given.
func (c *Cluster) ListNodes(regions ...string) (ids []clusterid.NodeID) {
	for i, node := range c.nodes {
		if len(regions) == 0 || slices.Contains(regions, node.region) {
			ids = append(ids, clusterid.NodeID(i+1))
		}
	}
	return ids
}

func (c *Cluster) createNode(region string) clusterid.NodeID {
	id := clusterid.NodeID(len(c.nodes) + 1)
	for _, other := range c.ListNodes() {
		roundTrip := c.RoundTrip
		if otherRegion := c.nodes[other-1].region; otherRegion == region {
			roundTrip = c.LocalRoundTrip
		} else if c.GetRoundTrip != nil {
			roundTrip = c.GetRoundTrip(region, otherRegion)
		}
		c.Network.SetRoundTrip(GetHost(id), GetHost(other), roundTrip)
	}
	c.nodes = append(c.nodes, &node{
		region: region, zone: string(rune('a' + len(c.ListNodes(region))%3)),
		skew: time.Duration(c.random.Int64N(int64(2*c.ClockSkew+1))) - c.ClockSkew, disk: vfs.NewCrashableMem(),
	})
	return id
}

// StartNode starts a new node in region. It does not wait.
func (c *Cluster) StartNode(region string) clusterid.NodeID {
	c.t.Helper()
	id := c.createNode(region)
	c.Restart(id)
	return id
}

// AddNode starts a new node in region and waits until it is ready.
func (c *Cluster) AddNode(region string) clusterid.NodeID {
	c.t.Helper()
	id := c.StartNode(region)
	c.WaitUntilReady(id)
	return id
}

// Restart starts nodes from their disks, after killing those that are running. It does not wait.
func (c *Cluster) Restart(ids ...clusterid.NodeID) {
	c.t.Helper()
	c.Kill(ids...)
	for _, id := range ids {
		started, err := server.Start(c.buildConfig(id))
		if err != nil {
			c.t.Fatalf("start node %d: %v", id, err)
		}
		c.servers.Store(id, started)
	}
}

func (c *Cluster) buildConfig(id clusterid.NodeID) server.Config {
	node, host := c.nodes[id-1], GetHost(id)
	config := server.Config{
		DataDirectory: DataDirectory, Region: node.region, Zone: node.zone,
		ListenAddress: host + ":1", SQLAddress: host + ":5432", HTTPAddress: host + ":80",
		JoinAddresses: c.listAddresses(), LogSegmentBytes: logSegmentBytes,
		Clock:   hlc.NewClock(c.MaxClockOffset),
		Network: c.Network.Host(host), ClientNetwork: c.Network.Host(host), FS: node.disk, LogMarker: &node.marker,
		WitnessMarker: &node.witnessMarker,
		ClockMarker:   &node.clockMarker,
	}
	config.Clock.SetSkew(node.skew)
	var level slog.Level
	if level.UnmarshalText([]byte(os.Getenv("REGIONSQL_TEST_LOG"))) == nil {
		config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: level})).With("host",
			host)
	}
	if c.Configure != nil {
		c.Configure(id, &config)
	}
	return config
}

// WaitUntilReady fails the test unless the nodes become ready.
func (c *Cluster) WaitUntilReady(ids ...clusterid.NodeID) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	for _, id := range ids {
		if err := c.GetServer(id).WaitUntilReady(ctx); err != nil {
			c.t.Fatalf("node %d is not ready: %v", id, err)
		}
	}
}

// GetServer returns the server of a node, or nil while it is killed.
func (c *Cluster) GetServer(id clusterid.NodeID) *server.Server {
	value, _ := c.servers.Load(id)
	running, _ := value.(*server.Server)
	return running
}

// GetStore returns the gateway of a ready node.
func (c *Cluster) GetStore(id clusterid.NodeID) kv.Store { return c.GetServer(id).Store() }

// Dial connects from ClientHost. It suits pgx and net/http.
func (c *Cluster) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	return c.Network.Host(ClientHost).Dial(ctx, address)
}

// TryConnect opens a SQL connection to a node as root.
func (c *Cluster) TryConnect(ctx context.Context, id clusterid.NodeID) (*pgx.Conn, error) {
	return c.TryConnectAs(ctx, id, "root", RootPassword)
}

// TryConnectAs opens a SQL connection to a node as user.
func (c *Cluster) TryConnectAs(ctx context.Context, id clusterid.NodeID, user, password string) (*pgx.Conn, error) {
	config, err := c.buildClientConfig(id, user, password)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config)
}

func (c *Cluster) buildClientConfig(id clusterid.NodeID, user, password string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(fmt.Sprintf("postgres://%s:%s@%s:5432/defaultdb?sslmode=disable",
		user, password, GetHost(id)))
	if err != nil {
		return nil, err
	}
	config.DialFunc = c.Dial
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	return config, nil
}

// Connect is TryConnect for a connection that must succeed and is closed when the test ends.
func (c *Cluster) Connect(id clusterid.NodeID) *pgx.Conn {
	c.t.Helper()
	connection, err := c.TryConnect(c.t.Context(), id)
	if err != nil {
		c.t.Fatalf("connect to node %d: %v", id, err)
	}
	c.t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// ConnectToDatabase is Connect for the database name.
func (c *Cluster) ConnectToDatabase(id clusterid.NodeID, name string) *pgx.Conn {
	c.t.Helper()
	config := c.Connect(id).Config()
	config.Database = name
	connection, err := pgx.ConnectConfig(c.t.Context(), config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}
