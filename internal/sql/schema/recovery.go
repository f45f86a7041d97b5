package schema

import (
	"slices"

	"regionsql/internal/base/pgerror"
)

// These bound the identifiers that the lost end of a global log, a few seconds long, has allocated. The column
// identifiers count towards MaxColumnID.
const (
	maxLostOIDCount    = 1 << 20
	maxLostColumnCount = 32
)

// SkipLostIdentifiers follows the recovery recoveryID of the global group (S21). Regional groups may still have rows
// of a lost table or values of a lost column, which a new one must not inherit. A repetition does nothing.
func (e *Editor) SkipLostIdentifiers(recoveryID int64) {
	if e.recoveryID == recoveryID {
		return
	}
	e.recoveryID, e.hasReservedOIDs = recoveryID, true
	e.nextOID += maxLostOIDCount
	for _, relation := range e.ListBaseTables() {
		if relation.Change != nil {
			// Writers may have followed a lost publication or rollback of the change.
			relation = relation.CloneWithoutChange()
		}
		edited := Clone(relation)
		if edited.Locality.Kind != Global {
			edited.NextColumnID = min(edited.NextColumnID+maxLostColumnCount, MaxColumnID+1)
		}
		e.Put(edited)
	}
}

// GetRecoveryID returns the argument of the latest SkipLostIdentifiers, or zero.
func (c *Catalog) GetRecoveryID() int64 { return c.recoveryID }

// CheckRecoveryFinished fails with 58R01 if c precedes the SkipLostIdentifiers of the recovery with fenceTime.
// subject is the plural noun for what the caller would otherwise use.
func (c *Catalog) CheckRecoveryFinished(fenceTime int64, subject string) error {
	if c.recoveryID >= fenceTime {
		return nil
	}
	return pgerror.New(pgerror.RegionUnavailable, `%s are unavailable until "regionsql region recover global" has finished`, subject)
}

// IsRegionalSecondaryKey reports whether key is in a secondary index of a regional table. It visits every table.
func (c *Catalog) IsRegionalSecondaryKey(key []byte) bool {
	hasKey := func(index Index) bool { return index.StorageID == getStorageID(key) }
	for _, table := range c.indexTables {
		if table.Locality.Kind != Global && slices.ContainsFunc(table.Indexes[1:], hasKey) {
			return true
		}
	}
	return false
}

// GetKey returns the key of the stored descriptor.
func (t *Table) GetKey() []byte { return getDescriptorKey(t.OID) }
