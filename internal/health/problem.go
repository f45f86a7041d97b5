// Package health diagnoses a node and its cluster. Readiness, the status page, regionsql.problems and the
// metrics all present this one diagnosis, so they cannot disagree.
package health

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// Kind classifies a Problem. The values are public: docs/monitoring.md defines them.
type Kind string

// The kinds of Problem.
const (
	Draining             Kind = "draining"
	ClockUntrusted       Kind = "clock_untrusted"
	ClockUnsynchronized  Kind = "clock_unsynchronized"
	SchemaUnreadable     Kind = "schema_unreadable"
	DiskStalled          Kind = "disk_stalled"
	CertificateExpired   Kind = "certificate_expired"
	DiskFull             Kind = "disk_full"
	NetworkSlow          Kind = "network_slow"
	VoteWithheld         Kind = "vote_withheld"
	NodeUnreachable      Kind = "node_unreachable"
	LinkDown             Kind = "link_down"
	GroupUnavailable     Kind = "group_unavailable"
	GroupUnderReplicated Kind = "group_under_replicated"
	ExportStalled        Kind = "export_stalled"
	GroupUnrecoverable   Kind = "group_unrecoverable"
	ArchiveStalled       Kind = "archive_stalled"
	FeedNearQuota        Kind = "feed_near_quota"
	FeedInvalidated      Kind = "feed_invalidated"
)

// Kinds lists every Kind, causes before their effects.
var Kinds = []Kind{
	CertificateExpired, NodeUnreachable, ClockUntrusted, DiskStalled, DiskFull, LinkDown, NetworkSlow, Draining,
	VoteWithheld, GroupUnavailable, SchemaUnreadable, ExportStalled, GroupUnderReplicated, GroupUnrecoverable,
	ArchiveStalled, FeedNearQuota, FeedInvalidated, ClockUnsynchronized,
}

// Problem is one current fault.
type Problem struct {
	Kind Kind `json:"kind"`
	// Nodes are the nodes at fault, or the ends of a link.
	Nodes []clusterid.NodeID `json:"nodes"`
	// Group is zero unless the problem concerns one group.
	Group   clusterid.GroupID `json:"group"`
	Message string            `json:"message"`
	// BlocksReadiness is set if the node that reports the problem should get no clients.
	BlocksReadiness bool `json:"blocksReadiness"`
}

// isLagOf reports whether p, which reporter has diagnosed, says that reporter's own replica lacks entries.
func (p Problem) isLagOf(reporter clusterid.NodeID) bool {
	return p.Kind == GroupUnderReplicated && slices.Contains(p.Nodes, reporter)
}

// Problems is the diagnosis of one node, or the summary of a cluster.
type Problems []Problem

// CheckReady returns the problems that block readiness, one per line, or nil.
func (p Problems) CheckReady() error {
	var reasons []error
	for _, problem := range p {
		if problem.BlocksReadiness {
			reasons = append(reasons, errors.New(problem.Message))
		}
	}
	return errors.Join(reasons...)
}

// formatNodes returns a text such as "nodes 1, 2 (us-east) and node 7 (eu-west)".
func formatNodes(view *topology.Topology, nodes ...clusterid.NodeID) string {
	var parts []string
	for index, region := range view.Regions {
		var numbers []string
		for _, node := range view.ListRegionNodes(clusterid.RegionID(index + 1)) {
			if slices.Contains(nodes, node.ID) {
				numbers = append(numbers, fmt.Sprint(node.ID))
			}
		}
		if len(numbers) == 1 {
			parts = append(parts, fmt.Sprintf("node %s (%s)", numbers[0], region))
		} else if len(numbers) > 1 {
			parts = append(parts, fmt.Sprintf("nodes %s (%s)", strings.Join(numbers, ", "), region))
		}
	}
	return strings.Join(parts, " and ")
}

func formatGroup(view *topology.Topology, group *topology.Group) string {
	return fmt.Sprintf("group %d (%s)", group.ID, view.GetRegionName(group.Partition.Home))
}

// hasQuorum reports whether a majority of voters is not among lostVoters.
func hasQuorum(voters, lostVoters []clusterid.NodeID) bool {
	return 2*len(lostVoters) < len(voters)
}
