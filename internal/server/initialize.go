package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/server/serverpb"
	"regionsql/internal/sql"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const (
	// DefaultVoterCount is the number of voters of a regional group.
	DefaultVoterCount = 3

	initRetryInterval = 50 * time.Millisecond
)

// ErrAlreadyInitialized reports that a node already belongs to a cluster.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized")

// InitConfig describes a new cluster.
type InitConfig struct {
	// Addresses lists started nodes. They are numbered in this order, followed by the further nodes
	// among their join addresses.
	Addresses []string
	// Regions lists the primary region first. It defaults to the nodes' regions, in their order.
	Regions []string
	// VoterCount is 3, the default, or 5.
	VoterCount int
	// ExportSettings apply to every region.
	placement.ExportSettings
	RootPassword string
	// Network defaults to TCP. TLS is nil for insecure nodes.
	Network transport.Network
	TLS     *tls.Config
	// Versions defaults to clusterversion.Supported.
	Versions clusterversion.Range
}

// Initialize forms a cluster of started nodes. It waits for them until ctx ends.
func Initialize(ctx context.Context, config InitConfig) (*topology.Topology, error) {
	voterCount := cmp.Or(config.VoterCount, DefaultVoterCount)
	if voterCount != 3 && voterCount != 5 {
		return nil, fmt.Errorf("the number of voters is %d, but must be 3 or 5", voterCount)
	}
	config.Versions = cmp.Or(config.Versions, clusterversion.Supported)
	endpoint := transport.New(transport.Config{
		Clock: hlc.NewClock(DefaultMaxClockOffset), Network: config.Network, TLS: config.TLS,
		Logger: slog.New(slog.DiscardHandler),
	})
	defer endpoint.Close()
	nodes, err := discoverNodes(ctx, endpoint, config.Addresses)
	if err != nil {
		return nil, err
	}
	view, err := planCluster(nodes, config.Regions, voterCount)
	if err != nil {
		return nil, err
	}
	if version := view.GetClusterVersion().Active; version < config.Versions.Oldest || version > config.Versions.Latest {
		return nil, fmt.Errorf("the nodes have cluster version %d, but this binary supports only %v; run init with theirs",
			version, config.Versions)
	}
	if view, err = placement.AddInitialExportPolicies(view, config.ExportSettings); err != nil {
		return nil, err
	}
	if err := distributeMemberships(ctx, endpoint, view); err != nil {
		return nil, err
	}
	request := &serverpb.CatalogRequest{RootPassword: []byte(config.RootPassword)}
	return view, callUntilAnswered(ctx, endpoint, nodes[0].address, protocol.MethodCreateCatalog,
		request, new(emptypb.Empty))
}

func discoverNodes(
	ctx context.Context, endpoint *transport.Transport, addresses []string,
) (nodes []*nodeDescription, err error) {
	addresses = slices.Clone(addresses)
	var described []*nodeDescription
	for i := 0; i < len(addresses); i++ {
		further, err := describeNodes(ctx, endpoint, addresses[len(described):])
		if err != nil {
			return nil, err
		}
		described = append(described, further...)
		node := described[i]
		if node.cluster != "" {
			return nil, fmt.Errorf("node at %s: %w", addresses[i], ErrAlreadyInitialized)
		}
		if !slices.ContainsFunc(nodes, func(other *nodeDescription) bool { return other.address == node.address }) {
			nodes = append(nodes, node)
		}
		// The advertised address is tried too, so that a wrong one fails before any node has changed.
		for _, address := range append(node.joinAddresses, node.address) {
			if !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return nodes, nil
}

// describeNodes asks all addresses at once: hundreds of round trips between regions would take minutes.
func describeNodes(ctx context.Context, endpoint *transport.Transport, addresses []string) ([]*nodeDescription, error) {
	nodes := make([]*nodeDescription, len(addresses))
	calls, ctx := errgroup.WithContext(ctx)
	for i, address := range addresses {
		calls.Go(func() error {
			var reply serverpb.NodeDescription
			err := callUntilAnswered(ctx, endpoint, address, protocol.MethodDescribe, new(emptypb.Empty), &reply)
			nodes[i] = decodeDescription(&reply)
			return err
		})
	}
	return nodes, calls.Wait()
}

func planCluster(nodes []*nodeDescription, regions []string, voterCount int) (*topology.Topology, error) {
	regions = slices.Clone(regions)
	for i, region := range regions {
		hasNode := slices.ContainsFunc(nodes, func(node *nodeDescription) bool { return node.region == region })
		if !hasNode || slices.Index(regions, region) != i {
			return nil, fmt.Errorf("region %q has no node or is listed twice", region)
		}
	}
	records := make([]*topology.Node, len(nodes))
	for i, node := range nodes {
		if !slices.Contains(regions, node.region) {
			regions = append(regions, node.region)
		}
		var err error
		if records[i], err = buildNodeRecord(node, regions, nodes[0].maxClockOffset); err != nil {
			return nil, err
		}
		records[i].ID = clusterid.NodeID(i + 1)
	}
	if len(regions) == 0 || len(regions) > topology.MaxRegionCount {
		return nil, fmt.Errorf("the nodes are in %d regions, but a cluster has 1 to %d",
			len(regions), topology.MaxRegionCount)
	}
	version, err := chooseInitialVersion(nodes)
	return placement.BuildInitialTopology(regions, voterCount, records).Merge(version), err
}

// chooseInitialVersion returns the latest cluster version that all nodes support.
func chooseInitialVersion(nodes []*nodeDescription) (*topology.ClusterVersion, error) {
	oldest := slices.MinFunc(nodes, func(a, b *nodeDescription) int { return cmp.Compare(a.versions.Latest, b.versions.Latest) })
	version := &topology.ClusterVersion{Active: oldest.versions.Latest, Required: oldest.versions.Latest}
	for _, node := range nodes {
		if !node.versions.Overlaps(oldest.versions) {
			return version, fmt.Errorf("the node at %s supports cluster %v, but that at %s only %v",
				node.address, node.versions, oldest.address, oldest.versions)
		}
	}
	return version, nil
}

func distributeMemberships(ctx context.Context, endpoint *transport.Transport, view *topology.Topology) error {
	cluster := rand.Text()
	initializeNode := func(node *topology.Node) error {
		member := &membership{cluster: cluster, node: node.ID, isBootstrapPending: true, view: *view}
		return callUntilAnswered(ctx, endpoint, node.Address, protocol.MethodInitialize, encodeMembership(member), new(emptypb.Empty))
	}
	// Of two concurrent runs of one command, only the one that gets the first node continues.
	nodes := view.ListNodes()
	if err := initializeNode(nodes[0]); err != nil {
		return err
	}
	var calls errgroup.Group
	for _, node := range nodes[1:] {
		calls.Go(func() error { return initializeNode(node) })
	}
	return calls.Wait()
}

func callUntilAnswered(ctx context.Context, endpoint *transport.Transport, address string, method transport.Method,
	request, response proto.Message) error {
	for {
		err := callAddress(ctx, endpoint, address, method, request, response)
		if err == nil {
			return nil
		}
		if ctxtime.Sleep(ctx, initRetryInterval) != nil || isRefused(err) {
			return fmt.Errorf("node at %s: %w", address, err)
		}
	}
}

// createCatalog serves protocol.MethodCreateCatalog.
func (n *instance) createCatalog(rootPassword string) error {
	ctx, cancel := context.WithTimeout(n.ctx, createCatalogTimeout)
	defer cancel()
	return n.useLayers(ctx, func(ctx context.Context, running *layers) error {
		err := running.sqlEngine.Bootstrap(ctx, rootPassword)
		if errors.Is(err, sql.ErrOtherRootPassword) {
			return refusedError{err}
		}
		return err
	})
}
