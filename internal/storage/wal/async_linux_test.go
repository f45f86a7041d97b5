//go:build amd64 || arm64

package wal

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/eventloop/eventlooptest"
	"regionsql/internal/testutil"
)

func TestTaskAppendsWithAsynchronousSyncs(t *testing.T) {
	const frameCount = 20
	scheduler := eventlooptest.NewScheduler(t, 1)
	options := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSize: testSegmentSize, Scheduler: scheduler}
	log, err := Open(options, nil)
	testutil.RequireNoError(t, err)
	scheduler.RunTask(func() {
		for sequence := uint64(1); sequence <= frameCount && err == nil; sequence++ {
			err = log.Append(makePayload(sequence))
		}
	})
	testutil.RequireNoError(t, errors.Join(err, log.Close()))

	var sequence uint64
	log, err = Open(options, func(_ Position, payload []byte) error {
		sequence++
		if !bytes.Equal(payload, makePayload(sequence)) {
			t.Errorf("frame %d has changed", sequence)
		}
		return nil
	})
	testutil.RequireNoError(t, err)
	defer log.Close()
	if sequence != frameCount {
		t.Errorf("replayed %d frames, expected %d", sequence, frameCount)
	}
}

// The kernel cannot sync a file in memory, so the log must do it.
func TestRefusedAsynchronousSyncIsMadeSynchronously(t *testing.T) {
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
		{count: 1, hasEnded: true},
		{count: 1, result: -int64(syscall.EIO), hasEnded: true, expectedError: syscall.EIO},
		{count: -1, errno: syscall.EINVAL, hasEnded: true, expectedError: syscall.EINVAL},
	} {
		hasEnded, err := interpretCompletion(test.count, completion{result: test.result}, test.errno)
		if hasEnded != test.hasEnded || !errors.Is(err, test.expectedError) {
			t.Errorf("%+v: got %v and error %v", test, hasEnded, err)
		}
	}
}
