package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// A restore from an archive loads a base backup, and then applies each stream in windows, of which it writes only the
// last row of each key. Unlike a load, that depends on the order. So each stream has a progress row in its home, with its
// position and its current worker, which every transaction of the stream reads: a replaced worker commits nothing.
const (
	maxWindowBytes    = 32 << 20
	maxWindowDuration = 10 * time.Second

	positionColumn kvrow.ColumnID = 1
	workerColumn   kvrow.ColumnID = 2
)

var errWorkerReplaced = pgerror.New(pgerrcode.TransactionRollback, "another worker applies these changes of the archive")

// listProgressPrefixes returns the index of the progress rows in each home of the backup that has restored tables.
func (p *restorePlan) listProgressPrefixes() map[clusterid.RegionID][]byte {
	prefixes := map[clusterid.RegionID][]byte{}
	for _, relation := range p.listTables() {
		for _, partition := range table.NewLayout(relation, p.manifest.Regions).ListPartitions() {
			prefixes[partition.Home] = kvkey.AppendIndexPrefix(nil, p.convertPartition(partition), p.Point.ProgressId, p.Point.ProgressId)
		}
	}
	if prefixes[clusterid.GlobalHome] != nil {
		prefixes[clusterid.GlobalHome] = kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, p.Point.ProgressId, p.Point.ProgressId)
	}
	return prefixes
}

func (i *importer) replayAndFinish(ctx context.Context, job *jobs.Execution) error {
	prefixes := i.listProgressPrefixes()
	for _, prefix := range prefixes {
		job.DeclareWrites(kvkey.GetPartition(prefix).Home)
	}
	calls, callContext := errgroup.WithContext(ctx)
	for _, period := range i.Point.Periods {
		if prefix := prefixes[clusterid.RegionID(period.Stream.Home)]; prefix != nil {
			job.StartInGroup(calls, func() error {
				return job.CallWorker(callContext, kvkey.GetPartition(prefix).Home, int(period.Stream.Shard), period)
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return job.CommitAndFinish(ctx, func(txn kv.Txn) error {
		pgerror.Raise(i.publishCatalog(ctx, txn))
		return ddl.DiscardStorage(txn, slices.Collect(maps.Values(prefixes)), schema.RootRoleOID, "progress of a restore")
	})
}

// replayer applies one stream.
type replayer struct {
	work        *jobs.Work
	progressKey []byte
	workerID    int64
	isOnlyShard bool

	// window has the last row of each changed key, which is that of the cluster.
	window      map[string]kvrow.Row
	windowBytes int
}

func (s *Service) replayChanges(ctx context.Context, work *jobs.Work, request []byte) error {
	i, period := pgerror.Must(s.loadSharedImporter(ctx, work)), new(jobspb.StreamPeriod)
	pgerror.Raise(proto.Unmarshal(request, period))
	r := &replayer{
		work: work, progressKey: append(i.listProgressPrefixes()[clusterid.RegionID(period.Stream.Home)], byte(period.Stream.Shard)),
		workerID: schema.NewRandomID(), isOnlyShard: period.Stream.ShardCount == 1, window: map[string]kvrow.Row{},
	}
	period.After = max(period.After, pgerror.Must(r.takeOver(ctx)))
	targets := map[string]string{}
	for target, source := range i.sources {
		targets[string(source.prefix)] = target
	}
	savedAt := time.Now()
	return i.root.visitChanges(ctx, period, changeVisitor{
		visitChange: func(key []byte, row kvrow.Row) error {
			if target := targets[string(key[:kvkey.IndexPrefixLength])]; target != "" {
				if row != nil {
					row = slices.Clone(i.sources[target].convertRow(row))
				}
				r.window[target+string(key[kvkey.IndexPrefixLength:])] = row
				r.windowBytes += len(key) + len(row) + entryOverheadBytes
			}
			if r.windowBytes < maxWindowBytes {
				return nil
			}
			return r.commitWindow(ctx)
		},
		finishFile: func(through hlc.Timestamp) error {
			if int64(through) < period.Through && time.Since(savedAt) < maxWindowDuration {
				return nil
			} else if err := r.commitWindow(ctx); err != nil {
				return err
			}
			savedAt = time.Now()
			return work.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
				pgerror.Raise(r.checkWorker(ctx, txn))
				return r.putProgress(txn, int64(through))
			})
		},
	})
}

func (r *replayer) putProgress(txn kv.Txn, position int64) error {
	return txn.Put(r.progressKey, kvrow.NewRow(nil).AppendInt(positionColumn, position).AppendInt(workerColumn, r.workerID), kvrow.AllColumns)
}

// takeOver returns the timestamp through which earlier workers have applied the stream, or zero.
func (r *replayer) takeOver(ctx context.Context) (position int64, err error) {
	err = r.work.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		position, _ = pgerror.Must(table.GetRow(ctx, txn, r.progressKey, kv.LockWait)).GetInt(positionColumn)
		return r.putProgress(txn, position)
	})
	return position, err
}

func (r *replayer) checkWorker(ctx context.Context, txn kv.Txn) error {
	row, err := table.GetRow(ctx, txn, r.progressKey, kv.NoLock)
	if workerID, _ := row.GetInt(workerColumn); err == nil && workerID != r.workerID {
		return errWorkerReplaced
	}
	return err
}

func (r *replayer) commitWindow(ctx context.Context) error {
	writer := newSegmentWriter(ctx, r.work, kvkey.GetPartition(r.progressKey).Home)
	// The runs of several shards would cover the same spans, and conflict.
	writer.check, writer.options.CommitsRuns = r.checkWorker, r.isOnlyShard
	for _, key := range slices.Sorted(maps.Keys(r.window)) {
		if writer.addEntry(nil, []byte(key), r.window[key]) != nil {
			break // finish returns the same error.
		}
	}
	r.window, r.windowBytes = map[string]kvrow.Row{}, 0
	return writer.finish()
}
