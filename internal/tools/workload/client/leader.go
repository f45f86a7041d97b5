package client

import (
	"context"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// buildConfig returns the configuration of a connection to *node. If the target is leader-routed, the driver
// searches the node's region for a leader, and *node follows the node that it last dialed.
func (t *Target) buildConfig(node *Node) (*pgconn.Config, error) {
	if !t.IsLeaderRouted || t.IsPostgreSQL {
		return t.parseConfig(node.SQLURL)
	}
	sqlURL, nodesByAddress, err := t.buildLeaderURL(node.Region)
	if err != nil {
		return nil, err
	}
	config, err := t.parseConfig(sqlURL)
	if err != nil {
		return nil, err
	}
	dial := config.DialFunc
	config.LookupFunc = keepHostName
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialed, isKnown := nodesByAddress[address]; isKnown {
			*node = dialed
		}
		return dial(ctx, network, address)
	}
	return config, nil
}

// buildLeaderURL returns the URL that an application would use: the nodes of region in random order.
func (t *Target) buildLeaderURL(region string) (sqlURL string, nodesByAddress map[string]Node, err error) {
	nodes, nodesByAddress := t.ListNodes(region), map[string]Node{}
	var parsed *url.URL
	var addresses []string
	for _, i := range rand.Perm(len(nodes)) {
		parsed, err = url.Parse(nodes[i].SQLURL)
		if err != nil {
			return "", nil, err
		}
		nodesByAddress[parsed.Host] = nodes[i]
		addresses = append(addresses, parsed.Host)
	}
	query := parsed.Query()
	query.Set("target_session_attrs", "primary")
	query.Set("leader_routing", "on")
	parsed.Host, parsed.RawQuery = strings.Join(addresses, ","), query.Encode()
	return parsed.String(), nodesByAddress, nil
}
