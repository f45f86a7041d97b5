package wal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/testutil"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testSegmentSize = 32 << 10

func openLog(fs vfs.FS) (log *Log, payloads [][]byte, err error) {
	log, err = Open(Options{FS: fs, Directory: "/wal", SegmentSize: testSegmentSize}, func(_ Position, payload []byte) error {
		payloads = append(payloads, payload)
		return nil
	})
	return log, payloads, err
}

// makePayload returns the payload of a frame; a few are larger than a segment.
func makePayload(sequence uint64) []byte {
	random := rand.New(rand.NewPCG(sequence, 0))
	return bytes.Repeat(byteOrder.AppendUint64(nil, sequence), random.IntN(1<<random.IntN(14)))
}

// The power fails at a random file operation, and a random part of the unsynced writes survives.
func TestPowerLossKeepsEverySyncedFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	disk := vfs.NewCrashableMem()
	var acknowledged, firstNeeded uint64
	for range 500 {
		var crashed *vfs.MemFS
		remaining := random.IntN(200)
		log, payloads, err := openLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remaining--; remaining == -1 {
				crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random})
			}
			return nil
		})))
		testutil.RequireNoError(t, err)
		last := log.GetLastSequence()
		first := last + 1 - uint64(len(payloads))
		if last < acknowledged || first > max(firstNeeded, 1) {
			t.Fatalf("recovered frames %d to %d, expected at least %d to %d", first, last, firstNeeded, acknowledged)
		}
		for i, payload := range payloads {
			if !bytes.Equal(payload, makePayload(first+uint64(i))) {
				t.Fatalf("frame %d has the wrong payload", first+uint64(i))
			}
		}
		for crashed == nil {
			acknowledged = log.GetLastSequence()
			firstNeeded = max(firstNeeded, acknowledged-min(acknowledged, 20))
			testutil.RequireNoError(t, errors.Join(log.Truncate(firstNeeded), log.Append(makePayload(acknowledged+1))))
		}
		testutil.RequireNoError(t, log.Close())
		disk = crashed
	}
	if names, err := disk.List("/wal"); err != nil || len(names) > 20+maxSpareCount {
		t.Errorf("%d files remain, error %v", len(names), err)
	}
}

func encodeSegment(payloads ...[]byte) []byte {
	header := segmentHeader{firstSequence: 1, salt: 9}
	data := header.encode()
	for i, payload := range payloads {
		data = append(data, encodeFrame(nil, header.salt, uint64(i+1), payload)...)
	}
	return data
}

func ignorePayload([]byte) error { return nil }

func TestS12FlippedByteIsCorruptionUnlessInTheLastFrame(t *testing.T) {
	payload := []byte("twelve bytes") // leaves no padding
	original := encodeSegment(payload, payload, payload)
	for position := range original {
		data := slices.Clone(original)
		data[position] ^= 0x10
		next, err := decodeSegment(data, 1, ignorePayload)
		if isInLastFrame := position >= len(data)-getFrameSize(len(payload)); isInLastFrame && next != 3 || !isInLastFrame && !errors.Is(err, ErrCorrupt) {
			t.Errorf("position %d: next sequence %d, error %v", position, next, err)
		}
	}
}

func TestS12MissingSegmentIsCorruption(t *testing.T) {
	disk := vfs.NewMem()
	log, _, err := openLog(disk)
	testutil.RequireNoError(t, err)
	for range 3 {
		testutil.RequireNoError(t, log.Append(make([]byte, testSegmentSize)))
	}
	testutil.RequireNoError(t, errors.Join(log.Close(), disk.Remove(log.getPath(2, segmentSuffix))))
	if _, _, err := openLog(disk); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

func TestUnknownVersionIsRefusedButNotCorrupt(t *testing.T) {
	data := encodeSegment()
	data[4]++
	byteOrder.PutUint32(data[20:], crc32.Checksum(data[:20], checksumTable))
	if _, err := decodeSegment(data, 1, ignorePayload); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v", err)
	}
}

func TestAppendFailsPermanentlyAfterAFailedSync(t *testing.T) {
	var injected error
	log, _, err := openLog(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return injected })))
	testutil.RequireNoError(t, err)
	for _, injected = range []error{errorfs.ErrInjected, nil} {
		if err := log.Append(nil); !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("error = %v", err)
		}
	}
}

// Whatever bytes overwrite a segment, the decoder returns a prefix of its frames or an error.
func FuzzDecodeSegment(f *testing.F) {
	f.Add(uint16(50), []byte("damage"))
	f.Fuzz(func(t *testing.T, position uint16, damage []byte) {
		expected := [][]byte{[]byte("first"), {}, []byte("the third payload")}
		data := append(encodeSegment(expected...), make([]byte, 64)...)
		copy(data[int(position)%len(data):], damage)
		_, _ = decodeSegment(data, 1, func(payload []byte) error {
			if len(expected) == 0 || !bytes.Equal(payload, expected[0]) {
				t.Fatalf("decoded %q, expected the first of %q", payload, expected)
			}
			expected = expected[1:]
			return nil
		})
	})
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{256, 4096, 65536} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()}, nil)
			testutil.RequireNoError(b, err)
			defer log.Close()
			payload := make([]byte, size)
			for b.Loop() {
				testutil.RequireNoError(b, errors.Join(log.Append(payload), log.Truncate(log.GetLastSequence()), log.PrepareSpare()))
			}
		})
	}
}

func TestRestartsTakeNoDiskSpace(t *testing.T) {
	const restartCount = 40
	disk := vfs.NewMem()
	for expectedCount := range restartCount {
		log, payloads, err := openLog(disk)
		testutil.RequireNoError(t, err)
		if len(payloads) != expectedCount {
			t.Fatalf("%d payloads, expected %d", len(payloads), expectedCount)
		}
		testutil.RequireNoError(t, errors.Join(log.Append([]byte("start")), log.PrepareSpare(), log.Close()))
	}
	names, err := disk.List("/wal")
	testutil.RequireNoError(t, err)
	var totalSize int64
	for _, name := range names {
		info, err := disk.Stat("/wal/" + name)
		testutil.RequireNoError(t, err)
		totalSize += info.Size()
	}
	if totalSize >= 3*testSegmentSize {
		t.Errorf("the log takes %d bytes, expected little more than one segment and one spare", totalSize)
	}
}

func TestGrowingSegmentEndsOnceASpareIsReady(t *testing.T) {
	disk := vfs.NewMem()
	log, _, err := openLog(disk)
	testutil.RequireNoError(t, err)
	// The first frame fills the only spare. The next two share a growing segment, and the last two a new spare.
	testutil.RequireNoError(t, errors.Join(log.Append(make([]byte, testSegmentSize)), log.Append(nil), log.Append(nil),
		log.PrepareSpare(), log.Append(nil), log.PrepareSpare(), log.Append(nil)))
	if expected := []uint64{1, 2, 4}; !slices.Equal(log.segments, expected) {
		t.Errorf("the segments start at frames %v, expected %v", log.segments, expected)
	}
	testutil.RequireNoError(t, log.Close())
	if _, payloads, err := openLog(disk); err != nil || len(payloads) != 5 {
		t.Errorf("recovered %d frames with error %v, expected 5", len(payloads), err)
	}
}
