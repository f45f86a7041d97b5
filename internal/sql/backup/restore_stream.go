package backup

import (
	"context"
	"io"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	// maxConcurrentBatches hides the latency of commits across regions, and bounds memory.
	maxConcurrentBatches = 6
	// maxBatchAttempts bounds the attempts of a batch that is refused or has an unknown outcome.
	maxBatchAttempts = 10
	// batchUnavailableTimeout is long, because a group refuses writes while its storage is behind.
	batchUnavailableTimeout = 30 * time.Second
)

// streamRestore is one call of RestoreStream.
type streamRestore struct {
	restorePlan
	reader *reader
	job    *jobs.AttachedJob
	// homes are those of the batches so far.
	homes   []clusterid.RegionID
	stripes map[kvkey.Partition]*partitionStripes
}

// RestoreStream loads the backup in input into an empty cluster, and returns the number of rows. After any error but
// 40003 the cluster is still empty. warn receives the result of Manifest.DescribeMissingRows.
func (s *Service) RestoreStream(ctx context.Context, input io.Reader, warn func(line string)) (rowCount int64, err error) {
	r := &streamRestore{stripes: map[kvkey.Partition]*partitionStripes{}}
	if r.reader, err = newReader(input); err != nil {
		return 0, err
	}
	r.restorePlan = restorePlan{Restore: new(jobspb.Restore), service: s, manifest: &r.reader.manifest}
	for _, line := range r.manifest.DescribeMissingRows() {
		warn(line)
	}
	defineJob := func(txn kv.Txn) (jobs.Definition, error) {
		description := "backup of " + r.manifest.SnapshotTime.UTC().Format(time.RFC3339)
		return jobs.Definition{Kind: restoreKind, Owner: schema.RootRoleOID, Payload: r.Restore, Description: description},
			r.reserveStorage(ctx, txn)
	}
	isLoaded := false
	err = s.Jobs.RunAttached(ctx, schema.NewRandomID(), defineJob, func(job *jobs.AttachedJob) (err error) {
		r.job = job
		for _, line := range r.describeRepairs() {
			warn(line)
		}
		if err := r.ensurePartitions(ctx); err != nil {
			return err
		}
		if rowCount, err = r.loadBatches(ctx); err != nil {
			return err
		}
		isLoaded = true
		return job.Finish(ctx, r.homes, func(txn kv.Txn) error { return r.publishCatalog(ctx, txn) })
	})
	if !isLoaded {
		return 0, convertUnknownOutcome(err)
	}
	s.Jobs.WakeCoordinator() // The backup may have outdated indexes.
	return rowCount, err
}

// convertUnknownOutcome is for the transactions before the last one, which publish nothing.
func convertUnknownOutcome(err error) error {
	if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		return pgerror.New(pgerror.RegionUnavailable, "nothing was restored, because a write was not confirmed")
	}
	return err
}

func (r *streamRestore) loadBatches(ctx context.Context) (rowCount int64, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentBatches)
	for err == nil {
		var next *batch
		var index *table.Index
		if next, index, err = r.reader.readBatch(); err != nil {
			break
		}
		r.homes = schema.SetMembership(r.homes, r.convertPartition(kvkey.GetPartition(next.prefix)).Home, true)
		rowCount += int64(countRows(next, index))
		r.maybeStartStripe(ctx, next, index)
		r.job.StartInGroup(tasks, func() error { return r.commitBatch(ctx, next, index) })
		err = context.Cause(ctx)
	}
	if taskErr := tasks.Wait(); err == io.EOF {
		err = taskErr
	}
	return rowCount, err
}

// countRows does not count the entries of secondary indexes.
func countRows(entries *batch, index *table.Index) int {
	if !index.IsPrimary() {
		return 0
	}
	return len(entries.entries)
}

// commitBatch may repeat a transaction whose outcome is unknown, because its writes are idempotent.
func (r *streamRestore) commitBatch(ctx context.Context, next *batch, index *table.Index) (err error) {
	key, options := r.convertPrefix(index, next.prefix), kv.TxnOptions{AllowsOversizedRows: true}
	for range maxBatchAttempts {
		err = r.job.CommitBatch(ctx, countRows(next, index), options, func(txn kv.Txn) (err error) {
			txn.BeginStatement(kv.StatementOptions{UnavailableTimeout: batchUnavailableTimeout})
			for i := 0; i < len(next.entries) && err == nil; i++ {
				key = append(key[:kvkey.IndexPrefixLength], next.entries[i].keySuffix...)
				err = txn.Put(key, next.entries[i].row, kvrow.AllColumns)
			}
			return err
		})
		code := pgerror.GetCode(err)
		if code != pgerrcode.StatementCompletionUnknown && code != pgerror.RegionUnavailable {
			break
		}
	}
	return err
}
