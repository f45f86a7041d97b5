package server

import (
	"context"
	"errors"
	"slices"

	"regionsql/internal/clusterid"
)

// isFollower reports whether this node leads no regional group while another node of its region probably
// does. In a region without any leader no node is a follower, so leader-routed clients can still connect.
func (l *layers) isFollower() bool {
	knownLeaders := map[clusterid.GroupID]clusterid.NodeID{}
	for _, status := range l.replication.GetStatus() {
		knownLeaders[status.Group] = status.Leader
	}
	hasOtherLeader := false
	for _, group := range l.host.GetTopology().ListGroups() {
		leader, hasReplica := knownLeaders[group.ID]
		switch {
		case group.Partition.Home != l.host.Region:
		case leader == l.host.Node:
			return false
		case leader != 0:
			hasOtherLeader = hasOtherLeader || l.host.Transport.IsReachable(leader)
		case !hasReplica:
			hasOtherLeader = hasOtherLeader || slices.ContainsFunc(group.Voters, l.host.Transport.IsReachable)
		}
	}
	return hasOtherLeader
}

// checkLeader returns nil if the node should be given leader-routed clients.
func (n *instance) checkLeader(ctx context.Context) error {
	if err := n.checkReady(ctx); err != nil {
		return err
	}
	return n.useLayers(ctx, func(_ context.Context, running *layers) error {
		if running.isFollower() {
			return errors.New("the node leads no group of its region")
		}
		return nil
	})
}
