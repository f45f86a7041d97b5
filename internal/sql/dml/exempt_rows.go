package dml

import (
	"encoding/binary"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// maxExemptRowBytes bounds exec.ExemptRows. A row that does not fit loses its exemption.
const maxExemptRowBytes = 16 << 20

// isExempt reports whether k is NOT VALID and the transaction has not written child's columns of k. It may
// then lack its parent.
func (k *foreignKey) isExempt(s *exec.State, child []types.Value) bool {
	if !k.NotValid {
		return false
	}
	var columns kv.ColumnSet
	for _, ordinal := range k.childOrdinals {
		columns |= k.child.table.Columns[ordinal].ID.Set()
	}
	home, err := k.child.layout.GetHome(child)
	if err != nil {
		return false
	}
	primaryKey := k.child.layout.Primary().AppendKey(nil, home, child)
	return !s.Txn.HasWritten(primaryKey, columns) || s.ExemptRows.Keys[k.getExemptionKey(primaryKey)]
}

func (k *foreignKey) getExemptionKey(primaryKey []byte) string {
	return string(append(binary.BigEndian.AppendUint64(nil, uint64(k.OID)), primaryKey...))
}

// trackExemption keeps the exemption of a row whose primary key or home change replaces, and ends that of a
// primary key at which change stores another row. An exemption is recorded only for a primary key at which the
// transaction has stored no other row, so it stays valid after a rollback to a savepoint.
func (k *foreignKey) trackExemption(s *exec.State, change *rowChange, isMutation bool) {
	exempt, keepsReference := &s.ExemptRows, change.keepsColumns(k.childOrdinals)
	if len(exempt.Keys) == 0 && (!k.NotValid || !k.Deferrable || !keepsReference) {
		return
	}
	if keepsReference && change.oldHome == change.newHome && change.keepsColumns(k.child.layout.ListPrimaryKeyOrdinals()) {
		return
	}
	primary := k.child.layout.Primary()
	newKey := primary.AppendKey(nil, change.newHome, change.newRow)
	// The old row of an action may have writes that wait in the batch, where isExempt does not see them.
	if !keepsReference || !isMutation || k.evadesValidation(change) || !k.isExempt(s, change.oldRow) {
		delete(exempt.Keys, k.getExemptionKey(newKey))
		return
	}
	if exempt.Keys == nil {
		exempt.Keys = map[string]bool{}
	}
	add := func(primaryKey []byte) {
		if key := k.getExemptionKey(primaryKey); !exempt.Keys[key] && exempt.ByteCount < maxExemptRowBytes {
			exempt.Keys[key], exempt.ByteCount = true, exempt.ByteCount+len(key)+retainedKeyOverheadBytes
		}
	}
	add(primary.AppendKey(nil, change.oldHome, change.oldRow))
	if !s.Txn.HasWritten(newKey, kv.AllColumns) {
		add(newKey)
	}
}
