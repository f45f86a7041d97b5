package exec

import (
	"errors"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var errRejectedKey = errors.New("rejected key")

type rejectingChecker struct{}

func (rejectingChecker) CheckKey([]byte, bool) error { return errRejectedKey }

// The wrapped transaction is nil, so a call that reaches it panics.
func TestRejectedKeyNeverReachesTheTransaction(t *testing.T) {
	var c Context
	c.SetKeyChecker(rejectingChecker{})
	key := []byte("key")
	c.Txn.QueueAdd(&kv.Escrow{Key: key})
	_, addErr := c.Txn.Add(t.Context(), &kv.Escrow{Key: key})
	for method, err := range map[string]error{
		"Add":    addErr,
		"Delete": c.Txn.Delete(key),
		"Put":    c.Txn.Put(key, nil, kvrow.AllColumns),
		"Get":    c.Txn.Get(t.Context(), [][]byte{key}, kv.ReadOptions{}, nil),
		"Scan":   c.Txn.Scan(t.Context(), []kv.Scan{{Span: kvkey.PrefixSpan(key)}}, kv.ReadOptions{}),
	} {
		if err != errRejectedKey {
			t.Errorf("%s returned %v, expected %v", method, err, errRejectedKey)
		}
	}
}
