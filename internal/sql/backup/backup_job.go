package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/objectstore"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	backupKind = "backup"
	// maxSnapshotCount bounds how often a backup starts over.
	maxSnapshotCount = 3
	exportPageRows   = 2048
)

// The passes of a backup.
const (
	markerPass = iota
	exportPass
)

// checkUnused also shows that the location is reachable.
func (l *location) checkUnused(ctx context.Context) error {
	_, err := l.getStore(mainLocation).Get(ctx, l.prefix+manifestName)
	if objectstore.IsNotFound(err) {
		return nil
	} else if err == nil {
		err = l.newUsedError()
	}
	return err
}

func (l *location) newUsedError() error {
	return pgerror.New(pgerrcode.DuplicateFile, "%s already has a backup", l.formatURL())
}

func (s *Service) backUp(ctx context.Context, request *jobspb.BackupRequest, l *location, report func(string)) error {
	if err := l.checkUnused(ctx); err != nil {
		return err
	}
	definition := jobs.Definition{
		ID: jobs.DeriveID(backupKind, l.formatURL()), Kind: backupKind, Description: l.formatURL(), Owner: schema.RootRoleOID,
		Payload: &jobspb.Backup{Location: request.Location, ExcludedRegions: request.ExcludedRegions},
	}
	err := s.runJob(ctx, report, func(txn kv.Txn) (jobs.Definition, error) {
		return definition, s.checkRegionNames(ctx, txn, slices.Concat(request.ExcludedRegions, l.listSeparateRegions()))
	})
	if err != nil {
		return err
	}
	manifest, err := l.readManifest(ctx, manifestName)
	if err == nil {
		report(manifest.summarize().Describe("Wrote " + l.formatURL()))
	}
	return err
}

func (s *Service) runBackup(ctx context.Context, job *jobs.Execution) error {
	var payload jobspb.Backup
	pgerror.Raise(job.DecodePayload(&payload))
	l := pgerror.Must(s.openSealedLocation(ctx, payload.Location)).enterDirectory(payload.BaseDirectory)
	if job.GetSnapshot() == 0 {
		return s.planBackup(ctx, job, &payload, l)
	}
	manifest := pgerror.Must(l.readManifest(ctx, getPlanName(payload.Id)))
	job.ProgressStore = progressStore{l, manifest.ID}
	_, err := job.ProcessSpans(ctx, manifest.listPasses()...)
	if errors.Is(err, jobs.ErrSnapshotLost) && payload.SnapshotCount < maxSnapshotCount {
		return s.planBackup(ctx, job, &payload, l)
	} else if err != nil {
		return err
	}
	for _, output := range job.ListOutputs() {
		var file dataFile
		pgerror.Raise(codec.Decode(output, &file))
		manifest.Files = append(manifest.Files, file)
	}
	slices.SortFunc(manifest.Files, func(a, b dataFile) int { return bytes.Compare(a.Start, b.Start) })
	pgerror.Raise(l.createManifest(ctx, manifest))
	return job.CommitAndFinish(ctx, func(kv.Txn) error { return nil })
}

// planBackup takes a snapshot and writes its plan.
func (s *Service) planBackup(ctx context.Context, job *jobs.Execution, payload *jobspb.Backup, l *location) error {
	return job.RestartAtNewSnapshot(ctx, func(txn kv.Txn) (proto.Message, error) {
		catalog := pgerror.Must(s.Catalogs.GetCatalog(ctx, txn))
		plan := &locationManifest{ID: rand.Text(), SeparateRegions: l.listSeparateRegions()}
		plan.Manifest = *pgerror.Must(s.PrepareExport(ctx, txn, catalog, payload.ExcludedRegions))
		if payload.BaseDirectory != "" {
			pgerror.Raise(plan.extendToBase(ctx, txn, catalog))
		}
		payload.Id, payload.SnapshotCount = plan.ID, payload.SnapshotCount+1
		return payload, l.writeDocument(ctx, getPlanName(plan.ID), plan)
	})
}

func (m *locationManifest) listPasses() []jobs.Pass {
	passes := make([]jobs.Pass, exportPass+1)
	var markedRegions []string
	for prefix := range table.NewIndexDirectory(m.Catalog, m.Regions) {
		span := kvkey.PrefixSpan([]byte(prefix))
		home := kvkey.GetPartition(span.Start).Home
		if m.isExcluded(home) {
			continue
		}
		passes[exportPass].Spans = append(passes[exportPass].Spans, span)
		if region := m.getRegionName(home); slices.Contains(m.SeparateRegions, region) && !slices.Contains(markedRegions, region) {
			markedRegions = append(markedRegions, region)
			passes[markerPass].Spans = append(passes[markerPass].Spans, kvkey.Span{Start: span.Start, End: append([]byte(prefix), 0)})
		}
	}
	return passes
}

// exporter is what the workers of a backup share on one node.
type exporter struct {
	*location
	plan    *locationManifest
	indexes table.IndexDirectory
	isBase  bool
}

// explainUnsharedDirectory converts the error for a file that another node has written.
func explainUnsharedDirectory(err error) error {
	if missing, hasCode := errors.AsType[*pgerror.Error](err); hasCode && objectstore.IsNotFound(err) {
		return pgerror.New(missing.Code, "%s on a node; a directory must be shared by all nodes that write to it", missing.Message)
	}
	return err
}

func (s *Service) exportSpan(ctx context.Context, work *jobs.SpanWork) error {
	e, err := jobs.LoadSharedState(ctx, work.Work, func() (*exporter, error) {
		var payload jobspb.Backup
		pgerror.Raise(work.DecodePayload(&payload))
		l := pgerror.Must(s.openSealedLocation(ctx, payload.Location)).enterDirectory(payload.BaseDirectory)
		plan, err := l.readManifest(ctx, getPlanName(payload.Id))
		if err != nil {
			return nil, explainUnsharedDirectory(err)
		}
		return &exporter{l, plan, table.NewIndexDirectory(plan.Catalog, plan.Regions), payload.BaseDirectory != ""}, nil
	})
	if err != nil {
		return err
	}
	region := e.plan.getRegionName(kvkey.GetPartition(work.Span.Start).Home)
	if work.Pass == markerPass {
		pgerror.Raise(e.writeFile(ctx, region, getMarkerName(e.plan.ID), nil))
		work.RecordProgress(work.Span.End, 0, 0, nil)
		return nil
	}
	txn := s.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true, Snapshot: work.GetSnapshot()})
	defer txn.Rollback()
	return e.exportFiles(ctx, txn, work, region)
}

// exportFiles reads each file while it writes the previous one.
func (e *exporter) exportFiles(ctx context.Context, txn kv.Txn, work *jobs.SpanWork, region string) error {
	var upload errgroup.Group
	marker := getPlanName(e.plan.ID)
	if slices.Contains(e.plan.SeparateRegions, region) {
		marker = getMarkerName(e.plan.ID)
	}
	var encoders [2]entryEncoder
	scans := []kv.Scan{{Span: work.Span, Limit: exportPageRows}}
	for count := 0; !scans[0].Done && (count == 0 || time.Now().Before(work.Deadline) && !work.TrySplit(scans[0].Span.Start)); count++ {
		encoder := &encoders[count%len(encoders)]
		file, err := e.fillFile(ctx, txn, work, scans, encoder)
		if uploadErr := upload.Wait(); uploadErr != nil {
			return uploadErr
		} else if err != nil {
			return err
		}
		work.StartInGroup(&upload, func() error {
			var output []byte
			if len(encoder.payload) > 0 {
				storedBytes, err := e.writeBeside(ctx, region, marker, e.getFileName(e.plan.ID, file), encoder.payload)
				if err != nil {
					return err
				}
				file.StoredBytes = int64(storedBytes)
				output = codec.Append(nil, file)
			}
			work.RecordProgress(file.End, file.RowCount, file.ByteCount, output)
			return nil
		})
	}
	return upload.Wait()
}

// fillFile reads at least one page.
func (e *exporter) fillFile(
	ctx context.Context, txn kv.Txn, work *jobs.SpanWork, scans []kv.Scan, encoder *entryEncoder,
) (*dataFile, error) {
	index, file := e.indexes.FindIndex(work.Span.Start), &dataFile{Start: bytes.Clone(scans[0].Span.Start)}
	options := kv.ReadOptions{Columns: kvrow.AllColumns, IsUntracked: true, Memory: new(arena.Arena[byte])}
	removeDroppedColumns := newColumnFilter(index)
	if e.isBase {
		removeDroppedColumns = func(row kvrow.Row) kvrow.Row { return row } // The schema of the restored time decides.
	}
	encoder.payload, encoder.lastKey = encoder.payload[:0], encoder.lastKey[:0]
	for {
		release, err := work.AdmitBatch(ctx)
		if err != nil {
			return nil, err
		}
		options.Memory.Reset()
		txn.BeginStatement(kv.StatementOptions{})
		if err = txn.Scan(ctx, scans, options); err == nil {
			for _, pair := range scans[0].Pairs {
				encoder.addEntry(pair.Key, removeDroppedColumns(pair.Row))
				file.ByteCount += int64(len(pair.Key) + len(pair.Row))
			}
		}
		release()
		if index.IsPrimary() {
			file.RowCount += int64(len(scans[0].Pairs))
		}
		if scans[0].Done {
			file.End = work.Span.End
			return file, err
		} else if err != nil || len(encoder.payload) >= maxFileBytes || !time.Now().Before(work.Deadline) {
			file.End = bytes.Clone(scans[0].Span.Start)
			return file, err
		}
	}
}
