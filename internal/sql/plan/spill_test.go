package plan_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
)

type fakeDisk struct {
	createdCount, closedCount int
	readErr                   error
}

type fakeFile struct {
	bytes.Buffer
	disk *fakeDisk
}

func (f *fakeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.disk.readErr != nil {
		return 0, f.disk.readErr
	}
	return bytes.NewReader(f.Bytes()).ReadAt(buffer, offset)
}

func (f *fakeFile) Close() error {
	f.disk.closedCount++
	return nil
}

func (d *fakeDisk) configureContext(c *exec.Context) {
	c.MemoryLimit, c.TemporaryFiles = 1<<20, exec.NewTemporaryFiles(func() (exec.TemporaryFile, error) {
		d.createdCount++
		return &fakeFile{disk: d}, nil
	})
}

func TestSpillingKeepsResults(t *testing.T) {
	const rows = `(SELECT n, nullif(n * 7919 % 5003, 7) AS k, left(md5(n::text), n % 5) AS text, (n % 9)::text::char(3) AS padded,
		(ARRAY[1.5, 1.50, 'NaN', '-Infinity', -1e30, 1e30 + n, NULL])[n % 7 + 1] AS number, (n % 5 - 2) * -0.5::float8 AS float,
		md5(n::text)::uuid AS id, (ARRAY['1 mon', '30 days', '-1 hour']::interval[])[n % 4] AS duration,
		jsonb_build_object('a', n % 11) AS document, CASE WHEN n % 3 = 0 THEN '[2:3]={1,NULL}'::int[] WHEN n % 3 = 1 THEN '{}' END AS list,
		(n % 4, 'x'::text) AS pair FROM generate_series(1, 12000) n OFFSET 0) t`
	database := newTestDatabase(t, "company.sql")
	for _, template := range []string{
		"SELECT * FROM @ WHERE n < 4000 ORDER BY k DESC",
		"SELECT n, number, duration FROM @ ORDER BY number NULLS FIRST, duration DESC NULLS LAST",
		"SELECT n FROM @ ORDER BY text DESC, padded, float",
		"SELECT n FROM @ ORDER BY document, list DESC, pair",
		"SELECT n, id FROM @ ORDER BY id LIMIT 7000 OFFSET 10",
		"SELECT n, sum(n) OVER (PARTITION BY k ORDER BY text, n) FROM @",
		"SELECT n, id, text, list, document, count(*) OVER () FROM @",
		"SELECT n, id, rank() OVER (ORDER BY n % 2, text), rank() OVER (ORDER BY n % 2, k) FROM @",
		"SELECT k, count(*), sum(number), array_agg(n), count(DISTINCT text) FILTER (WHERE n > 9) FROM @ GROUP BY k ORDER BY k",
		"SELECT k, duration, min(text) FROM @ GROUP BY ROLLUP (k, duration) ORDER BY 1, 2, GROUPING(k, duration)",
		"SELECT (SELECT n FROM (SELECT n, row_number() OVER (PARTITION BY k * d.id % 1000 ORDER BY text) AS r FROM @) x WHERE r > 9 LIMIT 1) FROM departments d",
		"SELECT (SELECT sum(n * d.id) FROM generate_series(1, 60000 + (random() * 0)::int) n) FROM departments d",
	} {
		query, disk := strings.ReplaceAll(template, "@", rows), new(fakeDisk)
		database.configure = func(*exec.Context) {}
		expected, expectedErr := database.runStatement(query)
		database.configure = disk.configureContext
		actual, err := database.runStatement(query)
		if err != nil || expectedErr != nil || !slices.Equal(actual.rows, expected.rows) {
			t.Errorf("%s: spilling changed the result; errors are %v and %v", template, err, expectedErr)
		}
		disk.readErr = errors.New("injected failure")
		if _, err := database.runStatement(query); pgerror.GetCode(err) != pgerrcode.IOError {
			t.Errorf("%s: error is %v, expected 58030", template, err)
		}
		if disk.closedCount != disk.createdCount {
			t.Errorf("%s: %d of %d files were closed", template, disk.closedCount, disk.createdCount)
		}
	}
}
