package faults

import (
	"context"
	"errors"
	"slices"

	"regionsql/internal/tools/workload/sqlhistory"
)

// RunSQLHistories is Run with concurrency random SQL histories at a time as the load. Of config.Workload
// it uses the seed and the duration. The caller must check the violations of the result.
func RunSQLHistories(ctx context.Context, config Config, concurrency int) (*sqlhistory.Result, error) {
	r, err := newRunner(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.cancel()
	r.faults = slices.DeleteFunc(slices.Clone(r.faults), func(f fault) bool {
		return f.name == "move-range" || f.name == "rebuild-index"
	})
	if len(r.faults) == 0 {
		return nil, errors.New("SQL histories always move ranges and rebuild indexes; select another fault")
	}
	workload, err := sqlhistory.Prepare(ctx, config.Target, sqlhistory.Config{
		Seed:        config.Workload.Seed,
		Duration:    config.Workload.Duration,
		Concurrency: concurrency,
		ReportEvent: config.ReportEvent,
	})
	if err != nil {
		return nil, err
	}
	workload.Run(r.ctx, r.injectFaults)
	r.waitUntil("locks or pending writes remain", r.checkQuiescent)
	if r.err != nil {
		return nil, r.err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	result, err := workload.Finish(ctx)
	return result, errors.Join(err, r.checkNodesRunning())
}
