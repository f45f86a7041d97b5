package shop

import (
	"cmp"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	// operationTimeout covers all attempts of one operation, from when the first one has a connection. An attempt
	// that began just before its deadline would lose its connection, and the pool would shrink under overload.
	operationTimeout = 10 * time.Second
	// defaultPoolTimeout is the default of Config.PoolTimeout.
	defaultPoolTimeout = 3 * time.Second
)

// errAbandoned is the failure of a checkout whose cart could not be filled.
var errAbandoned = errors.New("checkout abandoned after a failed add to cart")

// execute runs an arrival's operation and records its latency from the scheduled start.
func (r *run) execute(series *report.Series, pool *client.Pool, scheduled time.Duration, attempt func(*client.Conn) error) {
	r.record(series, scheduled, r.retry(pool, client.NewWork, attempt))
}

// retry calls attempt again after a conflict or an unknown outcome, but not after a refusal.
func (r *run) retry(pool *client.Pool, priority client.Priority, attempt func(*client.Conn) error) error {
	var deadline time.Time
	acquireTimeout := operationTimeout
	if priority == client.NewWork {
		acquireTimeout = cmp.Or(r.config.PoolTimeout, defaultPoolTimeout)
	}
	for ; ; priority = client.ContinuedWork {
		conn, err := pool.AcquireFor(priority, acquireTimeout)
		if err != nil {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(operationTimeout)
		}
		conn.SetDeadline(deadline)
		err = attempt(conn)
		pool.Release(conn)
		if class := client.ClassifyError(err); class != client.Conflict && class != client.Unknown {
			return err
		}
		if acquireTimeout = time.Until(deadline); acquireTimeout <= 0 {
			return err
		}
		if r.isMeasuring() {
			r.retryCount.Add(1)
		}
	}
}

func (r *run) record(series *report.Series, scheduled time.Duration, err error) {
	if err != nil {
		r.recordError(series.Operation+" in "+series.Region, err)
	} else if r.isMeasuring() {
		r.successCount.Add(1)
	}
	switch offset := scheduled - r.config.Warmup; {
	case offset < 0:
	case err != nil:
		series.RecordFailure(offset)
		r.failureTimes.Record(classifyFailure(err), r.scheduler.Now()-scheduled)
	default:
		series.Record(offset, r.scheduler.Now()-scheduled)
	}
}

func (r *run) recordError(operation string, err error) {
	r.failureCount.Add(1)
	switch {
	case errors.Is(err, errWrongResult):
		r.violations.Addf(wrongResult, "%s: %v", operation, err)
	case errors.Is(err, errAbandoned):
		r.failures.Addf(err.Error(), "%s", operation)
	case client.ClassifyError(err) == client.Unexpected && !r.isAllowedDurabilityRefusal(err):
		r.violations.Addf(unexpectedError, "%s: %v", operation, err)
	case errors.Is(err, client.ErrNoConnection):
		r.failures.Addf("no idle connection", "%s", operation)
	default:
		r.failures.Addf(cmp.Or(client.GetSQLState(err), "timeout or lost connection"), "%s: %v", operation, err)
	}
}

func classifyFailure(err error) report.FailureCause {
	switch {
	case errors.Is(err, errAbandoned):
		return report.Abandoned
	case errors.Is(err, client.ErrNoConnection):
		return report.NotSent
	case client.ClassifyError(err) == client.Refused:
		return report.Refused
	}
	return report.OtherFailure
}

func (r *run) isAllowedDurabilityRefusal(err error) bool {
	return client.GetSQLState(err) == pgerrcode.ObjectNotInPrerequisiteState &&
		r.config.MayRefuseDurability != nil && r.config.MayRefuseDurability(err)
}

// isDefiniteFailure reports whether err promises that nothing was committed.
func isDefiniteFailure(err error) bool {
	return err != nil && client.ClassifyError(err) != client.Unknown
}
