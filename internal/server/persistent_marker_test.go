package server

import (
	"os"
	"path/filepath"
	"testing"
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
