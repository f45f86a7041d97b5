package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/objectstore"
	"regionsql/internal/sql/schema"
)

const (
	// stopTimeout bounds the wait of stopArchive for the last changes.
	stopTimeout      = 30 * time.Second
	stopPollInterval = 250 * time.Millisecond
)

func (s *Service) loadPayload(ctx context.Context, id int64, payload proto.Message) (isActive bool, err error) {
	err = kv.RunTransaction(ctx, s.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		isActive, err = jobs.ReadPayload(ctx, txn, id, payload)
		return err
	})
	return isActive, err
}

func (s *Service) startArchive(ctx context.Context, request *jobspb.BackupRequest, l *location, report func(string)) error {
	settings := request.ArchiveSettings
	if s.Feeds == nil {
		return pgerror.Unsupported("an archive without a cluster")
	} else if settings.GetRetentionNanoseconds() <= 0 || settings.GetBaseIntervalNanoseconds() <= 0 {
		return pgerror.New(pgerrcode.InvalidParameterValue, "the retention and the base interval must be positive")
	}
	id, err := s.createJob(ctx, func(txn kv.Txn) (definition jobs.Definition, err error) {
		payload := &jobspb.Archive{
			Location: request.Location, Settings: settings, FeedName: feedNamePrefix + rand.Text(), GapReason: "the archive was stopped",
		}
		definition = jobs.Definition{ID: archiveJobID, Kind: archiveKind, Description: l.formatURL(), Owner: schema.RootRoleOID, Payload: payload}
		if isActive, err := jobs.ReadPayload(ctx, txn, archiveJobID, new(jobspb.Archive)); err != nil || isActive {
			return definition, err
		}
		return definition, s.claimLocation(ctx, txn, l)
	})
	if err == nil {
		report(fmt.Sprintf("Started job %d. regionsql archive status shows the restorable period once the first base backup is complete.", id))
	}
	return err
}

// claimLocation creates the index of an archive, or accepts one that this cluster has written. A region whose rows were kept
// apart needs its location as long as it exists.
func (s *Service) claimLocation(ctx context.Context, txn kv.Txn, l *location) error {
	index, err := l.readArchiveIndex(ctx)
	switch {
	case objectstore.IsNotFound(err):
		index = storedIndex{ArchiveIndex: &jobspb.ArchiveIndex{Cluster: s.Cluster}}
	case err != nil:
		return err
	case index.Cluster != s.Cluster:
		return pgerror.New(pgerrcode.DuplicateFile, "%s has the archive of another cluster", l.formatURL())
	}
	added := slices.DeleteFunc(l.listSeparateRegions(), func(name string) bool { return slices.Contains(index.SeparateRegions, name) })
	if err := s.checkRegionNames(ctx, txn, added); err != nil {
		return err
	}
	catalog, err := s.Catalogs.GetCatalog(ctx, txn)
	if err != nil {
		return err
	}
	for _, name := range index.SeparateRegions {
		if _, exists := schema.FindRegion(catalog.GetRegions(s.Store.InitialRegions()), name); exists && l.stores[name] == nil {
			return l.checkSeparateRegions(index.SeparateRegions)
		}
	}
	index.SeparateRegions = slices.Sorted(slices.Values(append(index.SeparateRegions, added...)))
	return l.writeArchiveIndex(ctx, &index)
}

func (s *Service) openActiveArchive(ctx context.Context) (*location, error) {
	payload := new(jobspb.Archive)
	if isActive, err := s.loadPayload(ctx, archiveJobID, payload); err != nil {
		return nil, err
	} else if !isActive {
		return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the cluster has no active archive")
	}
	return s.openSealedLocation(ctx, payload.Location)
}

func getArchivedThrough(index *jobspb.ArchiveIndex) hlc.Timestamp {
	if chains := index.GetChains(); len(chains) > 0 {
		return hlc.Timestamp(chains[len(chains)-1].Through)
	}
	return 0
}

func (s *Service) describeActiveArchive(ctx context.Context, report func(string)) error {
	l, err := s.openActiveArchive(ctx)
	if err != nil {
		return err
	}
	statuses, err := s.Jobs.ListStatuses(ctx, kv.StatementOptions{})
	if err != nil {
		return err
	}
	for _, status := range statuses {
		if status.ID == archiveJobID {
			report(fmt.Sprintf("Archive %s: job %d is %s.", l.formatURL(), status.ID, status.State))
		}
		if (status.ID == archiveJobID || status.ID == baseJobID) && status.ErrorCode != "" {
			report(fmt.Sprintf("Last error of job %d, at %s: %s", status.ID, formatTime(status.ErrorTime), status.ErrorText))
		}
	}
	index, err := l.readArchiveIndex(ctx)
	if err != nil {
		return err
	}
	report(strings.Join(describePeriods(index.ArchiveIndex), "\n"))
	if through := getArchivedThrough(index.ArchiveIndex); through != 0 {
		report(fmt.Sprintf("Lag: %.1f s", max(s.Feeds.Host.Clock.Now().Sub(through), 0).Seconds()))
	}
	return nil
}

// stopArchive also stops an archive that cannot be written.
func (s *Service) stopArchive(ctx context.Context, report func(string)) error {
	l, err := s.openActiveArchive(ctx)
	if err != nil {
		return err
	}
	stoppedAt := s.Feeds.Host.Clock.GetUncertaintyLimit()
	waitContext, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	var index *jobspb.ArchiveIndex
	for getArchivedThrough(index) < stoppedAt && ctxtime.Sleep(waitContext, stopPollInterval) == nil {
		if current, err := l.readArchiveIndex(waitContext); err == nil {
			index = current.ArchiveIndex
		}
	}
	if err := s.Jobs.Cancel(ctx, archiveJobID, func(uint32) error { return nil }); err != nil {
		return err
	}
	if report("Stopped the archive " + l.formatURL()); index != nil {
		report(strings.Join(describePeriods(index), "\n"))
	}
	if getArchivedThrough(index) < stoppedAt {
		report(fmt.Sprintf("Warning: the latest commits were not archived within %v.", stopTimeout))
	}
	return nil
}
