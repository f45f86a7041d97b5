//go:build !race

package storage

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"

	"regionsql/internal/base/memory"
	"regionsql/internal/kvkey"
	"regionsql/internal/testutil"
)

func measureResidentBytes(t *testing.T) int {
	debug.FreeOSMemory()
	data, err := os.ReadFile("/proc/self/statm")
	testutil.RequireNoError(t, err)
	var virtualPages, residentPages int
	_, err = fmt.Sscan(string(data), &virtualPages, &residentPages)
	testutil.RequireNoError(t, err)
	return residentPages * os.Getpagesize()
}

func TestReadsOfLargeRowsLeaveNoMemoryInThreads(t *testing.T) {
	const rowBytes, threadCount, childVariable = 8 << 20, 12, "REGIONSQL_TEST_IS_CHILD"
	if os.Getenv(childVariable) == "" { // Other tests would change the resident size.
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	memory.ConfigureMalloc()
	engine, err := Open(Options{})
	testutil.RequireNoError(t, err)
	defer engine.Close()
	key, batch := make([]byte, kvkey.IndexPrefixLength+1), engine.Group(2).NewBatch()
	batch.Put(key, 1, bytes.Repeat([]byte{1}, rowBytes))
	testutil.RequireNoError(t, batch.Commit())
	testutil.RequireNoError(t, engine.Flush())
	initialBytes, results := measureResidentBytes(t), make(chan error)
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			_, _, err := engine.Group(2).BypassCache().Get(key)
			results <- err
			<-t.Context().Done()
		}()
		testutil.RequireNoError(t, <-results)
	}
	if addedBytes := measureResidentBytes(t) - initialBytes; addedBytes > threadCount*rowBytes/2 {
		t.Errorf("%d reads of a row of %d bytes left %d bytes resident", threadCount, rowBytes, addedBytes)
	}
}
