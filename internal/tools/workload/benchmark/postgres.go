package benchmark

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/postgres"
	"regionsql/internal/tools/workload/shop"
)

// walSegmentCount segments of 16 MiB hold the WAL of one contender's round.
const walSegmentCount = 96

func getPostgresSettings(coreCount int) map[string]string {
	return map[string]string{
		"fsync":              "on",
		"synchronous_commit": "on",

		"max_connections": strconv.Itoa(100 + (maxConnectionsPerCore+readConnectionsPerCore)*coreCount),
		"shared_buffers":  "4GB",
		"huge_pages":      "try",
		"wal_buffers":     "64MB",
		// No checkpoint falls inside a trial, and segments are recycled instead of created.
		"checkpoint_timeout": "30min",
		"max_wal_size":       "16GB",
		"min_wal_size":       fmt.Sprintf("%dMB", 16*walSegmentCount),

		"plan_cache_mode":  "force_generic_plan",
		"random_page_cost": "1.1",
		"jit":              "off",
		// cart_items is small, and a sequential scan would take a predicate lock on all of it.
		"enable_seqscan":                 "off",
		"max_pred_locks_per_transaction": "1024",
		"max_pred_locks_per_page":        "64",
		"autovacuum_naptime":             "10s",
		// Serialization failures would otherwise each write to the log.
		"log_min_messages": "fatal",
	}
}

// preparePostgres tunes the loaded tables and creates the WAL segments that a server has after
// running for a while. Creating one during a trial would stall every commit while 16 MiB are synced.
func preparePostgres(ctx context.Context, server *postgres.Server, dataset shop.Dataset) error {
	stockTable, cartTable := dataset.GetBusiestTables()
	statements := append([]string{
		// Free space in each page lets an update skip the index.
		"ALTER TABLE " + stockTable + " SET (fillfactor = 80)", "VACUUM FULL " + stockTable,
		// Truncation locks the whole table.
		"ALTER TABLE " + cartTable + " SET (vacuum_truncate = off)",
	}, slices.Repeat([]string{"SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"}, walSegmentCount)...)
	if err := executeAt(ctx, server.URL, statements...); err != nil {
		return err
	}
	return runMaintenance(ctx, server)
}

// runMaintenance vacuums, so that autovacuum does not run during another system's trial, and
// recycles the WAL segments of every server.
func runMaintenance(ctx context.Context, server *postgres.Server) error {
	const waitForReplaySQL = `DO $$ DECLARE written pg_lsn := pg_current_wal_flush_lsn(); BEGIN
		WHILE EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn < written) LOOP PERFORM pg_sleep(0.05); END LOOP; END $$`
	if err := executeAt(ctx, server.URL, "VACUUM", waitForReplaySQL, "CHECKPOINT", waitForReplaySQL); err != nil {
		return err
	}
	for _, url := range server.StandbyURLs {
		if err := executeAt(ctx, url, "CHECKPOINT"); err != nil {
			return err
		}
	}
	return nil
}

func executeAt(ctx context.Context, url string, statements ...string) error {
	target, err := client.ProbeTarget(ctx, url)
	if err != nil {
		return err
	}
	return target.ExecuteAll(ctx, statements...)
}
