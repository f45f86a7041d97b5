package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// findArchivePoint returns what restores the archive to asOf, or to its last restorable time if that is hlc.MaxTimestamp.
// It removes the locations of regions from description, which is that of l, that the archive had only at other times.
// version is that of the cluster that stores the result.
func (l *location) findArchivePoint(
	ctx context.Context, description *jobspb.Location, asOf hlc.Timestamp, version clusterversion.Version,
) (*jobspb.ArchivePoint, error) {
	index, err := l.readArchiveIndex(ctx)
	if err != nil {
		return nil, err
	}
	for _, chain := range slices.Backward(index.Chains) {
		through := int64(asOf)
		if asOf == hlc.MaxTimestamp {
			through = chain.Through
		}
		if base := findBase(chain, through); base != nil {
			var files locationManifest
			if err := l.enterDirectory(getBaseDirectory(chain.Start, base.Number)).readDocument(ctx, manifestName, &files); err != nil {
				return nil, err
			}
			maps.DeleteFunc(description.RegionUrls, func(region, _ string) bool {
				return slices.Contains(index.SeparateRegions, region) && !slices.Contains(files.SeparateRegions, region)
			})
			if l, err = openLocation(description); err != nil {
				return nil, err
			}
			return l.buildArchivePoint(ctx, chain, base, through, version)
		}
	}
	return nil, pgerror.New(gapCode, "%s cannot restore that time.\n%s", l.formatURL(), strings.Join(describePeriods(index.ArchiveIndex), "\n"))
}

func (l *location) buildArchivePoint(
	ctx context.Context, chain *jobspb.Chain, base *jobspb.Base, through int64, version clusterversion.Version,
) (*jobspb.ArchivePoint, error) {
	point := &jobspb.ArchivePoint{BaseDirectory: getBaseDirectory(chain.Start, base.Number)}
	files, err := l.enterDirectory(point.BaseDirectory).readManifest(ctx, manifestName)
	if err != nil {
		return nil, err
	}
	rows := schemaRows{rows: map[string]kvrow.Row{}}
	for _, pair := range files.SchemaRows {
		rows.rows[string(pair.Key)] = pair.Row
	}
	for _, stream := range chain.Streams {
		if stream.End != 0 && stream.End < through {
			continue
		}
		period := &jobspb.StreamPeriod{ChainStart: chain.Start, Stream: stream, After: max(base.Snapshot, stream.Start), Through: through}
		if stream.FilesThrough != 0 {
			period.Through = max(min(through, stream.FilesThrough), period.After)
		}
		if point.Periods = append(point.Periods, period); stream.Home == uint32(clusterid.GlobalHome) {
			if err := l.visitChanges(ctx, period, changeVisitor{visitChange: rows.applyChange}); err != nil {
				return nil, err
			}
		}
	}
	catalog, err := new(schema.Cache).GetCatalog(ctx, rows)
	if err != nil {
		return nil, err
	}
	editor := omitTransientObjects(catalog).Edit()
	editor.RecordOIDNumbering(files.Catalog.GetOIDNumbering())
	manifest := &Manifest{Origin: files.Origin, SnapshotTime: hlc.Timestamp(through).Time(), Catalog: editor.Catalog}
	manifest.Regions = catalog.GetRegions(files.Regions)
	if err := manifest.readSequences(ctx, rows); err != nil {
		return nil, err
	}
	if version >= clusterversion.Version6 {
		if err := manifest.readPausedExpiries(ctx, rows); err != nil {
			return nil, err
		}
	}
	point.Manifest, err = json.Marshal(manifest)
	return point, err
}

// compressManifest lets the record of a job, which is one row, hold the schema of a large cluster.
func compressManifest(point *jobspb.ArchivePoint) {
	if !point.IsCompressed {
		point.Manifest, point.IsCompressed = newCompressor().EncodeAll(point.Manifest, nil), true
	}
}

func decodeManifest(point *jobspb.ArchivePoint) (manifest *Manifest, err error) {
	encoded, manifest := point.Manifest, new(Manifest)
	if point.IsCompressed {
		if encoded, err = decompress(encoded); err != nil {
			return nil, err
		}
	}
	return manifest, codec.DecodeJSON(encoded, manifest)
}

// schemaRows has the rows of listStateSpans. It implements the methods of kv.Txn that read those.
type schemaRows struct {
	kv.Txn
	rows map[string]kvrow.Row
}

func (s schemaRows) applyChange(key []byte, row kvrow.Row) error {
	if bytes.Equal(key[2:kvkey.KeyspacePrefixLength], kvkey.SchemaVersionKey[2:kvkey.KeyspacePrefixLength]) || activeJobSpan.Contains(key) {
		s.rows[string(key)] = bytes.Clone(row)
	}
	return nil
}

func (s schemaRows) GetSchemaVersion(context.Context) (int64, error) {
	version, _ := s.rows[string(kvkey.SchemaVersionKey)].GetInt(1)
	return version, nil
}

func (s schemaRows) Get(_ context.Context, keys [][]byte, _ kv.ReadOptions, rows []kvrow.Row) error {
	for i, key := range keys {
		rows[i] = s.rows[string(key)]
	}
	return nil
}

func (s schemaRows) Scan(_ context.Context, scans []kv.Scan, _ kv.ReadOptions) error {
	for i := range scans {
		scan := &scans[i]
		scan.Pairs, scan.Done = nil, true
		for key, row := range s.rows {
			if row != nil && scan.Span.Contains([]byte(key)) {
				scan.Pairs = append(scan.Pairs, kv.Pair{Key: []byte(key), Row: row})
			}
		}
		slices.SortFunc(scan.Pairs, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	}
	return nil
}
