package storage

import (
	"testing"
	"unsafe"

	"regionsql/internal/testutil"
)

func TestPrefaultingFollowsTheUsedPages(t *testing.T) {
	const stepBytes = 4 << 20
	pool, err := newPagePool(5 * stepBytes)
	testutil.RequireNoError(t, err)
	defer pool.close()
	for range pool.pages {
		pool.allocate()
		pool.prefaultAhead()
		usedBytes := pool.usedCount * int(unsafe.Sizeof(page{}))
		isBehind := usedBytes > 2*stepBytes && pool.prefaultedBytes < usedBytes
		if isBehind || pool.prefaultedBytes > usedBytes+2*stepBytes {
			t.Fatalf("%d bytes are used, and %d prefaulted", usedBytes, pool.prefaultedBytes)
		}
	}
}
