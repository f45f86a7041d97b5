package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/objectstore"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	archiveKind = "archive"
	// feedNamePrefix is in the name of no replication slot.
	feedNamePrefix = "archive "
	// roundInterval is the period of a file. One that catches up has at most maxRoundPeriod.
	roundInterval  = 3 * time.Second
	maxRoundPeriod = 30 * time.Second
	// baseRetryInterval is the least time between the starts of two base backups.
	baseRetryInterval = 10 * time.Second
	// A region has a stream for each nodesPerShard nodes. A restore applies the streams in parallel.
	nodesPerShard = 3
	maxShardCount = 32
)

var (
	archiveJobID = jobs.DeriveID(archiveKind)
	baseJobID    = jobs.DeriveID(archiveKind, backupKind)
)

// archiver is the coordinator of an archive. In each round, it has every stream write its changes through one timestamp, and
// records that in the index. The next round lets the feed discard them.
//
// The cluster commits the end of a round first, and the index has it before any file does. So a cluster that has a lower one
// than the index was started from an older copy, and the files may have commits that it lacks.
type archiver struct {
	*Service
	*location
	job     *jobs.Execution
	payload *jobspb.Archive
	index   storedIndex
	// chain is the last of index.
	chain         *jobspb.Chain
	baseStartedAt time.Time
	// hasCurrentBase is set once the last base backup is known to be of cluster version 6.
	hasCurrentBase bool
}

func (s *Service) runArchive(ctx context.Context, job *jobs.Execution) error {
	a := &archiver{Service: s, job: job, payload: new(jobspb.Archive)}
	pgerror.Raise(job.DecodePayload(a.payload))
	a.location = pgerror.Must(s.openSealedLocation(ctx, a.payload.Location))
	if a.payload.ChainStart == 0 {
		return a.createFeed(ctx)
	}
	err := convertGap(a.runChain(ctx))
	if gap, hasCode := errors.AsType[*pgerror.Error](err); hasCode && gap.Code == gapCode {
		s.Feeds.Logger.Warn("the archive has a gap, and continues with a new base backup", "reason", gap.Message)
		a.payload.FeedName, a.payload.ChainStart, a.payload.GapReason = feedNamePrefix+rand.Text(), 0, gap.Message
		return job.Restart(ctx, a.payload)
	}
	return err
}

// dropFeeds drops those of all chains but one.
func (s *Service) dropFeeds(ctx context.Context, keptName string) error {
	feeds, err := s.Feeds.List(ctx)
	for i := 0; i < len(feeds) && err == nil; i++ {
		if name := feeds[i].Name; strings.HasPrefix(name, feedNamePrefix) && name != keptName {
			err = s.Feeds.Drop(ctx, name)
		}
	}
	return err
}

func (s *Service) endArchive(ctx context.Context, txn kv.Txn, _ *jobs.Execution) error {
	if err := s.dropFeeds(ctx, ""); err != nil {
		return err
	}
	return jobs.Fail(ctx, txn, baseJobID, pgerror.New(pgerrcode.QueryCanceled, "the archive was stopped"))
}

func (s *Service) getGlobalFenceTime() int64 {
	return int64(s.Feeds.Host.GetTopology().GetGlobalFence().Time)
}

func (a *archiver) createFeed(ctx context.Context) error {
	// A feed that starts during the recovery of a region has a gap at once.
	if a.Feeds.IsRecoveringGroup() {
		a.job.RecordWarning(ctx, pgerror.New(gapCode, "the archive waits for the end of a recovery"))
		for a.Feeds.IsRecoveringGroup() {
			pgerror.Raise(ctxtime.Sleep(ctx, roundInterval))
		}
	}
	pgerror.Raise(a.dropFeeds(ctx, a.payload.FeedName))
	a.payload.GlobalFenceTime = a.getGlobalFenceTime()
	// An earlier attempt may have created the feed. Its commit is settled, so it precedes the start that Create returns.
	start, err := a.Feeds.Create(ctx, feed.Feed{Name: a.payload.FeedName, IncludesIndexes: true})
	if pgerror.GetCode(err) == pgerrcode.DuplicateObject {
		start = a.Feeds.Host.Clock.Now()
	} else if err != nil {
		return err
	}
	a.payload.ChainStart = int64(start)
	return a.job.Restart(ctx, a.payload)
}

func (a *archiver) runChain(ctx context.Context) (err error) {
	if a.index, err = a.readArchiveIndex(ctx); err != nil {
		return err
	}
	if count := len(a.index.Chains); count == 0 || a.index.Chains[count-1].Start < a.payload.ChainStart {
		a.index.Chains = append(a.index.Chains, &jobspb.Chain{Start: a.payload.ChainStart, Through: a.payload.ChainStart, GapReason: a.payload.GapReason})
	}
	if a.chain = a.index.Chains[len(a.index.Chains)-1]; a.chain.Start != a.payload.ChainStart {
		return pgerror.New(gapCode, "the cluster has lost the state of the archive")
	}
	if begun, err := a.Feeds.ConfirmAndBegin(ctx, a.payload.FeedName, 0, 0); err != nil {
		return err
	} else if int64(begun) < a.chain.BegunThrough {
		return cmp.Or[error](a.checkGlobalFence(), pgerror.New(gapCode, "the cluster was started from an older copy of its disks"))
	}
	tasks, ctx := errgroup.WithContext(ctx)
	expiries := make(chan map[string]clusterid.RegionID, 1)
	a.job.StartInGroup(tasks, func() error { return a.deleteExpired(ctx, expiries) })
	a.job.StartInGroup(tasks, func() (err error) {
		defer pgerror.RecoverRaised(&err)
		for hasExpired := true; ; hasExpired = false {
			a.writeRound(ctx)
			a.maybeAdvanceBase(ctx)
			hasExpired = removeExpired(a.index.ArchiveIndex, time.Duration(a.payload.Settings.RetentionNanoseconds)) || hasExpired
			pgerror.Raise(a.writeArchiveIndex(ctx, &a.index))
			if hasExpired && len(expiries) == 0 {
				expiries <- a.listStoreHomes()
			}
			pgerror.Raise(ctxtime.Sleep(ctx, hlc.Timestamp(a.chain.Through).Add(roundInterval).Sub(a.Feeds.Host.Clock.Now())))
		}
	})
	return tasks.Wait()
}

// listStoreHomes returns, for each key of location.stores, the home whose nodes can reach it.
func (a *archiver) listStoreHomes() map[string]clusterid.RegionID {
	homes := map[string]clusterid.RegionID{}
	for _, stream := range a.chain.Streams {
		if a.stores[stream.Region] != nil && stream.End == 0 {
			homes[stream.Region] = clusterid.RegionID(stream.Home)
		}
	}
	return homes
}

func (a *archiver) deleteExpired(ctx context.Context, expiries <-chan map[string]clusterid.RegionID) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case homes := <-expiries:
			for region, home := range homes {
				err := a.job.CallWorker(ctx, home, 0, &jobspb.ArchiveCall{Task: &jobspb.ArchiveCall_DeleteExpired{DeleteExpired: region}})
				if err != nil && ctx.Err() == nil {
					a.Feeds.Logger.Warn("expired files of the archive were not deleted", "error", err)
				}
			}
		}
	}
}

// writeRound advances chain.Through.
func (a *archiver) writeRound(ctx context.Context) {
	through := min(int64(a.Feeds.Host.Clock.Now()), a.chain.Through+int64(maxRoundPeriod))
	if through <= a.chain.Through {
		return
	}
	a.chain.BegunThrough = int64(pgerror.Must(a.Feeds.ConfirmAndBegin(ctx, a.payload.FeedName, hlc.Timestamp(a.chain.Through), hlc.Timestamp(through))))
	a.updateStreams(ctx)
	pgerror.Raise(a.writeArchiveIndex(ctx, &a.index))
	calls, callContext := errgroup.WithContext(ctx)
	for _, stream := range a.chain.Streams {
		if a.isDue(stream) {
			period := &jobspb.StreamPeriod{ChainStart: a.chain.Start, Stream: stream, After: a.chain.Through, Through: through}
			a.job.StartInGroup(calls, func() error {
				call := &jobspb.ArchiveCall{Task: &jobspb.ArchiveCall_WriteChanges{WriteChanges: period}}
				return a.job.CallWorker(callContext, clusterid.RegionID(stream.Home), int(stream.Shard)*nodesPerShard, call)
			})
		}
	}
	pgerror.Raise(calls.Wait())
	pgerror.Raise(a.checkGlobalFence())
	a.chain.Through = through
}

// checkGlobalFence ends the chain at a recovery of the global group, which may have lost commits that the archive has.
func (a *archiver) checkGlobalFence() error {
	if a.getGlobalFenceTime() != a.payload.GlobalFenceTime {
		return pgerror.New(gapCode, "the global group was recovered")
	}
	return nil
}

// updateStreams reads the schema after the end of the round was chosen, so it has each region with a row by then, unless
// that has been dropped since. Such a region stays in the topology until the feed has confirmed its changes.
func (a *archiver) updateStreams(ctx context.Context) {
	var catalog *schema.Catalog
	pgerror.Raise(a.job.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		catalog, err = a.Catalogs.GetCatalog(ctx, txn)
		return err
	}))
	regions, view := catalog.GetRegions(a.Store.InitialRegions()), a.Feeds.Host.GetTopology()
	for home, region := range slices.Concat([]string{mainLocation}, regions) {
		if id := clusterid.RegionID(home); catalog.GetRegionState(id) == schema.RegionDropped && !view.IsRegionDropped(id) {
			region = view.GetRegionName(id)
		}
		isKnown := slices.ContainsFunc(a.chain.Streams, func(stream *jobspb.ChangeStream) bool { return int(stream.Home) == home })
		if isKnown || home != int(clusterid.GlobalHome) && region == "" {
			continue
		}
		shardCount := min(max(len(view.ListRegionNodes(clusterid.RegionID(home)))/nodesPerShard, 1), maxShardCount)
		for shard := range uint32(shardCount) {
			a.chain.Streams = append(a.chain.Streams,
				&jobspb.ChangeStream{Home: uint32(home), Region: region, Shard: shard, ShardCount: uint32(shardCount), Start: a.chain.Through})
		}
	}
	for _, stream := range a.chain.Streams {
		if stream.Home != uint32(clusterid.GlobalHome) && regions[stream.Home-1] == "" && a.isDue(stream) {
			a.endStream(ctx, stream)
		}
	}
}

// isDue reports whether stream needs a file in the next round.
func (a *archiver) isDue(stream *jobspb.ChangeStream) bool {
	return stream.End == 0 || stream.FilesThrough == 0 && stream.End > a.chain.Through
}

// endStream follows the drop of a region. Its nodes leave once their last change is archived, and no other node may be able
// to write the empty files through the end.
func (a *archiver) endStream(ctx context.Context, stream *jobspb.ChangeStream) {
	stream.End = cmp.Or(stream.End, int64(a.Feeds.Host.Clock.Now()))
	if !a.Feeds.Host.GetTopology().IsVersionActive(clusterversion.Version6) {
		return
	}
	errHasChanges := errors.New("the stream has changes")
	rest := &jobspb.StreamPeriod{Stream: stream, After: a.chain.Through, Through: stream.End}
	if err := visitFeed(ctx, a.Feeds, rest, func(feed.Change) error { return errHasChanges }); err != errHasChanges {
		pgerror.Raise(err)
		stream.FilesThrough = a.chain.Through
	}
}

// maybeAdvanceBase starts the next base backup if that is due, or adds it to the chain if it is complete.
func (a *archiver) maybeAdvanceBase(ctx context.Context) {
	next := new(jobspb.Base)
	if count := len(a.chain.Bases); count > 0 {
		last := a.chain.Bases[count-1]
		if a.chain.Through-last.Snapshot < a.payload.Settings.BaseIntervalNanoseconds && !a.isBaseOutdated(ctx, last) {
			return
		}
		next.Number = last.Number + 1
	}
	if pgerror.Must(a.loadPayload(ctx, baseJobID, new(jobspb.Backup))) {
		return
	}
	directory := getBaseDirectory(a.chain.Start, next.Number)
	manifest, err := a.enterDirectory(directory).readManifest(ctx, manifestName)
	if !objectstore.IsNotFound(err) {
		pgerror.Raise(err)
		next.Snapshot = manifest.SnapshotTime.UnixNano()
		a.chain.Bases = append(a.chain.Bases, next)
	} else if time.Since(a.baseStartedAt) >= baseRetryInterval {
		a.reportBaseFailure(ctx)
		a.baseStartedAt = time.Now()
		pgerror.Raise(a.Jobs.EnsureJobs(ctx, func(txn kv.Txn) ([]jobs.Definition, error) {
			return []jobs.Definition{{
				ID: baseJobID, Kind: backupKind, Description: a.enterDirectory(directory).formatURL(), Owner: schema.RootRoleOID,
				Payload: &jobspb.Backup{Location: a.payload.Location, BaseDirectory: directory},
			}}, a.job.CheckLease(ctx, txn)
		}))
	}
}

// isBaseOutdated reports whether cluster version 6 has become active since base. Earlier nodes omit the pauses of row expiry from
// the bases and the changes that they write.
func (a *archiver) isBaseOutdated(ctx context.Context, base *jobspb.Base) bool {
	if a.hasCurrentBase || !a.Feeds.Host.GetTopology().IsVersionActive(clusterversion.Version6) {
		return false
	}
	manifest, err := a.enterDirectory(getBaseDirectory(a.chain.Start, base.Number)).readManifest(ctx, manifestName)
	if err != nil { // The changes can be archived without it. The next round repeats the read.
		a.Feeds.Logger.Warn("the last base backup of the archive is unreadable", "error", err)
		return false
	}
	a.hasCurrentBase = manifest.RecordsOrphans // Exactly the backups of that version have it.
	return !a.hasCurrentBase
}

// reportBaseFailure copies the error of the last base backup, whose record the next attempt hides, to that of the archive.
func (a *archiver) reportBaseFailure(ctx context.Context) {
	for _, status := range pgerror.Must(a.Jobs.ListStatuses(ctx, kv.StatementOptions{})) {
		if status.ID == baseJobID && status.ErrorCode != "" && status.State != "succeeded" && !a.baseStartedAt.IsZero() {
			a.job.RecordWarning(ctx, pgerror.New(status.ErrorCode, "the base backup has failed: %s", status.ErrorText))
		}
	}
}

// extendToBase makes the plan include all storage that a later schema may use without writing it again.
func (m *locationManifest) extendToBase(ctx context.Context, txn kv.Txn, catalog *schema.Catalog) error {
	// No descriptor refers to the rows that a restore has loaded so far.
	if pgerror.Must(jobs.IsKindActive(ctx, txn, restoreKind)) {
		return pgerror.New(pgerrcode.SerializationFailure, "the base backup waits for the end of a restore")
	}
	m.Catalog = catalog
	return table.VisitPairs(ctx, txn, table.NewScans(listStateSpans(), 0), kv.ReadOptions{Columns: kvrow.AllColumns}, func(pair kv.Pair) error {
		if filterJobRow(pair.Key, pair.Row) != nil {
			m.SchemaRows = append(m.SchemaRows, pair)
		}
		return nil
	})
}

func (s *Service) serveArchiveCall(ctx context.Context, work *jobs.Work, request []byte) error {
	call := new(jobspb.ArchiveCall)
	pgerror.Raise(proto.Unmarshal(request, call))
	l, err := jobs.LoadSharedState(ctx, work, func() (*location, error) {
		payload := new(jobspb.Archive)
		pgerror.Raise(work.DecodePayload(payload))
		return s.openSealedLocation(ctx, payload.Location)
	})
	if err != nil {
		return err
	} else if period := call.GetWriteChanges(); period != nil {
		return l.writeChanges(ctx, s.Feeds, period)
	}
	return l.deleteExpiredFiles(ctx, call.GetDeleteExpired())
}
