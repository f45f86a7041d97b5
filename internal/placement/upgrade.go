package placement

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// An upgrade is finalized by two commits of the topology.ClusterVersion (S40):
//
//  1. Every member reports a binary that supports the new version. Required rises.
//  2. Every member reports that it enforces Required: older binaries refuse its data directory, and it refuses their
//     connections. Active rises.
//
// One commit is not enough. A follower could store a new log command before it has applied that commit, and then
// return to a binary that cannot read its log. The admission of a new member rewrites the record, so each commit
// conflicts with a member that its poll has missed.

const (
	// enforcementTimeout bounds the wait for the members to apply the first commit.
	enforcementTimeout      = 10 * time.Second
	enforcementPollInterval = 100 * time.Millisecond
)

// VersionReports holds the reports of the nodes that answered.
type VersionReports map[clusterid.NodeID]*placementpb.VersionReport

func (c *Controller) serveVersions(call transport.Request) {
	call.Reply(codec.MarshalProtobuf(&placementpb.VersionReport{
		Release: c.Release, OldestVersion: uint32(c.Versions.Oldest), LatestVersion: uint32(c.Versions.Latest),
		RequiredVersion: uint32(c.Host.Transport.GetRequiredVersion()),
	}))
}

// CollectVersions asks every member of view for its versions.
func (c *Controller) CollectVersions(ctx context.Context, view *topology.Topology) VersionReports {
	reports := VersionReports{}
	for node, reply := range c.Host.PollNodes(ctx, view.ListNodes(), protocol.MethodGetVersions, nil) {
		if report := new(placementpb.VersionReport); proto.Unmarshal(reply, report) == nil {
			reports[node] = report
		}
	}
	return reports
}

// FinalizeUpgrade activates the latest cluster version of the members' binaries, and returns it. It is idempotent, and
// completes a call that was interrupted. It calls prepare, perhaps repeatedly, once every member enforces the version.
func (c *Controller) FinalizeUpgrade(ctx context.Context, prepare func(previous clusterversion.Version) error) (clusterversion.Version, error) {
	var target clusterversion.Version
	err := c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		reports, next := c.CollectVersions(ctx, view), view.EditClusterVersion()
		target = next.Required
		for _, report := range reports {
			target = max(target, clusterversion.Version(report.LatestVersion))
		}
		if target == next.Required {
			return nil, nil
		}
		next.Required = target
		return []topology.Record{next}, reports.checkSupport(view, target)
	})
	if err != nil {
		return 0, err
	}
	return target, c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		if view.IsVersionActive(target) {
			return nil, nil
		}
		if err := c.waitForEnforcement(ctx, view, target); err != nil {
			return nil, err
		}
		next := view.EditClusterVersion()
		previous := next.Active
		next.Active = target
		return []topology.Record{next}, prepare(previous)
	})
}

// checkSupport returns an error that names the members of view that are unreachable or do not support target.
func (r VersionReports) checkSupport(view *topology.Topology, target clusterversion.Version) error {
	var older, unreachable []clusterid.NodeID
	for _, node := range view.ListNodes() {
		if report := r[node.ID]; report == nil {
			unreachable = append(unreachable, node.ID)
		} else if report.LatestVersion < uint32(target) {
			older = append(older, node.ID)
		}
	}
	var reasons []string
	if older != nil {
		reasons = append(reasons, fmt.Sprintf("nodes %v run an older release", older))
	}
	if unreachable != nil {
		reasons = append(reasons, fmt.Sprintf("nodes %v are unreachable", unreachable))
	}
	if reasons == nil {
		return nil
	}
	err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "cannot activate cluster version %d: %s",
		target, strings.Join(reasons, ", and "))
	err.Hint = "Start those nodes with the new binary, or decommission them."
	return err
}

func (c *Controller) waitForEnforcement(ctx context.Context, view *topology.Topology, target clusterversion.Version) error {
	for deadline := time.Now().Add(enforcementTimeout); ; {
		var pending []clusterid.NodeID
		reports := c.CollectVersions(ctx, view)
		for _, node := range view.ListNodes() {
			if reports[node.ID].GetRequiredVersion() < uint32(target) {
				pending = append(pending, node.ID)
			}
		}
		if pending == nil {
			return nil
		}
		if time.Now().After(deadline) {
			err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				"cluster version %d is required but not active: nodes %v have not confirmed it", target, pending)
			err.Hint = "Start those nodes with the new binary, or decommission them. Then finalize again."
			return err
		}
		if err := ctxtime.Sleep(ctx, enforcementPollInterval); err != nil {
			return err
		}
	}
}

// ErrUnsupportedVersion matches the error of AdmitNode for a node whose binary does not fit the cluster version.
var ErrUnsupportedVersion = errors.New("the node is refused")

func checkAdmissibleVersions(view *topology.Topology, supported clusterversion.Range) error {
	if err := view.GetClusterVersion().CheckSupport("the cluster", supported); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsupportedVersion, err)
	}
	return nil
}
