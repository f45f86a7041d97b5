// Package client is the workloads' PostgreSQL client: a description of the
// servers under test, a connection that executes prepared statements without
// allocating, and a pool that balances and fails over between nodes.
package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
)

// postgresRegion is the name of the only region of a plain PostgreSQL server.
const postgresRegion = "local"

// Target describes the servers under test. Its JSON form is cluster.json.
type Target struct {
	PrimaryRegion    string                        `json:"primary_region"`
	Regions          []string                      `json:"regions"`
	MaxClockOffsetMS float64                       `json:"max_clock_offset_ms"`
	RoundTripsMS     map[string]map[string]float64 `json:"rtt_ms"`
	Nodes            []Node                        `json:"nodes"`

	// IsPostgreSQL is set for a server without locality parameters and bounded-stale reads.
	IsPostgreSQL bool `json:"-"`
	// IsLeaderRouted replaces the node of each connection with a leader of that node's region.
	IsLeaderRouted bool `json:"-"`
	// Settings are the session settings that each connection starts with.
	Settings map[string]string `json:"-"`
	// Dial, if set, replaces name resolution and the operating system's network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error) `json:"-"`
	// ListProcessIDs, if set, returns the servers' current processes on this machine.
	ListProcessIDs func() []int `json:"-"`
}

// Node is one SQL endpoint.
type Node struct {
	ID        int    `json:"id"`
	Region    string `json:"region"`
	ProcessID int    `json:"pid"`
	SQLURL    string `json:"sql_url"`
}

// LoadTarget reads a cluster.json file.
func LoadTarget(path string) (*Target, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	target := new(Target)
	if err := json.Unmarshal(data, target); err != nil {
		return nil, fmt.Errorf("parsing %s: %w", path, err)
	}
	if !slices.Contains(target.Regions, target.PrimaryRegion) {
		return nil, fmt.Errorf("%s: primary_region %q is not in regions %q", path, target.PrimaryRegion, target.Regions)
	}
	for _, region := range target.Regions {
		if len(target.ListNodes(region)) == 0 {
			return nil, fmt.Errorf("%s: region %q has no node", path, region)
		}
	}
	target.ListProcessIDs = func() []int { return readLocalProcessIDs(path) }
	return target, nil
}

// ProbeTarget describes the regionsql node or PostgreSQL server at sqlURL as a
// target with one region.
func ProbeTarget(ctx context.Context, sqlURL string) (*Target, error) {
	target := &Target{Nodes: []Node{{ID: 1, SQLURL: sqlURL}}}
	conn, err := target.Connect(ctx, target.Nodes[0])
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(connectTimeout))
	switch result, err := conn.QueryText("SELECT gateway_region()"); {
	case err == nil:
		target.PrimaryRegion = string(result.Bytes(0, 0))
	case GetSQLState(err) == pgerrcode.UndefinedFunction:
		target.PrimaryRegion, target.IsPostgreSQL = postgresRegion, true
	default:
		return nil, err
	}
	target.Regions = []string{target.PrimaryRegion}
	target.Nodes[0].Region = target.PrimaryRegion
	return target, nil
}

// ListNodes returns the nodes of region.
func (t *Target) ListNodes(region string) []Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return node.Region != region })
}

// readLocalProcessIDs returns the process ids that cluster.json now gives for the nodes on loopback.
func readLocalProcessIDs(path string) []int {
	target, err := LoadTarget(path)
	if err != nil {
		return nil
	}
	var ids []int
	for _, node := range target.Nodes {
		parsed, err := url.Parse(node.SQLURL)
		if err == nil && node.ProcessID > 0 && net.ParseIP(parsed.Hostname()).IsLoopback() {
			ids = append(ids, node.ProcessID)
		}
	}
	return ids
}

// MaxClockOffset returns the bound on the difference between two nodes' clocks.
// The checkers assume that the client's clock is within the same bound.
func (t *Target) MaxClockOffset() time.Duration {
	return convertMilliseconds(t.MaxClockOffsetMS)
}

// RoundTrip returns the round-trip time between two regions, listed in either order.
func (t *Target) RoundTrip(from, to string) time.Duration {
	return convertMilliseconds(max(t.RoundTripsMS[from][to], t.RoundTripsMS[to][from]))
}

// FormatLocality returns the WITH clause for a table's locality parameters, or
// an empty string for PostgreSQL.
func (t *Target) FormatLocality(parameters string) string {
	if t.IsPostgreSQL {
		return ""
	}
	return " WITH (" + parameters + ")"
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
