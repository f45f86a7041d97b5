package server

import (
	"cmp"
	"errors"
	"io/fs"

	"regionsql/internal/sql/backup"
	"regionsql/internal/storage"
)

// openKeyFile starts without keys if the file is unreadable, because the other nodes have them too.
func (n *instance) openKeyFile() backup.KeyFile {
	path := n.getPath(sealingKeysFile)
	content, err := readFile(n.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("the sealing keys of jobs are unreadable", "error", err)
	}
	return backup.KeyFile{Content: content, Replace: func(content []byte) error {
		return cmp.Or(replaceFile(n.FS, path, content), storage.SyncDirectory(n.FS, n.DataDirectory))
	}}
}
