package server

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/placement"
	"regionsql/internal/sql/exec"
)

// boundedFile is a statement's temporary file, which leaves the disk's reserve alone, since a full
// disk stops the node.
type boundedFile struct {
	exec.TemporaryFile
	measureDisk func() (freeBytes, totalBytes uint64)
}

func (f *boundedFile) Write(data []byte) (int, error) {
	freeBytes, totalBytes := f.measureDisk()
	if totalBytes > 0 && freeBytes < uint64(len(data))+placement.GetReservedBytes(totalBytes) {
		return 0, pgerror.New(pgerrcode.DiskFull,
			"no space for the statement's temporary file: the node's disk has %d of %d bytes free",
			freeBytes, totalBytes)
	}
	return f.TemporaryFile.Write(data)
}
