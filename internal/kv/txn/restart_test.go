package txn_test

import (
	"errors"
	"fmt"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// dropRestart leaves a transaction in a statement that has written "order", and has then been discarded.
func (c *testCluster) dropRestart() *client {
	rate, rows := newKey(partitionA, "rate"), make([]kvrow.Row, 1)
	buyer := c.begin(1)
	buyer.get(rate)
	c.expectCode(buyer.Put(newKey(partitionA, "order"), newRow(1), kvrow.AllColumns), "")
	c.begin(1).put(rate, 2).commit()
	if err := buyer.Get(c.Context(), [][]byte{rate}, kv.ReadOptions{Lock: kv.LockWait}, rows); !errors.Is(err, kv.ErrRestartStatement) {
		c.Fatalf("a lock on a changed row returned %v, expected a restart", err)
	}
	return buyer
}

func TestDiscardedStatementCannotContinue(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		buyer, key, ctx := c.dropRestart(), newKey(partitionA, "stock"), c.Context()
		_, addError := buyer.Add(ctx, &kv.Escrow{Key: key, Delta: newRow(1)})
		_, schemaError := buyer.GetSchemaVersion(ctx)
		for i, err := range []error{
			addError, schemaError, buyer.CheckStatement(), buyer.CheckSchemaUse(ctx), buyer.RequireSnapshot(ctx, kv.FixedSnapshot),
			buyer.Get(ctx, [][]byte{key}, kv.ReadOptions{}, make([]kvrow.Row, 1)), buyer.Scan(ctx, make([]kv.Scan, 1), kv.ReadOptions{}),
			buyer.Put(key, newRow(1), kvrow.AllColumns), buyer.Delete(key), buyer.tryCommit(),
		} {
			if !errors.Is(err, kv.ErrRestartStatement) {
				t.Errorf("operation %d returned %v, expected a restart", i, err)
			}
		}
	})
}

func TestNextStatementAfterADroppedRestartFailsTheTransaction(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		buyer := c.dropRestart()
		c.expectCode(buyer.tryPut(newKey(partitionA, "stock"), 1), "40001")
		c.expectCode(buyer.tryCommit(), "40001")
	})
}

func TestUpdateThatReadsAtItsCommitNeverMakesItsTransactionBulk(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, appliedCount := newKey(partitionA, "stock"), int64(0)
		c.begin(1).put(stock, 0).commit()
		// One of these counts of global reads ends just below the memory budget.
		for readCount := 80; readCount < 130; readCount++ {
			buyer, committed := c.begin(1), new(kvrow.Row)
			for i := range readCount {
				buyer.get(newKey(kvkey.Partition{}, fmt.Sprint(i)))
			}
			result, err := buyer.Add(c.Context(), &kv.Escrow{Key: stock, Delta: newRow(1), CommittedRow: committed})
			if c.expectCode(err, ""); result != kv.EscrowApplied {
				buyer.Rollback()
				continue
			}
			buyer.commit()
			if appliedCount++; getValue(*committed) != appliedCount {
				t.Errorf("after %d reads the committed value is %d, expected %d", readCount, getValue(*committed), appliedCount)
			}
		}
		if appliedCount == 0 || appliedCount == 50 {
			t.Errorf("%d of 50 updates applied, expected the memory budget to divide them", appliedCount)
		}
	})
}

func TestEscrowUpdateKeepsItsEarlierDeltaWhileTheWritesSpill(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, soldOut, appliedCount := newKey(partitionA, "stock"), newKey(partitionA, "sold out"), int64(0)
		c.begin(1).put(stock, 0).put(soldOut, 0).commit()
		guards := []kv.Condition{{Terms: []kv.Term{{Column: valueColumn, Coefficient: 1}}, Minimum: 1}}
		// The last rejection of one of these counts exceeds the memory budget, which the next update then enforces.
		for rejectionCount := 60; rejectionCount < 130; rejectionCount++ {
			buyer := c.begin(1)
			add := func(escrow kv.Escrow) {
				result, err := buyer.Add(c.Context(), &escrow)
				if c.expectCode(err, ""); result == kv.EscrowApplied {
					appliedCount++
				}
			}
			add(kv.Escrow{Key: stock, Delta: newRow(1)})
			for range rejectionCount {
				add(kv.Escrow{Key: soldOut, Delta: newRow(-1), Guards: guards})
			}
			add(kv.Escrow{Key: stock, Delta: newRow(1)})
			buyer.commit()
		}
		if appliedCount <= 70 || appliedCount >= 140 {
			t.Errorf("%d of 140 updates applied, expected the memory budget to divide the second ones", appliedCount)
		}
		expectEqual(c, "stock", c.begin(1).get(stock), appliedCount)
	})
}
