package schema

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// RepairState says where a recovery may have left a table's rows and indexes in disagreement (S20).
type RepairState struct {
	// UnrepairedHomes await the recovery's repair. No statement uses their secondary indexes, and their rows may have
	// values from NextColumnID up.
	UnrepairedHomes []clusterid.RegionID `json:",omitempty"`
	// IncompleteHomes lists, by StorageID, the homes in which a row has no entry of its own, because it is a
	// duplicate or its expression fails. No query reads such an index.
	IncompleteHomes map[uint32][]clusterid.RegionID `json:",omitempty"`
}

// SetMembership returns the set homes with home if isMember is set, and otherwise without it.
func SetMembership(homes []clusterid.RegionID, home clusterid.RegionID, isMember bool) (edited []clusterid.RegionID) {
	for _, other := range homes {
		if other != home {
			edited = append(edited, other)
		}
	}
	if isMember {
		edited = append(edited, home)
	}
	slices.Sort(edited)
	return edited
}

// IsIncomplete reports whether index, of t, has IncompleteHomes or is outdated.
func (t *Table) IsIncomplete(index *Index) bool {
	return len(t.RepairState.IncompleteHomes[index.StorageID]) > 0 || index.IsOutdated()
}

// AddIncompleteHomes does nothing if homes is empty.
func (s *RepairState) AddIncompleteHomes(storageID uint32, homes []clusterid.RegionID) {
	if len(homes) == 0 {
		return
	}
	if s.IncompleteHomes == nil {
		s.IncompleteHomes = map[uint32][]clusterid.RegionID{}
	}
	s.IncompleteHomes[storageID] = homes
}

// HasUnrepairedTables reports whether CheckKey can fail.
func (c *Catalog) HasUnrepairedTables() bool { return len(c.unrepairedTables) > 0 }

// CheckKey refuses the keys of secondary indexes in RepairState.UnrepairedHomes. It implements exec.KeyChecker.
func (c *Catalog) CheckKey(key []byte, _ bool) error {
	table := c.unrepairedTables[getStorageID(key)]
	if table == nil || !slices.Contains(table.RepairState.UnrepairedHomes, kvkey.GetPartition(key).Home) {
		return nil
	}
	return table.NewUnrepairedError()
}

// NewUnrepairedError is for a statement that needs the repair of t.
func (t *Table) NewUnrepairedError() error {
	err := pgerror.New(pgerror.RegionUnavailable, `table "%s" has not been repaired since a recovery`, t.Name)
	err.Hint = "Wait for regionsql region recover, or run it again."
	return err
}
