package backup

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// importer is a restore from a location, on its coordinator or a worker.
type importer struct {
	restorePlan
	root *location
	// location is root, or the base backup of that archive.
	*location
	files *locationManifest
	// sources has the restored indexes by their prefixes in the cluster.
	sources map[string]indexSource
}

// indexSource is an index in one home of the backup.
type indexSource struct {
	index      *table.Index
	prefix     []byte
	convertRow func(kvrow.Row) kvrow.Row
}

func (s *Service) restoreLocation(ctx context.Context, request *jobspb.BackupRequest, l *location, report func(string)) (err error) {
	payload := &jobspb.Restore{Location: request.Location, Selection: request.Selection}
	if request.AsOf != 0 {
		description, err := s.unsealLocation(ctx, request.Location)
		if err != nil {
			return err
		} else if payload.Point, err = l.findArchivePoint(ctx, description, hlc.Timestamp(request.AsOf), s.readClusterVersion()); err != nil {
			return err
		}
	}
	plan, err := s.openImporter(ctx, payload)
	if err != nil {
		return err
	}
	payload.BackupId = plan.files.ID
	definition := jobs.Definition{
		ID: jobs.DeriveID(restoreKind), Kind: restoreKind, Description: l.formatURL(), Owner: schema.RootRoleOID, Payload: payload,
	}
	if plan.isPartial() {
		definition.ID = schema.NewRandomID()
	}
	err = s.runJob(ctx, report, func(txn kv.Txn) (jobs.Definition, error) { return definition, plan.reserveStorage(ctx, txn) })
	if err != nil {
		return err
	}
	if plan.isPartial() || payload.Point != nil {
		report(plan.describeSelection(l.formatURL()))
	} else {
		report(plan.files.summarize().Describe("Restored " + l.formatURL()))
	}
	for _, line := range plan.describeRepairs() {
		report(line)
	}
	return nil
}

func (s *Service) openImporter(ctx context.Context, payload *jobspb.Restore) (i *importer, err error) {
	i = &importer{sources: map[string]indexSource{}}
	if i.root, err = s.openSealedLocation(ctx, payload.Location); err != nil {
		return nil, err
	}
	i.location = i.root.enterDirectory(payload.Point.GetBaseDirectory())
	if i.files, err = i.readManifest(ctx, manifestName); err != nil {
		return nil, err
	} else if payload.BackupId != "" && i.files.ID != payload.BackupId {
		return nil, pgerror.New(pgerrcode.BadCopyFileFormat, "%s was replaced during the restore", i.formatURL())
	}
	i.restorePlan = restorePlan{Restore: payload, service: s, manifest: &i.files.Manifest}
	if payload.Point != nil {
		if i.manifest, err = decodeManifest(payload.Point); err != nil {
			return nil, err
		}
	}
	for _, relation := range i.listTables() {
		for _, index := range table.NewLayout(relation, i.manifest.Regions).Indexes {
			convertRow := func(row kvrow.Row) kvrow.Row { return row }
			if payload.Point != nil {
				convertRow = newColumnFilter(index)
			}
			for _, span := range index.ListSpans() {
				i.sources[string(i.convertPrefix(index, span.Start))] = indexSource{index, span.Start, convertRow}
			}
		}
	}
	return i, nil
}

func (s *Service) runRestore(ctx context.Context, job *jobs.Execution) error {
	payload := new(jobspb.Restore)
	pgerror.Raise(job.DecodePayload(payload))
	i := pgerror.Must(s.openImporter(ctx, payload))
	if !payload.IsPlaced {
		pgerror.Raise(i.ensurePartitions(ctx))
		if payload.IsPlaced = true; i.placeStripes(ctx) {
			return job.Restart(ctx, payload)
		}
	}
	defer s.Jobs.WakeCoordinator() // The backup may have outdated indexes.
	if payload.Point.GetIsBaseLoaded() {
		return i.replayAndFinish(ctx, job)
	}
	var pass jobs.Pass
	for _, prefix := range slices.Sorted(maps.Keys(i.sources)) {
		if len(i.files.findFiles(kvkey.PrefixSpan(i.sources[prefix].prefix))) > 0 {
			pass.Spans = append(pass.Spans, kvkey.PrefixSpan([]byte(prefix)))
		}
	}
	pgerror.Must(job.ProcessSpans(ctx, pass))
	if payload.Point != nil {
		payload.Point.IsBaseLoaded = true
		return job.Restart(ctx, payload) // The new epoch keeps a replaced worker from overwriting a change.
	}
	return job.CommitAndFinish(ctx, func(txn kv.Txn) error { return i.publishCatalog(ctx, txn) })
}

func replacePrefix(prefix, key []byte) []byte {
	return slices.Concat(prefix, key[kvkey.IndexPrefixLength:])
}

var errDeadline = errors.New("backup: the request has reached its deadline")

func (s *Service) loadSharedImporter(ctx context.Context, work *jobs.Work) (*importer, error) {
	return jobs.LoadSharedState(ctx, work, func() (*importer, error) {
		payload := new(jobspb.Restore)
		pgerror.Raise(work.DecodePayload(payload))
		return s.openImporter(ctx, payload)
	})
}

func (s *Service) importSpan(ctx context.Context, work *jobs.SpanWork) error {
	i, err := s.loadSharedImporter(ctx, work.Work)
	if err != nil {
		return err
	}
	return i.importFiles(ctx, work)
}

// importFiles records its progress once all entries that it has read are committed.
func (i *importer) importFiles(ctx context.Context, work *jobs.SpanWork) error {
	prefix := work.Span.Start[:kvkey.IndexPrefixLength]
	source := i.sources[string(prefix)]
	span := kvkey.Span{Start: replacePrefix(source.prefix, work.Span.Start), End: replacePrefix(source.prefix, work.Span.End)}
	files := i.files.findFiles(span)
	var rowCount, byteCount, fileBytes int64
	for _, file := range files {
		fileBytes += file.ByteCount
	}
	work.SetRemainingBytes(fileBytes)
	writer, next := newSegmentWriter(ctx, work.Work, kvkey.GetPartition(prefix).Home), work.Span.End
	var err error
	// The time starts at the first entry, because the download of a file may outlast a whole request.
	var deadline time.Time
	for j := 0; j < len(files) && err == nil; j++ {
		if rowCount > 0 && time.Now().After(deadline) {
			next = replacePrefix(prefix, files[j].Start)
			break
		}
		err = i.visitFile(ctx, i.files, &files[j], func(pair kv.Pair) error {
			switch {
			case !span.Contains(pair.Key):
				return nil
			case rowCount == 0:
				deadline = time.Now().Add(jobs.WorkDuration)
			case writer.isAtSegmentStart() && time.Now().After(deadline):
				next = replacePrefix(prefix, pair.Key)
				return errDeadline
			}
			rowCount, byteCount = rowCount+1, byteCount+int64(len(pair.Key)+len(pair.Row))
			return writer.addEntry(prefix, pair.Key[kvkey.IndexPrefixLength:], source.convertRow(pair.Row))
		})
	}
	if writeErr := writer.finish(); writeErr != nil {
		return writeErr
	} else if err != nil && err != errDeadline {
		return err
	}
	if !source.index.IsPrimary() {
		rowCount = 0
	}
	work.RecordProgress(bytes.Clone(next), rowCount, byteCount, nil)
	return nil
}
