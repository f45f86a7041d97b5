package plan_test

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/testutil"
)

// measuringTxn enforces ReadOptions.MaxBytes, and records the most bytes of its results that were reachable at once.
type measuringTxn struct {
	kv.Txn
	largestByteCount *int
	byteCounts       map[weak.Pointer[byte]]int
}

func (m measuringTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	err, byteCount := m.Txn.Get(ctx, keys, options, rows), 0
	for _, row := range rows {
		byteCount += len(row)
	}
	if options.MaxBytes > 0 && byteCount > options.MaxBytes {
		clear(rows)
		return kv.ErrRowsTooLarge
	}
	if byteCount > 0 && len(m.byteCounts)%20 == 0 { // A collection is slow.
		runtime.GC()
		for pointer, count := range m.byteCounts {
			if pointer.Value() != nil {
				byteCount += count
			}
		}
	}
	for i, row := range rows {
		if len(row) > 0 {
			rows[i] = slices.Clone(row)
			m.byteCounts[weak.Make(&rows[i][0])] = len(row)
		}
	}
	*m.largestByteCount = max(*m.largestByteCount, byteCount)
	return err
}

func TestCorrelatedPointReadsAreBoundedInBytes(t *testing.T) {
	const memoryLimit = 2 << 20
	d, largestByteCount := newTestDatabase(t, "company.sql"), 0
	for _, statement := range []string{
		"CREATE TABLE wide_documents (id int PRIMARY KEY, body text)",
		"INSERT INTO wide_documents SELECT n, repeat('x', 2000 * n) FROM generate_series(1, 200) n",
		// A wrong length is a division by zero.
		`SELECT sum(1 / (coalesce(length, 0) = 2000 * greatest(n, 0))::int) FROM (SELECT n,
			(SELECT length(body) FROM wide_documents WHERE id = n) FROM generate_series(-600, 200) n OFFSET 0) lengths`,
	} {
		if strings.HasPrefix(statement, "SELECT") {
			d.configure = func(c *exec.Context) {
				c.Txn, c.MemoryLimit = measuringTxn{c.Txn, &largestByteCount, map[weak.Pointer[byte]]int{}}, memoryLimit
			}
		}
		_, err := d.runStatement(statement)
		testutil.RequireNoError(t, err)
	}
	if largestByteCount > memoryLimit {
		t.Errorf("%d bytes of rows were reachable, expected at most %d", largestByteCount, memoryLimit)
	}
}
