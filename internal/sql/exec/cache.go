package exec

import (
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

const (
	// minCachedKeys is the number of keys that an operator reads before it starts a rowCache.
	minCachedKeys = maxBatchRows
	// A rowCache stops growing once the statement has used 1/cacheBudgetDivisor of its memory budget.
	cacheBudgetDivisor = 16
)

// rowCache remembers the point reads of one operator for one execution. It makes the join of a
// large table with a small one read each row of the small one once, as a hash join would.
type rowCache struct {
	execution uint64
	keyCount  int
	keys      keyTable
	rows      []kvrow.Row

	missedKeys    [][]byte
	missedRows    []kvrow.Row
	missedIndexes []int
}

// shouldServe counts a request for keyCount keys, and reports whether to pass it to getRows.
func (c *rowCache) shouldServe(s *State, keyCount int) bool {
	if c.execution != s.root.execution {
		c.execution, c.keyCount = s.root.execution, 0
	}
	wasServing := c.keyCount > minCachedKeys
	c.keyCount += keyCount
	if c.keyCount > minCachedKeys && !wasServing {
		c.keys.reset(s)
		c.rows = c.rows[:0]
	}
	return c.keyCount > minCachedKeys
}

// getRows is kv.Txn.Get.
func (c *rowCache) getRows(s *State, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) (err error) {
	c.missedKeys, c.missedIndexes = c.missedKeys[:0], c.missedIndexes[:0]
	for i, key := range keys {
		if index, found := c.keys.find(key); found {
			rows[i] = c.rows[index]
		} else {
			c.missedKeys, c.missedIndexes = append(c.missedKeys, key), append(c.missedIndexes, i)
		}
	}
	c.missedRows = resizeSlice(c.missedRows, len(c.missedKeys))
	if len(c.missedKeys) > 0 {
		err = s.Txn.Get(s.Ctx, c.missedKeys, options, c.missedRows)
	}
	for i := 0; i < len(c.missedRows) && err == nil; i++ {
		rows[c.missedIndexes[i]], err = c.missedRows[i], c.addRow(s, c.missedKeys[i], c.missedRows[i])
	}
	return err
}

func (c *rowCache) addRow(s *State, key []byte, row kvrow.Row) error {
	if s.root.memoryUsed > s.GetMemoryLimit()/cacheBudgetDivisor {
		return nil
	}
	if _, isNew, err := c.keys.add(s, key); !isNew || err != nil {
		return err
	}
	c.rows = append(c.rows, row)
	return c.keys.account.grow(s, len(row))
}
