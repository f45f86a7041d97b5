package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

// newBackgroundScenario returns a scenario in which work runs beside the mix. cleanupStatements follow the run.
func newBackgroundScenario(name, description string, work func(*run, context.Context) error, cleanupStatements ...string) Scenario {
	inject := func(r *run, ctx context.Context) (string, error) {
		r.undoFault = func() error { return r.target.ExecuteAll(ctx, cleanupStatements...) }
		start := time.Now()
		if err := work(r, ctx); err != nil {
			return "", err
		}
		r.recordBatchCriterion("the work ends during the mix", "done", true, start)
		return "the work has ended", nil
	}
	return Scenario{Name: name, Description: description, inject: inject, evaluate: (*run).evaluateBackgroundWork}
}

// recordBatchCriterion requires that the work that began at start is correct, and has ended before the mix.
func (r *run) recordBatchCriterion(description, result string, isCorrect bool, start time.Time) {
	r.batchCriteria = append(r.batchCriteria, report.Criterion{
		Description: description, Measured: fmt.Sprintf("%s after %v", result, time.Since(start).Round(time.Millisecond)),
		IsMet: isCorrect && time.Now().Before(r.mixEnd),
	})
}

func (r *run) evaluateBackgroundWork() []report.Criterion {
	failureCount := 0
	for _, row := range r.result.Rows {
		failureCount += int(row.FailureCount)
	}
	noFailure := report.Criterion{Description: "no operation fails", Measured: fmt.Sprint(failureCount, " failed"), IsMet: failureCount == 0}
	return append(append(r.batchCriteria, noFailure), r.evaluateAllRows()...)
}

func executeStatement(sql string) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		_, err := r.queryValue(ctx, sql)
		return err
	}
}

// loadTable copies as many rows as the shop has products into a new table of each region.
func (r *run) loadTable(ctx context.Context) error {
	const rowsPerCopy = 20_000
	err := r.target.ExecuteAll(ctx, "DROP TABLE IF EXISTS shop_loaded_rows", `CREATE TABLE shop_loaded_rows (
		region text, id bigint, payload text, PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region')`)
	for _, region := range r.target.Regions {
		for first := 0; first < r.dataset.ProductCount && err == nil; first += rowsPerCopy {
			var data []byte
			for id := first; id < min(first+rowsPerCopy, r.dataset.ProductCount); id++ {
				data = fmt.Appendf(data, "%s\t%d\t%064d\n", region, id, id)
			}
			err = r.target.Retry(ctx, region, func(conn *client.Conn) error {
				_, err := conn.CopyFrom("COPY shop_loaded_rows FROM STDIN", data)
				return err
			})
		}
	}
	return err
}

func (r *run) moveStock(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, region := range r.target.Regions {
		group.Go(func() error { return r.moveStockOf(ctx, region) })
	}
	return group.Wait()
}

// moveStockOf moves the range in the middle of region's stock to another group, and waits until it is there.
func (r *run) moveStockOf(ctx context.Context, region string) error {
	sku := r.dataset.ProductCount / 2
	key := client.InlineArguments("('stock', $1::text, $2::bigint)", region, sku)
	group, err := r.queryValue(ctx, "SELECT regionsql.split_range"+key+"; SELECT regionsql.move_range"+key)
	countSQL := client.InlineArguments(`SELECT count(*) FROM regionsql.ranges
		WHERE table_name = 'stock' AND home_region = $1 AND start_key LIKE $2 AND group_id = `+group, region, fmt.Sprint("%", sku, "%"))
	for rangeCount := "0"; rangeCount == "0" && err == nil; {
		if time.Since(r.mixEnd) > batchStatementTimeout {
			return fmt.Errorf("the stock of %s has not reached group %s within %v", region, group, batchStatementTimeout)
		}
		if err = ctxtime.Sleep(ctx, 250*time.Millisecond); err == nil {
			rangeCount, err = r.queryValue(ctx, countSQL)
		}
	}
	return err
}

// restartPrimaryNodes stops and starts each node of the primary region in turn, as a rolling upgrade does.
func (r *run) restartPrimaryNodes(ctx context.Context) error {
	for _, node := range r.target.ListNodes(r.target.PrimaryRegion) {
		if err := errors.Join(r.cluster.Shutdown(node.ID), r.cluster.Restart(node.ID), r.cluster.WaitForSQL(ctx, node.ID)); err != nil {
			return err
		}
	}
	return nil
}
