package sql

import (
	"cmp"
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/settings"
)

// describeSession implements ddl.Request.DescribeSession.
func (s *Session) describeSession() *jobspb.Session {
	state := &jobspb.Session{Database: s.database.OID, SessionRole: s.settings.SessionRole, GatewayRegion: s.GatewayRegion()}
	state.Role, state.Settings = s.settings.Export()
	return state
}

// jobClient is the Client of a job's session. Expressions and schema changes call only the methods that it overrides.
type jobClient struct{ Client }

func (jobClient) WriteNotice(string, *pgerror.Error) {}
func (jobClient) Interrupt()                         {}

// jobFunctionSession is the builtin.Session of a job, which may run in any region.
type jobFunctionSession struct {
	*Session
	gatewayRegion string
}

func (s jobFunctionSession) GatewayRegion() string { return s.gatewayRegion }

// jobSessions implements ddl.Sessions.
type jobSessions struct{ engine *Engine }

func (j jobSessions) restoreSession(ctx context.Context, state *jobspb.Session, catalog *schema.Catalog) (*Session, error) {
	values, err := settings.Import(state.SessionRole, state.Role, state.Settings)
	if err != nil {
		return nil, err
	}
	s := j.engine.newSession(jobClient{})
	s.execution.Ctx, s.activity.cancel = ctx, func(error) {}
	s.execution.Session = jobFunctionSession{s, cmp.Or(state.GatewayRegion, s.GatewayRegion())}
	s.database = &schema.Database{Object: schema.Object{OID: state.Database}}
	s.loginRole, s.locks = &schema.Role{Object: schema.Object{OID: state.SessionRole}}, new(sessionlock.Holder)
	s.setCatalog(catalog)
	s.settings.Replace(values, values)
	return s, nil
}

// NewContext implements ddl.Sessions.
func (j jobSessions) NewContext(
	ctx context.Context, state *jobspb.Session, catalog *schema.Catalog,
) (*plan.Environment, *exec.Context, error) {
	s, err := j.restoreSession(ctx, state, catalog)
	if err != nil {
		return nil, nil, err
	}
	return s.newEnvironment(""), &s.execution, nil
}

// RunRequest implements ddl.Sessions.
func (j jobSessions) RunRequest(
	ctx context.Context, state *jobspb.Session, catalog *schema.Catalog, text string, run func(*ddl.Request) error,
) error {
	s, err := j.restoreSession(ctx, state, catalog)
	if err != nil {
		return err
	}
	parsed, err := j.engine.findStatement(text)
	if err != nil {
		return err
	}
	// Table locks need a process ID.
	j.engine.addSession(s)
	defer j.engine.removeSession(s)
	s.locks = j.engine.locks.NewHolder(s, s.pid, state.Database)
	defer s.locks.Close()
	return run(&ddl.Request{
		Context: &s.execution, Environment: s.newEnvironment(parsed.Source), Statement: parsed.Node, IsImplicit: true,
		LockTimeout: s.settings.LockTimeout, RunWithTableLocks: s.runJobTransaction,
	})
}
