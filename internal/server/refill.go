package server

import (
	"errors"
	"io/fs"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// refillFile exists in a data directory from a start without a store until a start with a complete one.
// It distinguishes an interrupted refill from a store whose manifest is damaged.
const refillFile = "store.refill"

// verifyOrAllowRefill is verifyOnlyCopy, but accepts a lost store if view lists other replicas of its groups.
func (c *Config) verifyOrAllowRefill(view *topology.Topology) error {
	refusal := c.verifyOnlyCopy()
	var missingGroups replication.MissingGroupsError
	if refusal == nil {
		return c.FS.RemoveAll(c.getPath(refillFile))
	} else if !errors.As(refusal, &missingGroups) {
		return refusal
	}
	for _, id := range missingGroups {
		group := view.Groups[id]
		isOnlyReplica := group != nil && len(group.Voters) == 1 && len(group.ReadReplicas) == 0
		if isOnlyReplica && (id != clusterid.GlobalGroup || len(view.ListNodes()) == 1) {
			return refusal
		}
	}
	if _, err := c.FS.Stat(c.getPath(refillFile)); err == nil {
		return nil
	}
	names, err := c.FS.List(c.getPath(storeDirectory))
	if len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return refusal
	}
	if err := replaceFile(c.FS, c.getPath(refillFile), nil); err != nil {
		return err
	}
	return storage.SyncDirectory(c.FS, c.DataDirectory)
}
