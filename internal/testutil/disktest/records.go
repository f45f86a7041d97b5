package disktest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"regionsql/internal/testutil"
)

// Record is the range of a file from Start to End: a frame, a block, or whatever else has its own checksum.
type Record struct{ Start, End int }

// ListRecords divides a node's file into its records. They cover all of it but the unwritten zeros at the end of a log.
func (f Files) ListRecords(t testing.TB, name string) (records []Record) {
	t.Helper()
	data := f[name]
	var offsets []int
	switch base := path.Base(name); {
	case strings.HasSuffix(base, ".wal") || strings.HasSuffix(base, ".spare"):
		offsets = listFrameOffsets([]byte(data))
		data = data[:max(len(strings.TrimRight(data, "\x00")), offsets[len(offsets)-1])]
	case strings.HasSuffix(base, ".sst"):
		offsets = listBlockOffsets(t, []byte(data))
	case strings.HasPrefix(base, "MANIFEST-"):
		offsets = listManifestOffsets([]byte(data))
	}
	offsets = append(offsets, 0, len(data))
	slices.Sort(offsets)
	for offsets = slices.Compact(offsets); len(offsets) > 1; offsets = offsets[1:] {
		records = append(records, Record{offsets[0], offsets[1]})
	}
	return records
}

// listFrameOffsets returns the ends of the header and of each frame of a segment of internal/storage/wal.
func listFrameOffsets(data []byte) []int {
	const segmentHeaderBytes, frameHeaderBytes, alignment = 24, 20, 8
	if len(data) < segmentHeaderBytes || string(data[:4]) != "RSWL" {
		return []int{0}
	}
	offsets := []int{segmentHeaderBytes}
	for sequence := binary.LittleEndian.Uint64(data[8:]); ; sequence++ {
		offset := offsets[len(offsets)-1]
		if offset+frameHeaderBytes > len(data) || binary.LittleEndian.Uint64(data[offset:]) != sequence {
			return offsets
		}
		frameBytes := frameHeaderBytes + int(binary.LittleEndian.Uint32(data[offset+8:]))
		offsets = append(offsets, offset+(frameBytes+alignment-1)/alignment*alignment)
	}
}

// listBlockOffsets returns the start of each block of a Pebble table, and that of its footer.
func listBlockOffsets(t testing.TB, data []byte) (offsets []int) {
	t.Helper()
	reader, err := sstable.NewMemReader(data, sstable.ReaderOptions{Mergers: sstable.Mergers{"regionsql.delta": nil}})
	testutil.RequireNoError(t, err)
	layout, err := reader.Layout()
	testutil.RequireNoError(t, errors.Join(err, reader.Close()))
	handles := slices.Concat(layout.Index, layout.ValueBlock, []block.Handle{
		layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.ValueIndex, layout.Properties, layout.MetaIndex, layout.Footer,
	})
	for _, dataBlock := range layout.Data {
		handles = append(handles, dataBlock.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	for _, handle := range handles {
		offsets = append(offsets, int(handle.Offset))
	}
	return offsets
}

// listManifestOffsets returns the start of each chunk, whose header is checksum (4) | length (2) | type (1).
func listManifestOffsets(data []byte) (offsets []int) {
	const headerBytes, blockBytes = 7, 32 << 10
	for offset := 0; offset+headerBytes <= len(data); {
		offsets = append(offsets, offset)
		offset += headerBytes + int(binary.LittleEndian.Uint16(data[offset+4:]))
		if paddingBytes := blockBytes - offset%blockBytes; paddingBytes < headerBytes {
			offset += paddingBytes
		}
	}
	return offsets
}

// Damage is one change of one file.
type Damage struct {
	Description string
	// Apply returns a damaged copy of the files.
	Apply func() Files
}

// ListRecordDamages returns the deletion of the file name, and four damages for each of its records: a changed byte among
// the first 8, one anywhere, and truncations at its start and inside it. random picks the bytes.
func (f Files) ListRecordDamages(t testing.TB, name string, random *rand.Rand) []Damage {
	t.Helper()
	data := f[name]
	damages := []Damage{{name + " deleted", func() Files {
		damaged := maps.Clone(f)
		delete(damaged, name)
		return damaged
	}}}
	addDamage := func(description string, buildContent func() string) {
		damages = append(damages, Damage{name + " " + description, func() Files {
			damaged := maps.Clone(f)
			damaged[name] = buildContent()
			return damaged
		}})
	}
	for _, record := range f.ListRecords(t, name) {
		length, suffix := record.End-record.Start, fmt.Sprintf(" (record %d to %d of %d bytes)", record.Start, record.End, len(data))
		for _, offset := range []int{record.Start + random.IntN(min(length, 8)), record.Start + random.IntN(length)} {
			mask := byte(1 + random.IntN(255))
			addDamage(fmt.Sprintf("flipped at %d by %#x%s", offset, mask, suffix), func() string {
				return data[:offset] + string([]byte{data[offset] ^ mask}) + data[offset+1:]
			})
		}
		for _, size := range []int{record.Start, record.Start + (length+1)/2} {
			addDamage(fmt.Sprint("truncated to ", size, suffix), func() string { return data[:size] })
		}
	}
	return damages
}
