package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/recovery"
	"regionsql/internal/server/serverpb"
	"regionsql/internal/sql/schema"
	"regionsql/internal/topology"
)

const (
	minJoinBackoff = 50 * time.Millisecond
	maxJoinBackoff = time.Second
	// joinWarningInterval separates the log records of a node that is still waiting.
	joinWarningInterval   = 30 * time.Second
	firstJoinWarningDelay = time.Second
)

func (n *instance) describeNode() *nodeDescription {
	description := &nodeDescription{
		region: n.Region, zone: n.Zone, address: n.AdvertiseAddress, run: n.run,
		maxClockOffset: n.Clock.ConfiguredMaxOffset(), joinAddresses: n.JoinAddresses, versions: n.ClusterVersions,
		// The clock may have started below the time of a drain of the previous run (S24).
		startTime: max(n.startTime, n.Clock.GetFloor()),
	}
	if self := n.identity.Load(); self != nil {
		description.cluster, description.node = self.cluster, self.node
		description.fenceTime = self.registry.Get().GetGlobalFence().Time
	}
	return description
}

// restoreIdentity adopts the membership on disk, or creates that of a new single node.
func (n *instance) restoreIdentity() error {
	member, err := n.loadMembership()
	if err == nil && member != nil {
		err = n.saveOIDNumbering(member.loadedVersion)
	}
	if err == nil {
		err = n.loadUpgradeOrigin()
	}
	if err != nil || member == nil && !n.SingleNode {
		return err
	}
	if member == nil {
		view, err := planCluster([]*nodeDescription{n.describeNode()}, nil, DefaultVoterCount)
		if err != nil {
			return err
		}
		member = &membership{cluster: rand.Text(), node: 1, isBootstrapPending: true, view: *view}
	}
	return n.adoptMembership(member)
}

// adoptMembership gives the node its identity, or adds the topology of member to the one it has.
func (n *instance) adoptMembership(member *membership) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	record := member.view.Nodes[member.node]
	if region := member.view.GetRegionName(record.Region); region != n.Region {
		return refusedError{
			fmt.Errorf("node %d belongs to region %q, but was started in region %q", member.node, region, n.Region),
		}
	}
	if record.State == topology.Decommissioned {
		return ErrDecommissioned
	}
	if self := n.identity.Load(); self != nil {
		if self.cluster != member.cluster || self.node != member.node {
			return refusedError{ErrAlreadyInitialized}
		}
		self.registry.Merge(member.view.ListRecords()...)
		return nil
	}
	if err := n.saveMembership(member); err != nil {
		return err
	}
	n.identity.Store(&identity{
		cluster: member.cluster, node: member.node,
		registry: placement.NewRegistry(&member.view), isBootstrapPending: member.isBootstrapPending,
	})
	n.configureTransport(member)
	close(n.joined)
	return nil
}

// configureTransport follows the saveMembership of member, so the transport's required version is durable (S40).
func (n *instance) configureTransport(member *membership) {
	n.transport.RequireVersion(member.view.GetClusterVersion().Required)
	n.transport.SetIdentity(member.getTransportCluster(), member.node)
}

// announceUntilAdmitted reports this start to some ready node. The reply gives a new or wiped node
// its identity, and tells a restarted one about the peers that joined in its absence.
func (n *instance) announceUntilAdmitted() error {
	// Each address is reported on its own, so that one failure cannot hide another, such as a wrong certificate.
	warningTimes := map[string]time.Time{}
	for attempt, backoff := 0, minJoinBackoff; ; attempt, backoff = attempt+1, min(2*backoff, maxJoinBackoff) {
		addresses := n.listJoinAddresses()
		address := addresses[attempt%len(addresses)]
		var member serverpb.Membership
		ctx, cancel := context.WithTimeout(n.ctx, joinTimeout)
		description := n.describeNode()
		err := callAddress(ctx, n.transport, address, protocol.MethodJoin, encodeDescription(description), &member)
		cancel()
		switch {
		case description.fenceTime != n.describeNode().fenceTime:
			// The reply refers to the cluster that a recovery has just taken this node from.
		case err == nil:
			return n.receiveMembership(&member)
		case isRefused(err):
			return fmt.Errorf("join the cluster through %s: %w", address, err)
		case warningTimes[address].IsZero():
			warningTimes[address] = time.Now().Add(firstJoinWarningDelay)
		case time.Now().After(warningTimes[address]):
			warningTimes[address] = time.Now().Add(joinWarningInterval)
			n.Logger.Warn("waiting to join the cluster", "address", address, "error", err)
		}
		if ctxtime.Sleep(n.ctx, backoff) != nil {
			return nil
		}
	}
}

// listJoinAddresses ends with this node, which is the only candidate in a cluster of one.
func (n *instance) listJoinAddresses() (addresses []string) {
	if self := n.identity.Load(); self != nil {
		for _, peer := range listNearPeers(self.registry.Get(), self.node) {
			addresses = append(addresses, peer.Address)
		}
	}
	return slices.Concat(n.JoinAddresses, addresses, []string{n.AdvertiseAddress})
}

// admitNode serves protocol.MethodJoin. Only a node that can read the global group answers. Its topology is
// therefore current, and no initial voter can join in place of being initialized before a majority
// of them has created that group.
func (n *instance) admitNode(started *nodeDescription) (*membership, error) {
	ctx, cancel := context.WithTimeout(n.ctx, joinTimeout)
	defer cancel()
	member := new(membership)
	return member, n.useLayers(ctx, func(ctx context.Context, running *layers) (err error) {
		self := n.identity.Load()
		if started.cluster != "" && started.cluster != self.cluster {
			return errors.New("the node belongs to another cluster")
		}
		if err := running.checkSchemaReadable(ctx); err != nil {
			return err
		}
		if err := n.checkOIDNumberingKnown(ctx, running, started); err != nil {
			return err
		}
		if err := checkSameFence(started, self.registry.Get().GetGlobalFence()); err != nil {
			return err
		}
		regions := getJoinableRegions(self.registry.Get(), started.node)
		record, err := buildNodeRecord(started, regions, n.Clock.ConfiguredMaxOffset())
		if err != nil {
			return refusedError{err}
		}
		if err := n.checkNewAddress(ctx, started); err != nil {
			return err
		}
		member.node, err = running.placement.AdmitNode(ctx, *record, started.startTime, started.versions)
		if errors.Is(err, placement.ErrUnsupportedVersion) {
			return refusedError{err}
		}
		member.cluster, member.view = self.cluster, *self.registry.Get()
		return err
	})
}

// checkSameFence refuses a node that missed a recovery of the global group, since its log may have diverged (S21).
func checkSameFence(started *nodeDescription, fence topology.GroupFence) error {
	switch {
	case !fence.IsLifted() || started.fenceTime > fence.Time:
		return errors.New("the global group is being recovered")
	case started.node != 0 && started.fenceTime < fence.Time:
		return refusedError{recovery.NewExclusionError(started.node, fence.Time)}
	}
	return nil
}

// getJoinableRegions returns view.Regions with "" in place of each dropped one. It keeps that of node until the
// drop has finished, since the global group may need its vote.
func getJoinableRegions(view *topology.Topology, node clusterid.NodeID) []string {
	names := make([]string, len(view.Regions))
	if member := view.Nodes[node]; member != nil && member.State == topology.Decommissioning {
		names[member.Region-1] = view.GetRegionName(member.Region)
	}
	for _, region := range view.ListRegions() {
		names[region-1] = view.GetRegionName(region)
	}
	return names
}

// buildNodeRecord checks that a node fits a cluster with regions and maxClockOffset.
func buildNodeRecord(started *nodeDescription, regions []string, maxClockOffset time.Duration) (*topology.Node, error) {
	region := clusterid.RegionID(slices.Index(regions, started.region) + 1)
	if region == 0 {
		return nil, fmt.Errorf("the node at %s is in region %q, but the cluster's regions are %q; "+
			"regionsql region add adds one", started.address, started.region, schema.ListRegionNames(regions))
	}
	if started.maxClockOffset != maxClockOffset {
		return nil, fmt.Errorf("the node at %s has --max-clock-offset %v, but the cluster has %v",
			started.address, started.maxClockOffset, maxClockOffset)
	}
	return &topology.Node{
		ID: started.node, Region: region, Zone: started.zone, Address: started.address, State: topology.Active,
	}, nil
}
