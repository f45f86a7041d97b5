package sql

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

func TestTextCacheIsBounded(t *testing.T) {
	var cache textCache[int]
	for i := range 20_000 {
		key := fmt.Sprintf("%100d", i)
		cache.put(key, i)
		if value, _ := cache.get(key); value != i {
			t.Fatalf("entry %d is missing directly after put", i)
		}
	}
	if size := len(cache.entries) * (100 + cacheEntryBytes); size != cache.usedBytes || size > cacheCapacityBytes {
		t.Errorf("the entries take %d bytes and are charged %d", size, cache.usedBytes)
	}
}

func TestFullTreeBudgetRefusesOnlyLargeStatements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget treeBudget
		budget.usedTokens.Store(maxLargeTreeTokens)
		for text, expected := range map[string]string{"SELECT 1": "", "SELECT 1" + strings.Repeat(",1", largeStatementTokens): "53200"} {
			if _, err := budget.parseStatement(text, parse.CountTokens(text)); pgerror.GetCode(err) != expected {
				t.Errorf("%d bytes: got %v, expected SQLSTATE %q", len(text), err, expected)
			}
		}
	})
}
