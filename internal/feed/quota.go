package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const (
	quotaCheckInterval = time.Second
	// The default quota is this fraction of a node's disk, or unknownDiskQuotaBytes.
	defaultQuotaDivisor   = 10
	unknownDiskQuotaBytes = 1 << 30
	// On a disk that is down to its reserve, no feed may retain more than this fraction of it.
	fullDiskQuotaDivisor = 1000
)

// Usage is what one node retains for one feed.
type Usage struct {
	Feed                      string
	RetainedBytes, QuotaBytes uint64
	InvalidReason             string
	// ArchivedThrough is the confirmed timestamp of an archive, and zero for a replication slot.
	ArchivedThrough hlc.Timestamp `json:"-"`
	// HasDiskSpace is set if the node's disk is above its reserve.
	HasDiskSpace bool `json:",omitzero" version:"6"`
	// lacksSpace is set if the node's disk cannot take the feed's next changes.
	lacksSpace bool
	// isWithinOwnQuota is set if the feed would not exceed QuotaBytes on a disk with space.
	isWithinOwnQuota bool
}

// NeedsAlert reports whether the feed has used half of its quota.
func (u Usage) NeedsAlert() bool { return u.RetainedBytes > u.QuotaBytes/2 }

// ListUsages returns the last measurement of this node. The caller must not change it.
func (s *Service) ListUsages() []Usage { return *s.usages.Load() }

// Run measures the feeds and invalidates those past their quota or behind a recovery, until ctx ends. That needs a global commit, without
// which no region commits for long (S13).
func (s *Service) Run(ctx context.Context) {
	for ctxtime.WaitForTick(ctx, quotaCheckInterval) == nil {
		if err := s.enforceQuotas(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot check the quotas of feeds", "error", err)
		}
	}
}

func (s *Service) enforceQuotas(ctx context.Context) error {
	feeds, err := s.ListKnown()
	if err != nil {
		return err
	}
	usages := make([]Usage, len(feeds))
	for i, measured := range feeds {
		usages[i] = s.measureUsage(measured)
	}
	s.usages.Store(&usages)
	if len(feeds) == 0 {
		s.Host.SetSecondaryIndexes(nil)
		return nil
	}
	isDiscarded := sync.OnceValue(func() bool { return s.tryDiscardChanges(ctx) })
	for i, usage := range usages {
		if usage.RetainedBytes <= usage.QuotaBytes && !usage.lacksSpace || usage.isWithinOwnQuota && isDiscarded() {
			continue
		}
		reason := fmt.Sprintf("node %d retained %s of changes, more than the quota of %s",
			s.Host.Node, humanize.IBytes(usage.RetainedBytes), humanize.IBytes(usage.QuotaBytes))
		if usage.lacksSpace {
			reason = fmt.Sprintf("the disk of node %d had no space for its changes", s.Host.Node)
		}
		if err := s.Invalidate(ctx, feeds[i], reason); err != nil {
			return err
		}
	}
	if err := s.invalidateRecoveredFeeds(ctx, feeds); err != nil {
		return err
	}
	// Without the schema, the logs merely keep more than the feeds need.
	if indexes, err := s.ListSecondaryIndexes(ctx); err == nil {
		s.Host.SetSecondaryIndexes(indexes)
	}
	return nil
}

// invalidateRecoveredFeeds invalidates those of feeds whose next stream would find a gap, or no region. Only the global voters do so,
// because the commits of all nodes would conflict.
func (s *Service) invalidateRecoveredFeeds(ctx context.Context, feeds []*Feed) error {
	view := s.Host.GetTopology()
	if !slices.Contains(view.Groups[clusterid.GlobalGroup].Voters, s.Host.Node) {
		return nil
	}
	isDropped := func(home clusterid.RegionID) bool { return home != clusterid.GlobalHome && view.IsRegionDropped(home) }
	for _, observed := range feeds {
		// A region leaves the topology once the feeds have confirmed its changes. Its name can return with another identifier.
		if observed.InvalidReason == "" && slices.ContainsFunc(observed.Homes, isDropped) {
			if err := s.Invalidate(ctx, observed, "its region was dropped"); err != nil {
				return err
			}
			continue
		}
		homes := changelog.NewHomeSet(observed.Homes)
		for _, group := range view.Groups {
			if observed.InvalidReason != "" || !homes.Contains(group.Partition.Home) {
				continue
			}
			if gap, isGap := errors.AsType[*GapError](checkNotRecovered(view, group, observed.Confirmed)); isGap {
				if err := s.Invalidate(ctx, observed, gap.Reason); err != nil {
					return err
				}
				break
			}
		}
	}
	return nil
}

func (s *Service) measureUsage(measured *Feed) Usage {
	_, diskBytes := s.MeasureDisk()
	usage := Usage{
		Feed: measured.Name, InvalidReason: measured.InvalidReason,
		QuotaBytes: cmp.Or(measured.QuotaBytes, diskBytes/defaultQuotaDivisor, unknownDiskQuotaBytes),
	}
	if len(measured.Slot) == 0 {
		usage.ArchivedThrough = measured.Confirmed
	}
	if measured.InvalidReason == "" {
		usage.RetainedBytes, usage.lacksSpace = s.Host.CountRetainedBytes(measured.Confirmed, changelog.NewHomeSet(measured.Homes))
	}
	hasDiskSpace := s.HasDiskSpace()
	usage.HasDiskSpace, usage.isWithinOwnQuota = hasDiskSpace && !usage.lacksSpace, usage.RetainedBytes <= usage.QuotaBytes
	if !hasDiskSpace {
		usage.QuotaBytes = min(usage.QuotaBytes, diskBytes/fullDiskQuotaDivisor)
	}
	return usage
}

// tryDiscardChanges frees this node's disk if other voters with space can serve all feeds. Each node publishes its usages
// before it asks, so two full ones never rely on each other.
func (s *Service) tryDiscardChanges(ctx context.Context) (isDiscarded bool) {
	hasDiskSpace := map[clusterid.NodeID]bool{}
	return s.Host.TryDiscardChanges(ctx, func(id clusterid.NodeID) bool {
		node := s.Host.GetTopology().Nodes[id]
		if _, isKnown := hasDiskSpace[id]; !isKnown && node != nil {
			var usages []Usage
			reply := s.Host.PollNodes(ctx, []*topology.Node{node}, protocol.MethodListFeedUsages, nil)[id]
			hasDiskSpace[id] = json.Unmarshal(reply, &usages) == nil && len(usages) > 0 &&
				!slices.ContainsFunc(usages, func(usage Usage) bool { return !usage.HasDiskSpace })
		}
		return hasDiskSpace[id]
	})
}

// Invalidate releases all changes of observed, unless it has been confirmed or dropped since.
func (s *Service) Invalidate(ctx context.Context, observed *Feed, reason string) error {
	wasValid := false
	err := s.Update(ctx, observed.Name, func(current *Feed) (*Feed, error) {
		if wasValid = current != nil && current.Confirmed == observed.Confirmed && current.InvalidReason == ""; wasValid {
			current.InvalidReason = reason
		}
		return current, nil
	})
	if err == nil && wasValid {
		s.Logger.Error("invalidated a feed", "feed", observed.Name, "reason", reason)
	}
	return err
}

func (s *Service) registerUsageHandler() {
	s.Host.Transport.Handle(protocol.MethodListFeedUsages, func(request transport.Request) {
		reply, _ := json.Marshal(s.ListUsages()) // Usage has only strings and integers.
		request.Reply(reply)
	})
}

// CollectUsages returns, for each feed, the usage of the reachable node that is closest to the quota.
func (s *Service) CollectUsages(ctx context.Context) map[string]Usage {
	highest := map[string]Usage{}
	countFreeBytes := func(u Usage) int64 { return int64(u.QuotaBytes) - int64(u.RetainedBytes) }
	for _, reply := range s.Host.PollNodes(ctx, s.Host.GetTopology().ListNodes(), protocol.MethodListFeedUsages, nil) {
		var usages []Usage
		if json.Unmarshal(reply, &usages) != nil {
			continue
		}
		for _, usage := range usages {
			if known, exists := highest[usage.Feed]; !exists || countFreeBytes(usage) < countFreeBytes(known) {
				highest[usage.Feed] = usage
			}
		}
	}
	return highest
}
