//go:build amd64 || arm64

package wal

import (
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"regionsql/internal/base/eventloop"
)

const (
	// blockSize is a multiple of the alignment that direct I/O requires.
	blockSize = 4096
	// A larger frame than maxDirectFrameSize is written through the page cache.
	maxDirectFrameSize = 256<<10 - blockSize
)

// Constants of linux/aio_abi.h.
const (
	commandWrite      = 1 // IOCB_CMD_PWRITE
	flagNotifyEventFD = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb.
type controlBlock struct {
	_                     [2]uint64
	command               uint16
	_                     int16
	descriptor            uint32
	address, size, offset uint64
	_                     uint64
	flags                 uint32
	eventDescriptor       uint32
}

// completion is struct io_event.
type completion struct {
	_      [2]uint64
	result int64
	_      int64
}

// directWriter overwrites the blocks of a segment with asynchronous, direct and durable writes, while the caller waits
// on an event loop. So a frame occupies no thread of the process, and bypasses the page cache's writeback
// (journal/design/write-ahead-log.md).
type directWriter struct {
	context         uintptr
	eventDescriptor int
	watch           *eventloop.Watch
	request         *controlBlock

	// file is nil, and fileSize zero, unless the current segment takes direct writes.
	file     *os.File
	fileSize int64
	// blocks begins with the bytes of the segment from the last block boundary up to bufferedEnd.
	blocks      []byte
	bufferedEnd int64
}

func newDirectWriter(scheduler *eventloop.Scheduler) (*directWriter, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	watch, err := scheduler.WatchDescriptor(descriptor, eventloop.High)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	w := &directWriter{eventDescriptor: descriptor, watch: watch}
	w.request = &controlBlock{command: commandWrite, flags: flagNotifyEventFD, eventDescriptor: uint32(descriptor)}
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), w.close())
	}
	w.blocks, err = unix.Mmap(-1, 0, maxDirectFrameSize+blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), w.close())
	}
	return w, nil
}

// openSegment replaces the current segment by the one at path, which descriptor has open. Only ext4 and XFS get direct
// writes, since other file systems may block the caller for the whole write.
func (w *directWriter) openSegment(path string, descriptor uintptr) {
	w.closeSegment()
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if unix.Fstat(int(descriptor), &status) != nil || unix.Fstatfs(int(descriptor), &fileSystem) != nil ||
		fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		return
	}
	if file, err := os.OpenFile(path, os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0); err == nil {
		w.file, w.fileSize = file, status.Size&^(blockSize-1)
		w.request.descriptor = uint32(file.Fd())
	}
}

func (w *directWriter) closeSegment() {
	if w.file != nil {
		_ = w.file.Close() // Each write has reported its own error.
	}
	w.file, w.fileSize, w.bufferedEnd = nil, 0, 0
}

// writeFrame returns once frame is durable at offset. After errNotSubmitted it has written nothing.
func (w *directWriter) writeFrame(frame []byte, offset int64) error {
	end, blockOffset := offset+int64(len(frame)), offset&^(blockSize-1)
	if len(frame) > maxDirectFrameSize || end > w.fileSize {
		return errNotSubmitted
	}
	if w.bufferedEnd != offset {
		if _, err := w.file.ReadAt(w.blocks[:blockSize], blockOffset); err != nil {
			return errNotSubmitted
		}
	}
	usedSize := int(end - blockOffset)
	blocks := w.blocks[:(usedSize+blockSize-1)&^(blockSize-1)]
	copy(blocks[offset-blockOffset:], frame)
	clear(blocks[usedSize:])
	if err := w.writeBlocks(blocks, blockOffset); err != nil {
		return err
	}
	copy(blocks, blocks[usedSize&^(blockSize-1):usedSize])
	w.bufferedEnd = end
	return nil
}

func (w *directWriter) writeBlocks(blocks []byte, offset int64) error {
	w.request.address = uint64(uintptr(unsafe.Pointer(&blocks[0])))
	w.request.size, w.request.offset = uint64(len(blocks)), uint64(offset)
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.request))); errno != 0 {
		return errNotSubmitted
	}
	for {
		w.watch.Readable.Wait(eventloop.NoTimeout)
		var done completion
		count, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1,
			uintptr(unsafe.Pointer(&done)), 0, 0)
		if hasEnded, err := interpretCompletion(int(count), done, errno, len(blocks)); hasEnded {
			return err
		}
	}
}

// interpretCompletion takes the results of an io_getevents. That is interrupted only if it finds nothing.
func interpretCompletion(count int, done completion, errno syscall.Errno, expectedSize int) (hasEnded bool, err error) {
	switch {
	case errno == syscall.EINTR, errno == 0 && count == 0:
		return false, nil
	case errno != 0:
		return true, os.NewSyscallError("io_getevents", errno)
	case done.result < 0:
		return true, os.NewSyscallError("pwrite", syscall.Errno(-done.result))
	case done.result != int64(expectedSize):
		return true, io.ErrShortWrite
	}
	return true, nil
}

func (w *directWriter) close() (err error) {
	if w.context != 0 {
		_, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) // It fails only for an invalid context.
	}
	if w.blocks != nil {
		err = unix.Munmap(w.blocks)
	}
	w.closeSegment()
	w.watch.Close()
	return errors.Join(err, unix.Close(w.eventDescriptor))
}
