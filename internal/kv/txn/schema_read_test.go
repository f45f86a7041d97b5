package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kvkey"
)

func (c *client) getSchemaVersion() (version int64) {
	c.cluster.Helper()
	c.cluster.expectCode(c.runStatement(func() (err error) {
		version, err = c.GetSchemaVersion(c.cluster.Context())
		return err
	}), "")
	return version
}

func TestCachedSchemaVersionEndsWithItsChange(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.begin(1).put(kvkey.SchemaVersionKey, 1).commit()
		block, queries := c.begin(3), c.begin(3)
		defer block.Rollback()
		expectEqual(c, "version", block.getSchemaVersion(), 1)
		expectEqual(c, "version 1 is the latest", block.IsLatestSchemaVersion(1), true)
		expectEqual(c, "another version is the latest", block.IsLatestSchemaVersion(0), false)
		committed := startOperation(c.begin(1).put(kvkey.SchemaVersionKey, 2).tryCommit)
		for ; len(committed) == 0; time.Sleep(10 * time.Millisecond) {
			queries.getSchemaVersion()
			queries.commit()
			queries.beginNext()
		}
		c.expectCode(<-committed, "")
		expectEqual(c, "version of a new transaction", queries.getSchemaVersion(), 2)
		queries.commit()
		expectEqual(c, "version 1 is the latest after the change", block.IsLatestSchemaVersion(1), false)
	})
}
