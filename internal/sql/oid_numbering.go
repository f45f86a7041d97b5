package sql

import (
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

const numberingRetryDelay = time.Second

// AdoptOIDNumbering makes the cluster keep numbering, if its catalog accepts that. It must precede the start of
// the node's replicas.
func (e *Engine) AdoptOIDNumbering(numbering schema.OIDNumbering) {
	e.catalogs.SetDefaultOIDNumbering(numbering)
	e.background.Go(func() {
		for e.recordOIDNumbering(numbering) != nil {
			if ctxtime.Sleep(e.ctx, numberingRetryDelay) != nil {
				return
			}
		}
	})
}

// recordOIDNumbering serves the nodes that join later.
func (e *Engine) recordOIDNumbering(numbering schema.OIDNumbering) error {
	var stored schema.Cache
	return e.runSideTransaction(e.ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := stored.GetCatalog(e.ctx, txn)
		if err != nil || !catalog.AcceptsOIDNumbering(numbering) {
			return err
		}
		if catalog, err = stored.LockCatalog(e.ctx, txn); err != nil {
			return err
		}
		editor := catalog.Edit()
		editor.RecordOIDNumbering(numbering)
		return editor.Save(txn)
	})
}
