package exec

import (
	"bytes"
	"context"
	"slices"

	"regionsql/internal/base/arena"
)

const (
	// A KeySorter continues with an externalSorter once it has maxSortedKeyBytes. That has keySorterMemoryLimit.
	maxSortedKeyBytes    = 1 << 20
	keySorterMemoryLimit = 64 << 20
)

// KeySorter orders any number of short byte strings, outside a statement. It is empty once CreateFile is set.
type KeySorter struct {
	CreateFile func() (TemporaryFile, error)

	keys      [][]byte
	memory    arena.Arena[byte]
	byteCount int
	external  *externalSorter
}

// Add copies key.
func (k *KeySorter) Add(key []byte) (err error) {
	if k.external != nil {
		return k.external.addRow(key, nil)
	}
	k.keys, k.byteCount = append(k.keys, k.memory.Clone(key)), k.byteCount+len(key)
	if k.byteCount < maxSortedKeyBytes {
		return nil
	}
	c := &Context{MemoryLimit: keySorterMemoryLimit, TemporaryFiles: NewTemporaryFiles(k.CreateFile)}
	c.Ctx = context.Background()
	k.external, err = newExternalSorter(NewState(c, Layout{}), nil)
	for i := 0; i < len(k.keys) && err == nil; i++ {
		err = k.external.addRow(k.keys[i], nil)
	}
	return err
}

// Drain visits the keys in increasing order, and then empties k. Each stays valid until Drain returns.
func (k *KeySorter) Drain(visit func(key []byte)) error {
	defer k.Reset()
	if k.external == nil {
		slices.SortFunc(k.keys, bytes.Compare)
		for _, key := range k.keys {
			visit(key)
		}
		return nil
	}
	err := k.external.startMerge()
	for key, hasKey := k.external.peekKey(); hasKey && err == nil; key, hasKey = k.external.peekKey() {
		visit(key)
		_, err = k.external.restoreNextRow()
	}
	return err
}

// Reset empties k, and deletes its temporary file.
func (k *KeySorter) Reset() {
	k.external.close()
	k.memory.Reset()
	k.keys, k.byteCount, k.external = k.keys[:0], 0, nil
}
