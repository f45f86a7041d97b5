package admin

import (
	"context"
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func init() {
	pgcatalog.Register("regionsql.jobs", "job_id int8, kind text, state text, description text, owner name, node_id int4, "+
		"percent_done float8, row_count int8, rows_per_second int8, created_at timestamptz, ended_at timestamptz, "+
		"last_error text, last_error_code text, last_error_at timestamptz", listJobs)
	builtin.Define("regionsql.pause_job(int8) void volatile", newJobCommand((*jobs.Registry).Pause))
	builtin.Define("regionsql.resume_job(int8) void volatile", newJobCommand((*jobs.Registry).Resume))
	builtin.Define("regionsql.cancel_job(int8) void volatile", newJobCommand((*jobs.Registry).Cancel))
}

func canManageJob(resolver *schema.Resolver, owner schema.OID) bool {
	return resolver.Catalog.CanManageWorkOf(resolver.User, owner)
}

func newJobCommand(command func(*jobs.Registry, context.Context, int64, jobs.Authorizer) error) builtin.EvalFunc {
	return func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		id := arguments[0].Int()
		return types.NewString(""), command(getMonitor(c).Jobs, c.Ctx, id, func(owner schema.OID) error {
			if !canManageJob(getResolver(c), owner) {
				return pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser or owner of job %d", id)
			}
			return nil
		})
	}
}

func newOptionalTimestamp(instant time.Time) types.Value {
	if instant.IsZero() {
		return types.Null
	}
	return types.NewTimestamp(instant)
}

func listJobs(c *exec.Context) (rows [][]types.Value, err error) {
	statuses, err := getMonitor(&c.Context).Jobs.ListStatuses(c.Ctx, c.Timeouts)
	resolver := getResolver(&c.Context)
	for _, job := range statuses {
		if !canManageJob(resolver, job.Owner) {
			continue
		}
		owner, percent, message, code := types.Null, types.Null, types.Null, types.Null
		if role := resolver.Catalog.GetRole(job.Owner); role != nil {
			owner = types.NewString(role.Name)
		}
		if job.Fraction >= 0 {
			percent = types.NewFloat(math.Floor(1000*job.Fraction) / 10)
		}
		if job.ErrorCode != "" {
			message, code = types.NewString(job.ErrorText), types.NewString(job.ErrorCode)
		}
		rows = append(rows, []types.Value{
			newInteger(job.ID), types.NewString(job.Kind), types.NewString(job.State), types.NewString(job.Description),
			owner, newNodeID(job.Node), percent, newInteger(job.RowCount), newInteger(int64(job.RowsPerSecond)),
			types.NewTimestamp(job.CreateTime), newOptionalTimestamp(job.EndTime), message, code,
			newOptionalTimestamp(job.ErrorTime),
		})
	}
	return rows, err
}
