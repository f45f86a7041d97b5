package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
)

const rewriteRowsPerRegion = 5000

// startJobs starts a row expiry, a paused one, and a rewrite. That waits at each region's last row until unblockRewrite.
func (u *rollingUpgrade) startJobs(t *testing.T) {
	statements := []string{`
		CREATE TABLE blocked_rows (region text PRIMARY KEY, id int) WITH (locality = 'global');
		CREATE FUNCTION triple_id(text, int) RETURNS int IMMUTABLE LANGUAGE plpgsql
			AS 'BEGIN PERFORM pg_sleep(3600) FROM blocked_rows WHERE region = $1 AND id = $2; RETURN 3 * $2; END';
		CREATE TABLE rewritten (region text, id int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0);
		CREATE TABLE expiring (day date) WITH (ttl_column = 'day', ttl = '1 day');
		CREATE TABLE retained (day date) WITH (ttl_column = 'day', ttl = '1 day')`}
	for _, region := range u.target.Regions {
		statements = append(statements, client.InlineArguments(
			"INSERT INTO rewritten SELECT $1, id FROM generate_series(1, $2) id ON CONFLICT DO NOTHING", region, rewriteRowsPerRegion),
			client.InlineArguments("INSERT INTO blocked_rows VALUES ($1, $2) ON CONFLICT DO NOTHING", region, rewriteRowsPerRegion))
	}
	testutil.RequireNoError(t, u.target.ExecuteAll(u.ctx, statements...))
	testutil.RequireNoError(t, u.waitUntilTrue(u.target, "SELECT count(*) = 1"+retainedJobSource))
	testutil.RequireNoError(t, u.target.ExecuteAll(u.ctx,
		"SELECT regionsql.pause_job(job_id)"+retainedJobSource, "INSERT INTO retained VALUES ('epoch')"))

	conn, err := u.target.Connect(u.ctx, u.target.Nodes[0])
	testutil.RequireNoError(t, err)
	var session sync.WaitGroup
	session.Go(func() {
		_, err := conn.QueryText("ALTER TABLE rewritten ADD tripled int GENERATED ALWAYS AS (triple_id(region, id)) STORED")
		if !errors.Is(err, client.ErrConnectionLost) { // The job continues without its connection.
			t.Errorf("the rewrite returned %v, expected the loss of its connection", err)
		}
	})
	defer session.Wait()
	defer conn.Close()
	testutil.RequireNoError(t, u.checkJobsActive())
}

const (
	rewriteJobSource  = " FROM regionsql.jobs WHERE kind = 'rewrite'"
	retainedJobSource = " FROM regionsql.jobs WHERE kind = 'row expiry' AND description LIKE '%.retained in %' AND ended_at IS NULL"
)

// checkJobsActive also adds an expired row.
func (u *rollingUpgrade) checkJobsActive() error {
	return cmp.Or(
		u.waitUntilTrue(u.target, "SELECT array_agg(state) = '{running}'"+rewriteJobSource),
		u.target.ExecuteAll(u.ctx, "INSERT INTO expiring VALUES ('epoch')"))
}

// unblockRewrite lets the rewrite finish in regions, and waits until it has saved its progress in all unblocked ones.
func (u *rollingUpgrade) unblockRewrite(regions []string) error {
	// The pause interrupts the batches that wait.
	if err := u.target.ExecuteAll(u.ctx, "SELECT regionsql.pause_job(job_id)"+rewriteJobSource,
		client.InlineArguments("DELETE FROM blocked_rows WHERE region = ANY (string_to_array($1, ','))", strings.Join(regions, ",")),
		"SELECT regionsql.resume_job(job_id)"+rewriteJobSource); err != nil {
		return err
	}
	return u.waitUntilTrue(u.target, fmt.Sprintf("SELECT row_count >= %d * (%d - (SELECT count(*) FROM blocked_rows))%s",
		rewriteRowsPerRegion, len(u.target.Regions), rewriteJobSource))
}

// finishJobs checks the results of the jobs.
func (u *rollingUpgrade) finishJobs() error {
	if err := u.unblockRewrite(u.target.Regions); err != nil {
		return err
	}
	return u.waitUntilTrue(u.target,
		"SELECT array_agg(state) = '{succeeded}'"+rewriteJobSource,
		u.formatRewrittenCheck(hasNewColumn),
		"SELECT NOT EXISTS (TABLE expiring) AND EXISTS (TABLE retained)",
		"SELECT array_agg(state) = '{paused}'"+retainedJobSource,
		"SELECT array_agg(state) = '{succeeded}' FROM regionsql.jobs WHERE kind = 'subscription upgrade'",
		// The finalization starts the archive's second base backup.
		"SELECT EXISTS (SELECT FROM regionsql.jobs WHERE kind = 'backup' AND description LIKE '%/1' AND state = 'succeeded')",
		"SELECT NOT EXISTS (SELECT FROM regionsql.jobs WHERE state = 'failed')")
}

// The conditions on the rewritten table before and after the end of its job.
const (
	lacksNewColumn = "NOT to_jsonb(rewritten) ? 'tripled'"
	hasNewColumn   = "tripled IS NOT DISTINCT FROM 3 * id"
)

// formatRewrittenCheck returns the query that is true if the rewritten table has all its rows, and each satisfies condition.
func (u *rollingUpgrade) formatRewrittenCheck(condition string) string {
	return fmt.Sprintf("SELECT count(*) = %d AND bool_and(%s) FROM rewritten", rewriteRowsPerRegion*len(u.target.Regions), condition)
}

// waitUntilTrue waits for each query in turn. Its error lists the jobs.
func (u *rollingUpgrade) waitUntilTrue(target *client.Target, queries ...string) error {
	for _, query := range queries {
		err := u.waitUntil(func() error {
			rows, err := queryRows(u.ctx, target, query)
			if err == nil && !slices.Equal(rows, []string{"t"}) {
				err = fmt.Errorf("%q returned %q, expected true", query, rows)
			}
			return err
		})
		if err != nil {
			jobs, listErr := queryRows(u.ctx, target, `SELECT kind, description, state, row_count, last_error FROM regionsql.jobs
				WHERE state <> 'succeeded' OR kind NOT IN ('index build', 'garbage collection')`)
			return errors.Join(err, listErr, fmt.Errorf("the jobs are:\n%s", strings.Join(jobs, "\n")))
		}
	}
	return nil
}
