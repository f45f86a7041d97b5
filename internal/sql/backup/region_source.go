package backup

import (
	"io"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
)

// RegionSource supplies one region's entries of a backup to the recovery of that region. The entries keep their
// keys, so the backup must be of the same cluster.
type RegionSource struct {
	*Manifest
	reader *reader
	region clusterid.RegionID
}

// OpenRegionSource reads the manifest of input. cluster is the Origin.Cluster of the recovering cluster.
func OpenRegionSource(input io.Reader, cluster string, region clusterid.RegionID) (*RegionSource, error) {
	r, err := newReader(input)
	if err != nil {
		return nil, err
	}
	manifest := &r.manifest
	if manifest.Cluster != cluster {
		return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			"the backup is of another cluster, or of a release that did not record its cluster")
	}
	if int(region) > len(manifest.Regions) || manifest.isExcluded(region) {
		return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the backup does not include the region")
	}
	return &RegionSource{manifest, r, region}, nil
}

// HasTable is false for a table that was created, truncated or rewritten after the backup.
func (s *RegionSource) HasTable(current *table.Layout) bool {
	return s.reader.indexes[string(current.Primary().AppendPrefix(nil, s.region))] != nil
}

// LoadTables passes the entries that belong to an index of one of layouts to importRows. It verifies the whole backup.
func (s *RegionSource) LoadTables(layouts []*table.Layout, importRows func([]kv.Pair) error) error {
	isCurrent := map[string]bool{}
	for _, layout := range layouts {
		for _, index := range layout.Indexes {
			isCurrent[string(index.AppendPrefix(nil, s.region))] = true
		}
	}
	for {
		next, _, err := s.reader.readBatch()
		if err == io.EOF {
			return nil
		}
		if err == nil && isCurrent[string(next.prefix)] {
			err = importRows(next.listPairs())
		}
		if err != nil {
			return err
		}
	}
}

func (b *batch) listPairs() []kv.Pair {
	pairs := make([]kv.Pair, len(b.entries))
	for i, stored := range b.entries {
		pairs[i] = kv.Pair{Key: slices.Concat(b.prefix, stored.keySuffix), Row: stored.row}
	}
	return pairs
}
