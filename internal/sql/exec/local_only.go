package exec

import (
	"context"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// KeyChecker decides which rows a statement may use.
type KeyChecker interface {
	// CheckKey returns the error for reading key, or with isWrite for locking or changing it.
	CheckKey(key []byte, isWrite bool) error
}

// checkedTxn passes each key to a KeyChecker before it is used.
type checkedTxn struct {
	kv.Txn
	checker KeyChecker
}

// SetKeyChecker makes checker see the keys of all further calls of c.Txn. Nil removes it.
func (c *Context) SetKeyChecker(checker KeyChecker) {
	c.Txn = c.GetUncheckedTxn()
	if checker != nil {
		c.AddKeyChecker(checker)
	}
}

// AddKeyChecker adds checker to those of c.Txn, until the next SetKeyChecker.
func (c *Context) AddKeyChecker(checker KeyChecker) { c.Txn = &checkedTxn{c.Txn, checker} }

// RemoveKeyChecker undoes the last AddKeyChecker, if that added checker.
func (c *Context) RemoveKeyChecker(checker KeyChecker) {
	if checked, ok := c.Txn.(*checkedTxn); ok && checked.checker == checker {
		c.Txn = checked.Txn
	}
}

// GetUncheckedTxn returns c.Txn without its KeyChecker.
func (c *Context) GetUncheckedTxn() kv.Txn {
	for txn := c.Txn; ; {
		checked, ok := txn.(*checkedTxn)
		if !ok {
			return txn
		}
		txn = checked.Txn
	}
}

func (t *checkedTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	for _, key := range keys {
		if err := t.checker.CheckKey(key, options.Lock != kv.NoLock); err != nil {
			return err
		}
	}
	return t.Txn.Get(ctx, keys, options, rows)
}

func (t *checkedTxn) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	for _, scan := range scans {
		if scan.Done {
			continue
		}
		if err := t.checker.CheckKey(scan.Span.Start, options.Lock != kv.NoLock); err != nil {
			return err
		}
	}
	return t.Txn.Scan(ctx, scans, options)
}

func (t *checkedTxn) Put(key []byte, row kvrow.Row, changed kvrow.ColumnSet) error {
	if err := t.checker.CheckKey(key, true); err != nil {
		return err
	}
	return t.Txn.Put(key, row, changed)
}

func (t *checkedTxn) Add(ctx context.Context, escrow *kv.Escrow) (kv.EscrowResult, error) {
	if err := t.checker.CheckKey(escrow.Key, true); err != nil {
		return 0, err
	}
	return t.Txn.Add(ctx, escrow)
}

func (t *checkedTxn) MaybeForward(key []byte) error {
	if err := t.checker.CheckKey(key, true); err != nil {
		return err
	}
	return t.Txn.MaybeForward(key)
}

func (t *checkedTxn) Delete(key []byte) error {
	if err := t.checker.CheckKey(key, true); err != nil {
		return err
	}
	return t.Txn.Delete(key)
}

// QueueAdd leaves the error for a rejected key to the Add that follows.
func (t *checkedTxn) QueueAdd(escrow *kv.Escrow) {
	if t.checker.CheckKey(escrow.Key, true) == nil {
		t.Txn.QueueAdd(escrow)
	}
}
