package backup

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A backup in a location consists of these files:
//
//	data/ID/plan        the Manifest, which shows each worker that it shares the location
//	data/ID/marker      the same for the location of a region
//	data/ID/HASH        the entries of one span of one index, in the location of their region
//	data/ID/progress-*  a checkpoint of a region with unreplicated rows, which only the running job reads
//	manifest            the Manifest and the list of the data files, written last
//
// ID is random for each snapshot. So a name determines its file's content, and a worker that was replaced does no harm.
const (
	manifestName = "manifest"
	// maxFileBytes is the size, before compression, at which a file ends.
	maxFileBytes = 16 << 20
)

// locationManifest is the content of a plan, which has no Files, or of a manifest. Its JSON form is part of the format.
type locationManifest struct {
	Manifest
	ID              string
	SeparateRegions []string
	// SchemaRows, in the base backup of an archive, are the rows from which Manifest was read.
	SchemaRows []kv.Pair `json:",omitempty"`
	// Files is ordered by Start.
	Files []dataFile `json:",omitempty"`
}

// dataFile describes a file that has all entries with keys in [Start, End).
type dataFile struct {
	Start, End []byte
	// RowCount is zero for a secondary index. ByteCount is the memory of the entries.
	RowCount, ByteCount, StoredBytes int64
}

func (f *dataFile) Code(c *codec.Codec) {
	codec.Bytes(c, &f.Start)
	codec.Bytes(c, &f.End)
	codec.Int(c, &f.RowCount)
	codec.Int(c, &f.ByteCount)
	codec.Int(c, &f.StoredBytes)
}

func getPlanName(id string) string   { return "data/" + id + "/plan" }
func getMarkerName(id string) string { return "data/" + id + "/marker" }

// getFileName hides the keys of file, which are values of rows.
func (l *location) getFileName(id string, file *dataFile) string {
	hash := hmac.New(sha256.New, l.nameKey)
	hash.Write(codec.Append(nil, &kvkey.Span{Start: file.Start, End: file.End}))
	return fmt.Sprintf("data/%s/%.16x", id, hash.Sum(nil))
}

func (l *location) readManifest(ctx context.Context, name string) (*locationManifest, error) {
	manifest := new(locationManifest)
	if err := l.readDocument(ctx, name, manifest); err != nil {
		return nil, err
	}
	isMalformed := func(file dataFile) bool {
		return len(file.Start) < kvkey.IndexPrefixLength || len(file.End) < kvkey.IndexPrefixLength ||
			int(kvkey.GetPartition(file.Start).Home) > len(manifest.Regions)
	}
	if manifest.Catalog == nil || slices.ContainsFunc(manifest.Files, isMalformed) {
		return nil, l.newCorruptionError(mainLocation, name, "is malformed")
	}
	return manifest, l.checkSeparateRegions(manifest.SeparateRegions)
}

// getRegionName returns the name by which location finds the files of home.
func (o *Origin) getRegionName(home clusterid.RegionID) string {
	if home == clusterid.GlobalHome {
		return mainLocation
	}
	return o.Regions[home-1]
}

// findFiles returns the files that overlap span.
func (m *locationManifest) findFiles(span kvkey.Span) []dataFile {
	first := sort.Search(len(m.Files), func(i int) bool { return bytes.Compare(m.Files[i].End, span.Start) > 0 })
	end := sort.Search(len(m.Files), func(i int) bool { return bytes.Compare(m.Files[i].Start, span.End) >= 0 })
	return m.Files[first:max(first, end)]
}

// entryEncoder builds a list of keys with their rows. Each entry is
//
//	length that its key shares with the previous one | length of the rest | the rest | length of the row | the row
type entryEncoder struct{ payload, lastKey []byte }

func (e *entryEncoder) addEntry(key []byte, row kvrow.Row) {
	shared := 0
	for limit := min(len(key), len(e.lastKey)); shared < limit && key[shared] == e.lastKey[shared]; {
		shared++
	}
	e.payload = binary.AppendUvarint(binary.AppendUvarint(e.payload, uint64(shared)), uint64(len(key)-shared))
	e.payload = append(binary.AppendUvarint(append(e.payload, key[shared:]...), uint64(len(row))), row...)
	e.lastKey = append(e.lastKey[:shared], key[shared:]...)
}

// entryDecoder iterates over the payload of an entryEncoder. A copy of it needs its own key.
type entryDecoder struct {
	// rest is not empty after the last entry if the payload is malformed.
	rest []byte
	// key is overwritten by decodeNext. row is nil for a deletion.
	key []byte
	row kvrow.Row
}

func cutBytes(data []byte) (field, rest []byte, isValid bool) {
	length, offset := binary.Uvarint(data)
	if offset <= 0 || length > uint64(len(data)-offset) {
		return nil, nil, false
	} else if rest = data[offset:]; length > 0 {
		field = rest[:length:length]
	}
	return field, rest[length:], true
}

func (d *entryDecoder) decodeNext() bool {
	shared, offset := binary.Uvarint(d.rest)
	if offset <= 0 || shared > uint64(len(d.key)) {
		return false
	}
	suffix, rest, _ := cutBytes(d.rest[offset:])
	row, rest, isValid := cutBytes(rest)
	if !isValid || int(shared)+len(suffix) < kvkey.IndexPrefixLength {
		return false
	}
	d.rest, d.key, d.row = rest, append(d.key[:shared], suffix...), row
	return true
}

// visitFile calls visit with each entry of file. The row stays valid after the call, unlike the key.
func (l *location) visitFile(ctx context.Context, manifest *locationManifest, file *dataFile, visit func(kv.Pair) error) error {
	region, name := manifest.getRegionName(kvkey.GetPartition(file.Start).Home), l.getFileName(manifest.ID, file)
	payload, err := l.readFile(ctx, region, name)
	entries := entryDecoder{rest: payload}
	for err == nil && entries.decodeNext() {
		err = visit(kv.Pair{Key: entries.key, Row: entries.row})
	}
	if err == nil && len(entries.rest) > 0 {
		return l.newCorruptionError(region, name, "is malformed")
	}
	return err
}

func (m *locationManifest) summarize() Summary {
	summary := Summary{Manifest: &m.Manifest}
	for _, file := range m.Files {
		summary.RowCount, summary.ByteCount = summary.RowCount+file.RowCount, summary.ByteCount+file.StoredBytes
	}
	return summary
}
