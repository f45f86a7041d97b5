package storage

import (
	"errors"

	"regionsql/internal/clusterid"
)

// TemporaryStore is the store of one group in a database of its own, which does not survive a restart.
type TemporaryStore struct{ *GroupStore }

// NewTemporaryStore returns an empty store for group. Its failure does not reach the Options.OnError of e.
func (e *Engine) NewTemporaryStore(group clusterid.GroupID) (*TemporaryStore, error) {
	engine, err := Open(Options{
		FS: e.options.FS, Directory: e.allocateTemporaryPath(".store"),
		Logger: e.options.Logger, MeasureDisk: e.options.MeasureDisk,
	})
	if err != nil {
		return nil, err
	}
	return &TemporaryStore{engine.Group(group)}, nil
}

// Close deletes the store.
func (s *TemporaryStore) Close() error {
	return errors.Join(s.engine.Close(), s.engine.options.FS.RemoveAll(s.engine.options.Directory))
}
