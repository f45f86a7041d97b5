package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
	"regionsql/internal/testutil/disktest"
)

// buildClosedStore returns the files of a store whose manifest begins with tables, and each of its flushed states.
func buildClosedStore(t *testing.T) (files disktest.Files, states [][]string) {
	fileSystem := vfs.NewMem()
	for run := range 2 {
		engine, err := Open(Options{FS: fileSystem, Directory: "store"})
		testutil.RequireNoError(t, err)
		for flush := range 2 {
			writeRows(t, engine.Group(7), 3, uint64(2*run+flush+1))
			testutil.RequireNoError(t, engine.Flush())
			states = append(states, scanRows(t, engine.Group(7), AllKeys, false))
		}
		testutil.RequireNoError(t, engine.Close())
	}
	return disktest.ReadFiles(t, fileSystem, "store"), states
}

// readStore opens a copy of files, and returns its rows. An Open that fails must change no file.
func readStore(t *testing.T, files disktest.Files) (rows []string, _ error) {
	fileSystem := files.CreateDisk(t)
	engine, err := Open(Options{FS: fileSystem, Directory: "store"})
	if err != nil {
		if strings.Contains(err.Error(), "MANIFEST") && !maps.Equal(disktest.ReadFiles(t, fileSystem, "store"), files) {
			t.Errorf("Open changed the files, and failed with %v", err)
		}
		return nil, err
	}
	defer engine.Close()
	err = engine.Group(7).Scan(AllKeys, false, func(key []byte, row kvrow.Row, timestamp hlc.Timestamp) bool {
		rows = append(rows, formatRow(key, row, timestamp))
		return true
	})
	return rows, err
}

func TestS12EachDamageOfTheStoreIsCorruptionOrChangesNoRow(t *testing.T) {
	files, states := buildClosedStore(t)
	manifestPath := files.FindLast(t, "store/MANIFEST-*")
	for _, path := range files.ListPaths() {
		stride := 13
		if path == manifestPath {
			stride = 1
		} else if isOptionsFile(strings.TrimPrefix(path, "store/")) {
			stride = 500
		}
		for description, damaged := range files.ListDamages(path, stride) {
			rows, err := readStore(t, damaged)
			switch {
			case IsCorruption(err):
			case err != nil:
				t.Errorf("%s: got %v, expected a corruption", description, err)
			case !slices.Equal(rows, states[len(states)-1]):
				t.Errorf("%s: got the rows %q without an error", description, rows)
			case path == manifestPath && !strings.HasPrefix(damaged[path], files[path]):
				t.Errorf("%s: the damage was not detected", description)
			}
		}
	}
}

// Release 0.4.0 wrote no checksum file. An earlier state is safe, because the log continues it or a peer replaces it.
func TestS12DamagedManifestWithoutChecksumIsCorruptionOrAnEarlierState(t *testing.T) {
	files, states := buildClosedStore(t)
	delete(files, "store/"+manifestChecksumName)
	path := files.FindLast(t, "store/MANIFEST-*")
	for description, damaged := range files.ListDamages(path, 3) {
		rows, err := readStore(t, damaged)
		isFlushedState := slices.ContainsFunc(states, func(state []string) bool { return slices.Equal(state, rows) })
		if !IsCorruption(err) && (err != nil || !isFlushedState) {
			t.Errorf("%s: got the rows %q and the error %v", description, rows, err)
		}
	}
}

// A false alarm after a power loss of all nodes would discard every copy.
func TestPowerLossDuringAnyWriteIsNoCorruption(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	disk := vfs.NewCrashableMem()
	for run := range uint64(8) {
		disks := disktest.CloneBeforeEachWrite(disk, random, func(fileSystem vfs.FS) {
			engine, err := Open(Options{FS: fileSystem, Directory: "store"})
			testutil.RequireNoError(t, err)
			for flush := range uint64(2) {
				writeRows(t, engine.Group(7), 3, 2*run+flush+1)
				testutil.RequireNoError(t, engine.Flush())
			}
			testutil.RequireNoError(t, engine.Close())
		})
		disk = disks[len(disks)-1-random.IntN(len(disks)*2/3)].CrashClone(vfs.CrashCloneCfg{})
		for i, crashed := range disks {
			if _, err := ReadCheckpointIndexes(crashed, "store"); err != nil {
				t.Fatalf("after a power loss before write %d of run %d: %v", i, run, err)
			}
		}
	}
}

func TestTemporaryFileReturnsWhatWasWrittenOrAnError(t *testing.T) {
	fileSystem, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	file, err := openEngine(t, Options{FS: fileSystem, Directory: "store"}).CreateTemporaryFile()
	testutil.RequireNoError(t, err)
	var written []byte
	for len(written) < 3*checksumBlockBytes {
		data := fmt.Appendf(nil, "%*d", random.IntN(checksumBlockBytes*3/2), random.Int())
		written = append(written, data...)
		_, err := file.Write(data)
		testutil.RequireNoError(t, err)
		for range 100 {
			offset, output := random.IntN(len(written)+1), make([]byte, 1+random.IntN(2*checksumBlockBytes))
			expected := written[offset:min(offset+len(output), len(written))]
			length, err := file.ReadAt(output, int64(offset))
			if !bytes.Equal(output[:length], expected) || errors.Is(err, io.EOF) != (length < len(output)) {
				t.Fatalf("a read of %d of %d bytes at %d returned %d and %v", len(output), len(written), offset, length, err)
			}
		}
	}

	files := disktest.ReadFiles(t, fileSystem, "store/"+importDirectory)
	for description, damaged := range files.ListDamages(file.path, 101) {
		if data, exists := damaged[file.path]; !exists || strings.HasPrefix(data, files[file.path]) {
			continue // The open descriptor still has all bytes.
		}
		file.file, err = damaged.CreateDisk(t).Open(file.path)
		testutil.RequireNoError(t, err)
		// A sort takes io.EOF for the end of a run.
		if _, err := io.ReadAll(io.NewSectionReader(file, 0, int64(len(written)))); !errors.Is(err, ErrDamagedTemporaryFile) {
			t.Errorf("%s: got %v, expected ErrDamagedTemporaryFile", description, err)
		}
	}
}
