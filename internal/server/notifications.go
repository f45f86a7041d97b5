package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"regionsql/internal/hlc"
	"regionsql/internal/sql/notify"
)

// notificationEndFile holds notify.Config.PreviousEnd. It exists only between an orderly stop and the next start.
const notificationEndFile = "notifications.end"

// openNotifications reads and removes notificationEndFile.
func (n *instance) openNotifications() (notify.Config, error) {
	path := n.FS.PathJoin(n.DataDirectory, notificationEndFile)
	config := notify.Config{Clock: n.Clock, SaveEnd: func(end hlc.Timestamp) {
		if err := cmp.Or(replaceFile(n.FS, path, fmt.Append(nil, int64(end))), syncDirectory(n.FS, n.DataDirectory)); err != nil {
			n.Logger.Warn("the next start will disconnect the sessions that listen on other nodes", "error", err)
		}
	}}
	data, err := readFile(n.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return config, nil
	}
	end, _ := strconv.ParseInt(string(data), 10, 64) // A damaged file counts as a crash.
	config.PreviousEnd = hlc.Timestamp(end)
	return config, cmp.Or(n.FS.Remove(path), syncDirectory(n.FS, n.DataDirectory))
}
