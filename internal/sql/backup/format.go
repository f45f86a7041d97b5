// Package backup copies one snapshot of a cluster, and restores it. It copies index entries as they are stored, without
// decoding them. A backup is either files in a location (data_file.go), which the workers of a job write and read in
// parallel, or one stream through a client's connection.
//
// A stream is a header followed by frames, with integers in big-endian order:
//
//	header  magic (16 bytes) | format version (4)
//	frame   kind (1) | length (4) | S2-compressed payload | CRC-32C (4)
//
// Each checksum covers all earlier bytes except checksums, so it also detects a missing or reordered
// frame. The frames are one manifest, any number of batches, and one end frame.
package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/jackc/pgerrcode"
	"github.com/klauspost/compress/s2"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	magic = "regionsql-backup"
	// formatVersion also covers the encodings of descriptors, keys and rows.
	formatVersion = 1

	headerBytes      = len(magic) + 4
	frameHeaderBytes = 5
	// maxPayloadBytes bounds the manifest. A batch exceeds batchBytes by at most one entry.
	maxPayloadBytes = 256 << 20
)

type frameKind byte

const (
	manifestFrame frameKind = 'M'
	batchFrame    frameKind = 'B'
	endFrame      frameKind = 'E'
)

// Manifest is everything in a backup but the index entries. Its JSON form is part of the format.
type Manifest struct {
	Origin
	SnapshotTime time.Time
	Catalog      *schema.Catalog
	Sequences    map[schema.OID]SequenceState
	// PausedExpiries lists the tables that have a paused expiry job.
	PausedExpiries []schema.OID `json:",omitempty" version:"6"`
}

// Origin says what a backup is taken of.
type Origin struct {
	// Version is the release that wrote the backup.
	Version string
	// Cluster identifies the cluster. It is empty up to release 0.2.0.
	Cluster string
	// Regions is the result of schema.Catalog.GetRegions.
	Regions []string
	// ExcludedRegions names the regions whose rows the backup lacks.
	ExcludedRegions []string
	// RecordsOrphans is set if the cluster has maintained schema.SharedRegion.MayHaveOrphans.
	RecordsOrphans bool `json:",omitzero" version:"6"`
}

// SequenceState is the result of table.ReadSequenceState.
type SequenceState struct {
	LastValue int64
	IsCalled  bool
}

// batch is consecutive entries of one index in one home.
type batch struct {
	prefix  []byte
	entries []entry
}

type entry struct{ keySuffix, row []byte }

func (b *batch) Code(c *codec.Codec) {
	codec.Bytes(c, &b.prefix)
	codec.Messages(c, &b.entries)
}

func (e *entry) Code(c *codec.Codec) {
	codec.Bytes(c, &e.keySuffix)
	codec.Bytes(c, &e.row)
}

func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// frameWriter passes each frame to its output in one call.
type frameWriter struct {
	output   io.Writer
	checksum hash.Hash32
	// buffer holds the stream's header until the first frame is written.
	buffer []byte
}

func newFrameWriter(output io.Writer) *frameWriter {
	return &frameWriter{output, newChecksum(), binary.BigEndian.AppendUint32([]byte(magic), formatVersion)}
}

func (w *frameWriter) writeFrame(kind frameKind, payload []byte) error {
	if len(payload) > maxPayloadBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "a backup frame of %d bytes exceeds the limit of %d",
			len(payload), maxPayloadBytes)
	}
	compressed := s2.Encode(nil, payload)
	frame := binary.BigEndian.AppendUint32(append(w.buffer, byte(kind)), uint32(len(compressed)))
	frame = append(frame, compressed...)
	w.checksum.Write(frame)
	frame = w.checksum.Sum(frame)
	w.buffer = frame[:0]
	_, err := w.output.Write(frame)
	return err
}

// reader decodes a stream, and returns only data whose checksum is correct.
type reader struct {
	input    io.Reader
	checksum hash.Hash32
	offset   int64
	manifest Manifest
	indexes  table.IndexDirectory
}

// newReader reads the header and the manifest.
func newReader(input io.Reader) (*reader, error) {
	r := &reader{input: input, checksum: newChecksum()}
	if err := r.readHeader(); err != nil {
		return nil, err
	}
	kind, payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	if kind != manifestFrame || json.Unmarshal(payload, &r.manifest) != nil || r.manifest.Catalog == nil {
		return nil, r.newCorruptionError("the manifest is malformed")
	}
	r.indexes = table.NewIndexDirectory(r.manifest.Catalog, r.manifest.Regions)
	return r, nil
}

func (r *reader) readHeader() error {
	header, err := r.readBytes(headerBytes)
	if err != nil {
		return err
	}
	if string(header[:len(magic)]) != magic {
		return pgerror.New(pgerrcode.BadCopyFileFormat, "the input is not a regionsql backup")
	}
	if version := binary.BigEndian.Uint32(header[len(magic):]); version != formatVersion {
		return pgerror.New(pgerrcode.BadCopyFileFormat,
			"the backup has format version %d; this release reads version %d", version, formatVersion)
	}
	r.checksum.Write(header)
	return nil
}

func (r *reader) newCorruptionError(format string, arguments ...any) error {
	return pgerror.New(pgerrcode.BadCopyFileFormat, "the backup is corrupt before byte %d: %s",
		r.offset, fmt.Sprintf(format, arguments...))
}

func (r *reader) readBytes(length int) ([]byte, error) {
	data := make([]byte, length)
	count, err := io.ReadFull(r.input, data)
	r.offset += int64(count)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, pgerror.New(pgerrcode.BadCopyFileFormat,
			"the backup is truncated: it ends after %d bytes, before its end frame", r.offset)
	}
	return data, err
}

func (r *reader) readFrame() (frameKind, []byte, error) {
	header, err := r.readBytes(frameHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	if length > s2.MaxEncodedLen(maxPayloadBytes) {
		return 0, nil, r.newCorruptionError("a frame has length %d", length)
	}
	body, err := r.readBytes(length + crc32.Size)
	if err != nil {
		return 0, nil, err
	}
	r.checksum.Write(header)
	r.checksum.Write(body[:length])
	if r.checksum.Sum32() != binary.BigEndian.Uint32(body[length:]) {
		return 0, nil, r.newCorruptionError("checksum mismatch")
	}
	payload, err := decompressPayload(body[:length])
	if err != nil {
		return 0, nil, r.newCorruptionError("%v", err)
	}
	return frameKind(header[0]), payload, nil
}

func decompressPayload(compressed []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(compressed); err != nil || length > maxPayloadBytes {
		return nil, errors.New("a frame has an invalid uncompressed length")
	}
	return s2.Decode(nil, compressed)
}

// readBatch returns io.EOF only if the end frame has been read and is the end of the input.
func (r *reader) readBatch() (*batch, *table.Index, error) {
	kind, payload, err := r.readFrame()
	if err != nil {
		return nil, nil, err
	}
	if kind == endFrame {
		_, err = io.ReadFull(r.input, make([]byte, 1))
		if err == nil {
			err = r.newCorruptionError("data follows the end frame")
		}
		return nil, nil, err
	}
	decoded := new(batch)
	if kind != batchFrame || codec.Decode(payload, decoded) != nil || r.indexes[string(decoded.prefix)] == nil {
		return nil, nil, r.newCorruptionError("a batch is malformed")
	}
	return decoded, r.indexes[string(decoded.prefix)], nil
}

// Summary describes the part of a stream that has been verified.
type Summary struct {
	*Manifest
	ByteCount, RowCount int64
	// Table holds the last row, or is nil.
	Table *schema.Table
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// Describe returns lines for an operator, which start with action.
func (s Summary) Describe(action string) string {
	lines := []string{
		fmt.Sprintf("%s (%s): %s in %s, and %s, as of %s.", action, humanize.Bytes(uint64(s.ByteCount)),
			english.Plural(int(s.RowCount), "row", ""), english.Plural(len(s.ListRelations(schema.TableKind)), "table", ""),
			english.Plural(len(s.Catalog.ListRoles()), "role", ""), formatTime(s.SnapshotTime)),
		"Regions: " + strings.Join(schema.ListRegionNames(s.Regions), ","),
	}
	return strings.Join(append(lines, s.DescribeMissingRows()...), "\n")
}

// Verify returns an error unless input is a complete and intact backup. It calls reportProgress
// after each batch.
func Verify(input io.Reader, reportProgress func(Summary)) (Summary, error) {
	r, err := newReader(input)
	if err != nil {
		return Summary{}, err
	}
	for summary := (Summary{Manifest: &r.manifest}); ; reportProgress(summary) {
		next, index, err := r.readBatch()
		summary.ByteCount = r.offset
		if err == io.EOF {
			return summary, nil
		} else if err != nil {
			return Summary{}, err
		}
		summary.Table = index.Layout.Table
		if index.IsPrimary() {
			summary.RowCount += int64(len(next.entries))
		}
	}
}

// ListRelations returns the relations of one kind, in the order in which a backup stores them.
func (m *Manifest) ListRelations(kind schema.Kind) []*schema.Table {
	return m.Catalog.FilterTables(func(relation *schema.Table) bool { return relation.Kind == kind })
}

// DescribeMissingRows returns a sentence for each of ExcludedRegions.
func (m *Manifest) DescribeMissingRows() (lines []string) {
	for _, name := range m.ExcludedRegions {
		region, _ := schema.FindRegion(m.Regions, name)
		var tables []string
		for _, relation := range m.ListRelations(schema.TableKind) {
			if slices.Contains(table.NewLayout(relation, m.Regions).Homes, region) {
				tables = append(tables, m.Catalog.GetFullName(relation))
			}
		}
		lines = append(lines, fmt.Sprintf("Missing: all rows of region %s, in the tables %v.", name, tables))
	}
	return lines
}
