package schema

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

// GetKey returns the key of the stored descriptor.
func (t *Table) GetKey() []byte { return getDescriptorKey(t.OID) }
