package server

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"regionsql/internal/testutil"
)

func TestMarkerFilesKeepTheLastSequenceOfEachDisk(t *testing.T) {
	home, stateDirectory, markers := t.TempDir(), t.TempDir(), MarkerFiles{}
	t.Setenv("HOME", home)
	for variable, directory := range map[string]string{"": home + "/.local/state", stateDirectory: stateDirectory} {
		t.Setenv("XDG_STATE_HOME", variable)
		for _, sequence := range []uint64{1 << 40, 7} {
			if err := markers.SaveSequence(1, 9, sequence); err != nil {
				t.Fatal(err)
			}
			process, first := markers.LoadSequence(1)
			if process != 9 {
				t.Errorf("process of disk 1 = %d, expected 9", process)
			}
			if _, second := markers.LoadSequence(2); first != sequence || second != 0 {
				t.Errorf("sequences of disks 1 and 2 = %d and %d, expected %d and 0", first, second, sequence)
			}
		}
		// A crash during the first save can leave an empty file.
		if err := os.Truncate(filepath.Join(directory, "regionsql", "disk-00000001"), 0); err != nil {
			t.Fatal(err)
		}
		if _, sequence := markers.LoadSequence(1); sequence != 0 {
			t.Errorf("sequence of an empty file = %d, expected 0", sequence)
		}
	}
}

func TestDamagedMarkerFileContradictsEveryLog(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	markers := MarkerFiles{}
	testutil.RequireNoError(t, markers.SaveSequence(1, 9, 7))
	path, err := markers.getPath(1)
	testutil.RequireNoError(t, err)
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	expectSequence := func(contents []byte, expected uint64) {
		testutil.RequireNoError(t, os.WriteFile(path, contents, 0o600))
		if _, sequence := markers.LoadSequence(1); sequence != expected {
			t.Errorf("the file %x has the sequence %d, expected %d", contents, sequence, expected)
		}
	}
	expectSequence(data[:markerBodyBytes], 7) // format version 4
	for index := range data {
		data[index] ^= 1
		expectSequence(data, math.MaxUint64)
		data[index] ^= 1
	}
}
