package sql

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/settings"
)

var errJobHasNoClient = pgerror.Unsupported("a function that needs the client's session in an online schema change")

// describeSession implements ddl.Request.DescribeSession.
func (s *Session) describeSession() *jobspb.Session {
	state := &jobspb.Session{
		Database: s.database.OID, SessionRole: s.settings.SessionRole, GatewayRegion: s.execution.Session.GatewayRegion(),
		ProcessId: s.pid, ConnectionSettings: map[string]string{}, TemporaryNamespace: s.txn.Schema.Resolver.TemporaryNamespace,
	}
	state.Role, state.Settings = s.settings.Export()
	for _, name := range executor.ConnectionSettingNames {
		state.ConnectionSettings[name] = pgerror.Must(s.execution.Session.GetSetting(name))
	}
	return state
}

// jobSessions implements ddl.Sessions.
type jobSessions struct{ engine *Engine }

func (j jobSessions) newExecutor(ctx context.Context, state *jobspb.Session, catalog *schema.Catalog) (*executor.Executor, error) {
	values, err := settings.Import(state.SessionRole, state.Role, state.Settings)
	if err != nil {
		return nil, err
	}
	x := executor.New(&j.engine.node, executor.NewAbsentConnection(errJobHasNoClient, state.ConnectionSettings))
	x.Context.Ctx, x.OriginRegion = ctx, state.GatewayRegion
	x.SetDatabase(state.Database)
	x.Txn.Schema.Resolver.TemporaryNamespace = state.TemporaryNamespace
	x.Txn.Schema.SetCatalog(catalog)
	x.Settings.Replace(values, values)
	return x, nil
}

// NewContext implements ddl.Sessions.
func (j jobSessions) NewContext(
	ctx context.Context, state *jobspb.Session, catalog *schema.Catalog,
) (*plan.Environment, *exec.Context, error) {
	x, err := j.newExecutor(ctx, state, catalog)
	if err != nil {
		return nil, nil, err
	}
	return x.NewEnvironment(""), &x.Context, nil
}

// RunRequest implements ddl.Sessions.
func (j jobSessions) RunRequest(
	ctx context.Context, state *jobspb.Session, catalog *schema.Catalog, text string, run func(*ddl.Request) error,
) error {
	x, err := j.newExecutor(ctx, state, catalog)
	if err != nil {
		return err
	}
	parsed, err := j.engine.findStatement(text)
	if err != nil {
		return err
	}
	pid := j.engine.reserveJobPID() // Table locks need one.
	defer j.engine.releasePID(pid)
	holder := j.engine.locks.NewHolder(jobLockOwner{x}, pid, state.Database)
	defer holder.Close()
	holder.ClientPID = state.ProcessId
	x.Txn.Locks, x.Txn.ProcessID = holder, pid
	err = run(&ddl.Request{
		Context: &x.Context, Environment: x.NewEnvironment(parsed.Source), Statement: parsed.Node, IsImplicit: true,
		LockTimeout: x.Settings.LockTimeout, RunWithTableLocks: x.Txn.RunWithTableLocks,
	})
	if errors.Is(err, sessionlock.ErrDeadlock) {
		return jobs.MarkFinal(err) // The client keeps its locks until the job ends.
	}
	return err
}

// jobLockOwner implements sessionlock.Session. A job only uses tables, and so has no lease whose loss would end it.
type jobLockOwner struct{ executor *executor.Executor }

func (jobLockOwner) Terminate(error)              {}
func (jobLockOwner) IsActiveSince(time.Time) bool { return false }

func (o jobLockOwner) WaitForRelease(done <-chan struct{}, leaseEnd time.Time) {
	waitForRelease(o.executor, done, leaseEnd, func() error { return nil })
}
