package server

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strconv"

	"regionsql/internal/hlc"
	"regionsql/internal/sql/notify"
	"regionsql/internal/storage"
)

const (
	// notificationEndFile holds notify.Config.PreviousEnd in decimal, and a checksum. It exists only between an orderly
	// stop and the next start.
	notificationEndFile = "notifications.end"
	// uncheckedEndBytes is the size of the file of release 0.4.0, which has no checksum.
	uncheckedEndBytes = 19
)

// openNotifications reads and removes notificationEndFile.
func (n *instance) openNotifications() (notify.Config, error) {
	path := n.FS.PathJoin(n.DataDirectory, notificationEndFile)
	config := notify.Config{Clock: n.Clock, Logger: n.Logger, SaveEnd: func(end hlc.Timestamp) {
		data := appendChecksum(fmt.Append(nil, int64(end)))
		if err := cmp.Or(replaceFile(n.FS, path, data), storage.SyncDirectory(n.FS, n.DataDirectory)); err != nil {
			n.Logger.Warn("the next start will disconnect the sessions that listen on other nodes", "error", err)
		}
	}}
	data, err := readFile(n.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return config, nil
	}
	if hasValidChecksum(data) {
		data = data[:len(data)-crc32.Size]
	} else if len(data) != uncheckedEndBytes {
		data = nil
	}
	if end, err := strconv.ParseInt(string(data), 10, 64); err == nil { // A damaged file counts as a crash.
		config.PreviousEnd = hlc.Timestamp(end)
	}
	return config, cmp.Or(n.FS.Remove(path), storage.SyncDirectory(n.FS, n.DataDirectory))
}
