package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/clusterid"
)

// getLogTailKey lies in the span of group 0, so that no export has it.
func getLogTailKey(group clusterid.GroupID) []byte {
	return appendGroupPrefix(append(appendGroupPrefix(nil, 0), "tail"...), group)
}

// SetLogTail stores the log entries that follow the checkpoint of group, or deletes them if data is nil. The next
// Flush makes that durable.
func (e *Engine) SetLogTail(group clusterid.GroupID, data []byte) error {
	if data == nil {
		return e.db.Delete(getLogTailKey(group), pebble.NoSync)
	}
	return e.db.Set(getLogTailKey(group), data, pebble.NoSync)
}

// GetLogTail returns the data of SetLogTail.
func (e *Engine) GetLogTail(group clusterid.GroupID) ([]byte, error) {
	data, closer, err := e.db.Get(getLogTailKey(group))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(data), closer.Close()
}
