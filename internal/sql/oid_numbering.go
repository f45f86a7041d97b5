package sql

import (
	"errors"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

const numberingRetryDelay = time.Second

// AdoptOIDNumbering makes the cluster keep the result of resolve, unless it has recorded a numbering. It must
// precede the start of the node's replicas.
func (e *Engine) AdoptOIDNumbering(resolve schema.NumberingResolver) {
	e.node.Catalogs.SetDefaultOIDNumbering(resolve)
	e.background.Go(func() {
		for e.recordOIDNumbering(resolve) != nil {
			if ctxtime.Sleep(e.ctx, numberingRetryDelay) != nil {
				return
			}
		}
	})
}

// recordOIDNumbering serves the nodes that join later.
func (e *Engine) recordOIDNumbering(resolve schema.NumberingResolver) error {
	var stored schema.Cache
	return e.node.RunSideTransaction(e.ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := stored.GetCatalog(e.ctx, txn)
		if err != nil || catalog.GetOIDNumbering() != 0 {
			return err
		}
		numbering, isFinal := resolve()
		if !isFinal {
			return errors.New("too few global voters have reported their OID numbering")
		}
		if catalog, err = stored.LockCatalog(e.ctx, txn); err != nil {
			return err
		}
		editor := catalog.Edit()
		editor.RecordOIDNumbering(numbering)
		return editor.Save(txn)
	})
}
