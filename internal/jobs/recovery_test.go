package jobs_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

const selectUpgrade = " FROM regionsql.jobs WHERE kind = 'index upgrade'"

var oneNodePerRegion = servertest.Options{NodesPerRegion: 1}

// createCodes creates the table codes in eu-west, with batchCount batches of rows.
func (c *slowCluster) createCodes(batchCount, readReplicaCount int) {
	connection := c.Connect(3)
	servertest.Execute(c.t, connection, fmt.Sprintf(`CREATE TABLE codes (id int PRIMARY KEY, code int)
		WITH (home_region = 'eu-west', read_replicas = %d); CREATE UNIQUE INDEX ON codes ((-code))`, readReplicaCount))
	c.rowCount = batchCount * batchRowCount
	servertest.Execute(c.t, connection, "INSERT INTO codes SELECT n, n FROM generate_series(1, $1::int) n", c.rowCount)
	time.Sleep(time.Second)
}

// startIndexUpgrade makes the index of codes outdated, and all of its entries wrong.
func (c *slowCluster) startIndexUpgrade() {
	ctx := c.t.Context()
	testutil.RequireNoError(c.t, kv.RunTransaction(ctx, c.GetStore(1).NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := new(schema.Cache).LockCatalog(ctx, txn)
		if err != nil {
			return err
		}
		editor, codes := catalog.Edit(), schema.Clone(catalog.FindTable(schema.PublicNamespaceOID, "codes"))
		codes.Indexes[1].EvaluationVersion, codes.Indexes[1].Columns[0].Expression = 0, "abs(code)"
		editor.Put(codes)
		return editor.Save(txn)
	}))
}

func (c *slowCluster) waitForUpgrade(connection *pgx.Conn, condition string) {
	c.t.Helper()
	servertest.WaitUntilTrue(c.t, connection, time.Minute, "SELECT coalesce(bool_and("+condition+"), false)"+selectUpgrade)
}

func (c *slowCluster) checkUpgradedIndex(connection *pgx.Conn) {
	c.t.Helper()
	c.waitForUpgrade(connection, "state = 'succeeded'")
	missingCount := servertest.QueryValue[int](c.t, connection, `WITH added AS (INSERT INTO codes SELECT -id, code FROM codes
		ON CONFLICT (abs(code)) DO NOTHING RETURNING 1) SELECT count(*) FROM added`)
	if missingCount > 0 {
		c.t.Fatalf("the index lacks %d of %d entries", missingCount, c.rowCount)
	}
	servertest.WaitUntilTrue(c.t, connection, 0, "SELECT count(*) = $1 FROM codes", c.rowCount)
}

func TestIndexUpgradeOutlastsALongOutage(t *testing.T) {
	runOnSlowCluster(t, oneNodePerRegion, 0, func(t *testing.T, c *slowCluster) {
		observer := c.Connect(1)
		c.createCodes(2, 1)
		c.startIndexUpgrade()
		c.waitForUpgrade(observer, "state = 'running'")
		c.Kill(3)
		time.Sleep(80 * time.Second)
		c.waitForUpgrade(observer, "state = 'running' AND last_error_code = '58R01'")
		c.Restart(3)
		c.checkUpgradedIndex(observer)
	})
}

// stallExport stops the frontier of eu-west at a group that the job does not use.
func (c *slowCluster) stallExport(operator *pgx.Conn) {
	servertest.Execute(c.t, operator, `CREATE TABLE lagging (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2);
		INSERT INTO lagging VALUES (1)`)
	group := servertest.QueryValue[clusterid.GroupID](c.t, operator, "SELECT group_id FROM regionsql.ranges WHERE table_name = 'lagging'")
	for _, node := range c.ListNodes("us-east", "us-west") {
		c.GetServer(node).Placement().Registry.Merge(&topology.GroupFence{Group: group, Version: 1})
	}
}

// Only a partial recovery discards batches that a checkpoint records, and its integrity check repairs their entries.
func TestX2IndexIsCompleteAfterARecoveryDiscardsBatches(t *testing.T) {
	const batchCount = 12
	// The second pass adds the entries.
	inSecondPass := fmt.Sprint("row_count > ", batchCount*batchRowCount)
	for name, test := range map[string]struct {
		toleratedLossCount, readReplicaCount int
		expectedProgress                     string
	}{
		"checkpoints wait for the export": {1, 1, "row_count = 0"},
		"no tolerated loss":               {0, 1, inSecondPass},
		"excluded table":                  {1, 0, inSecondPass},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSlowCluster(t, oneNodePerRegion, 0, func(t *testing.T, c *slowCluster) {
				operator := c.Connect(1)
				servertest.Execute(t, operator, "SELECT regionsql.set_region('eu-west', NULL, $1)", test.toleratedLossCount)
				c.createCodes(batchCount, test.readReplicaCount)
				options := servertest.RecoverOptions{
					Name: "eu-west", Timeout: time.Minute, AcceptsDataLoss: true,
					AcceptsPartialTransactions: test.expectedProgress == inSecondPass,
				}
				if test.readReplicaCount > 0 {
					c.stallExport(operator)
				} else {
					var backup bytes.Buffer
					_, err := operator.PgConn().CopyTo(t.Context(), &backup, "COPY regionsql.backup TO STDOUT")
					testutil.RequireNoError(t, err)
					options.Backup = backup.Bytes()
				}
				c.startIndexUpgrade()
				servertest.WaitUntil(t, time.Minute, func() error {
					if count := c.countBatches(); count < batchCount+4 {
						return fmt.Errorf("only %d batches have started", count)
					}
					return nil
				})
				c.waitForUpgrade(operator, "state = 'running' AND "+test.expectedProgress)
				// The execution that follows the pause starts after the recovery, and has only the checkpoint.
				servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id)"+selectUpgrade)
				c.Wipe(3)
				c.Restart(3)
				time.Sleep(10 * time.Second)
				_, err := c.Recover(t.Context(), 1, options)
				testutil.RequireNoError(t, err)
				servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id)"+selectUpgrade)
				c.checkUpgradedIndex(operator)
			})
		})
	}
}
