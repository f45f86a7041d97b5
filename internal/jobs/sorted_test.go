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

func TestS32UniqueIndexIsBuiltWhileASecondRegionOpens(t *testing.T) {
	for write, expectedCode := range map[string]string{
		"INSERT INTO t SELECT 'us-west', 0, -15000 WHERE NOT EXISTS (SELECT FROM t WHERE id = 0)": pgerrcode.UniqueViolation,
		"DELETE FROM t WHERE id % 100 = (SELECT min(id) FROM t)":                                  "",
	} {
		t.Run(write[:6], func(t *testing.T) {
			runOnSlowCluster(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}, 30, func(t *testing.T, c *slowCluster) {
				writer := c.Connect(1)
				servertest.Execute(t, writer, "SELECT regionsql.add_region('us-west')")
				outcome := startStatement(c.Connect(1), "CREATE UNIQUE INDEX by_code ON t (code)")
				c.waitForJob(writer, time.Minute, "state = 'running'")
				c.AddNode("us-west")
				servertest.WaitUntilTrue(t, writer, time.Minute, "SELECT state = 'open' FROM regionsql.regions WHERE region = 'us-west'")
				c.waitForJob(writer, 0, "state = 'running'")
				for range 10 { // Some fall between the read of a row and the commit of its entry.
					servertest.Execute(t, writer, write)
					time.Sleep(time.Second)
				}
				if expectCode(t, outcome, expectedCode); expectedCode == "" {
					// Each insert does nothing if the index still has the entry of a deleted row.
					servertest.Execute(t, writer, "INSERT INTO t SELECT 'us-east', n, -n FROM generate_series(1, $1::int) n ON CONFLICT (code) DO NOTHING", c.rowCount)
					servertest.WaitUntilTrue(t, writer, 0, "SELECT count(*) = $1 FROM t WHERE id + code = 0", c.rowCount)
				}
			})
		})
	}
}
