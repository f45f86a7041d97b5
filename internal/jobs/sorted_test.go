package jobs_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// Each write falls between the read of the first rows and the commit of their entries.
func TestS32SortedBuildFollowsWritesAfterItsSnapshot(t *testing.T) {
	const write = "UPDATE t SET code = id WHERE id <= 100; DELETE FROM t WHERE id BETWEEN 200 AND 299"
	for name, test := range map[string]struct{ setup, statement, write, expectedCode string }{
		"plain":             {"", "CREATE INDEX by_code ON t (region, code)", write, ""},
		"unique":            {"", createIndex, write, ""},
		"removed duplicate": {"UPDATE t SET code = -150 WHERE id IN (1, 200)", createIndex, write, ""},
		"kept duplicate":    {"UPDATE t SET code = -150 WHERE id = 151", createIndex, write, pgerrcode.UniqueViolation},
		"added duplicate":   {"", createIndex, "INSERT INTO t VALUES ('us-east', 0, -5)", pgerrcode.UniqueViolation},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSlowCluster(t, oneRegion, 3, func(t *testing.T, c *slowCluster) {
				writer := c.Connect(2)
				servertest.Execute(t, writer, "SELECT 1; "+test.setup)
				outcome := startStatement(c.Connect(1), test.statement)
				time.Sleep(2 * time.Second)
				servertest.Execute(t, writer, test.write)
				if expectCode(t, outcome, test.expectedCode); test.expectedCode != "" {
					return
				}
				time.Sleep(75 * time.Second) // The deletion log is collected.
				if count, expected := c.CountStoredRows(1, 2), 2*(c.rowCount-100); count != expected {
					t.Errorf("the store has %d rows and entries, expected %d", count, expected)
				}
				servertest.WaitUntilTrue(t, writer, 0, "SELECT array_agg(id) = '{150}' FROM t WHERE region = 'us-east' AND code = -150")
			})
		})
	}
}
