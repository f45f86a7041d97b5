//go:build amd64 || arm64

package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/base/eventloop/eventlooptest"
	"regionsql/internal/testutil"
)

// The frames end at and across block boundaries. Some are too large for a direct write, or for their segment.
func TestDirectAndBufferedFramesAreReadAndReplayed(t *testing.T) {
	sizes := []int{
		0, 1, blockSize - segmentHeaderSize - frameHeaderSize, blockSize - frameHeaderSize, blockSize, 3*blockSize + 1,
		maxDirectFrameSize - frameHeaderSize, maxDirectFrameSize, 3 * maxDirectFrameSize,
	}
	random, scheduler := rand.NewChaCha8([32]byte{}), eventlooptest.NewScheduler(t, 1)
	options := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSize: 2 * maxDirectFrameSize, Scheduler: scheduler}
	log, err := Open(options, nil)
	testutil.RequireNoError(t, err)
	var expected [][]byte
	reader := log.NewReader()
	for index := range 60 {
		payload := make([]byte, sizes[random.Uint64()%uint64(len(sizes))])
		_, _ = random.Read(payload)
		expected = append(expected, payload)
		scheduler.RunTask(func() { err = log.Append(payload) })
		testutil.RequireNoError(t, err)
		if stored, err := reader.ReadFrame(log.GetLastPosition()); err != nil || !bytes.Equal(stored, payload) {
			t.Fatalf("frame %d of %d bytes was read as %d bytes, with error %v", index+1, len(payload), len(stored), err)
		}
		if index < 50 { // Later segments are empty files.
			testutil.RequireNoError(t, log.PrepareSpare())
		}
	}
	reader.Close()
	testutil.RequireNoError(t, log.Close())

	var replayed [][]byte
	_, err = Read(options, func(_ Position, payload []byte) error {
		replayed = append(replayed, payload)
		return nil
	})
	if err != nil || !slices.EqualFunc(replayed, expected, bytes.Equal) {
		t.Errorf("replayed %d frames with error %v, expected the %d appended ones", len(replayed), err, len(expected))
	}
}

func TestInjectedFaultFailsADirectWrite(t *testing.T) {
	faults := errorfs.Toggle{Injector: errorfs.ErrInjected}
	log, err := Open(Options{
		FS: errorfs.Wrap(vfs.Default, &faults), Directory: t.TempDir(), SegmentSize: 2 * blockSize,
		Scheduler: eventlooptest.NewScheduler(t, 1),
	}, nil)
	testutil.RequireNoError(t, err)
	defer log.Close()
	faults.On()
	if err := log.Append([]byte("payload")); !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("got error %v, expected %v", err, errorfs.ErrInjected)
	}
}

// The kernel cannot write to a file in memory, so the log must do it.
func TestRefusedDirectWriteIsMadeSynchronously(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, err := Open(Options{
		FS: disk, Directory: "/wal", SegmentSize: testSegmentSize,
		Scheduler: eventlooptest.NewScheduler(t, 1),
	}, nil)
	testutil.RequireNoError(t, err)
	defer log.Close()
	testutil.RequireNoError(t, log.Append([]byte("payload")))
	_, payloads, err := openLog(disk.CrashClone(vfs.CrashCloneCfg{}))
	if len(payloads) != 1 || err != nil {
		t.Errorf("after a power loss the log has %d frames and error %v, expected 1 frame", len(payloads), err)
	}
}

func TestOnlyASuccessfulCompletionEndsASync(t *testing.T) {
	for _, test := range []struct {
		count         int
		result        int64
		errno         syscall.Errno
		hasEnded      bool
		expectedError error
	}{
		{count: 0},
		{count: -1, errno: syscall.EINTR},
		{count: 1, result: 2 * blockSize, hasEnded: true},
		{count: 1, result: blockSize, hasEnded: true, expectedError: io.ErrShortWrite},
		{count: 1, result: -int64(syscall.EIO), hasEnded: true, expectedError: syscall.EIO},
		{count: -1, errno: syscall.EINVAL, hasEnded: true, expectedError: syscall.EINVAL},
	} {
		hasEnded, err := interpretCompletion(test.count, completion{result: test.result}, test.errno, 2*blockSize)
		if hasEnded != test.hasEnded || !errors.Is(err, test.expectedError) {
			t.Errorf("%+v: got %v and error %v", test, hasEnded, err)
		}
	}
}
