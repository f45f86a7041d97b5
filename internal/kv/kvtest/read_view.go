package kvtest

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
)

// readView implements kv.ReadView. Unlike the real store, it does not compare its rows with a later snapshot.
type readView struct {
	txn        *transaction
	rows       *tree
	writeCount int
}

func (t *transaction) OpenReadView() kv.ReadView {
	return &readView{t, t.getView(false), t.statementWrites}
}

func (v *readView) SetActive(isActive bool) {
	v.txn.activeView = nil
	if isActive {
		v.txn.activeView = v
	}
}

func (v *readView) IsOverwritten(key []byte) bool {
	later := v.txn.writes[min(v.writeCount, len(v.txn.writes)):]
	return slices.ContainsFunc(later, func(write kv.Pair) bool { return bytes.Equal(write.Key, key) })
}

func (v *readView) Close() {}
