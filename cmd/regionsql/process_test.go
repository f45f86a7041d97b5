package main

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"

	"regionsql/internal/testutil"
)

func TestIdleTimeCoversOnlyTheAllowedProcessors(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, fstest.MapFS{
		"self":     {Data: []byte("7"), Mode: fs.ModeSymlink},
		"7/status": {Data: []byte("Cpus_allowed_list:\t1-2\n")},
		// The fourth and fifth numbers are the idle time and the wait for I/O, in units of 10 ms.
		"stat": {Data: []byte("cpu0 9 9 9 10000 0\ncpu1 9 9 9 200 100\ncpu2 9 9 9 400 0\n")},
	}))
	proc, err := procfs.NewFS(directory)
	testutil.RequireNoError(t, err)
	if idleTime, allowedCount := readIdleTime(proc); idleTime != 7*time.Second || allowedCount != 2 {
		t.Errorf("the idle time is %v on %d processors, expected 7s on 2", idleTime, allowedCount)
	}
}
