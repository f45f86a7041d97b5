package executor

import (
	"context"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
)

// ConnectionSettingNames are the read-only settings that a Connection provides.
var ConnectionSettingNames = []string{"in_hot_standby", "last_read_timestamp", "max_connections"}

// Connection is the state that only a client's own session has, because it outlasts the client's transactions.
// Its methods without a comment are those of builtin.Session.
type Connection interface {
	sqltxn.Client
	// GetConnectionSetting returns the value of one of ConnectionSettingNames.
	GetConnectionSetting(name string) (string, error)
	SetSetting(name, value string, isLocal bool) error
	ResetSetting(name string, isLocal bool) error
	AcquireAdvisoryLock(ctx context.Context, lock builtin.AdvisoryLock, wait bool) (bool, error)
	ReleaseAdvisoryLock(ctx context.Context, lock builtin.AdvisoryLock) (bool, error)
	ReleaseAdvisoryLocks(ctx context.Context) error
	// WriteRoutineNotice sends notice to the client, unless a retry retracts it first.
	WriteRoutineNotice(severity string, notice *pgerror.Error) error
	// RunUtility runs a nested statement that has no plan.
	RunUtility(statement *Statement, variables plan.Variables) (UtilityResult, error)
	// EndTransaction commits or rolls back in the middle of a request.
	EndTransaction(commits bool) error
	// CommitWithActions is sqltxn.Transaction.CommitTxn, after the ON COMMIT actions of the temporary tables.
	CommitWithActions() error
}

// NewAbsentConnection returns the Connection of an executor without a client, whose transactions are single
// statements. A function that needs the client's session fails with err. settings, which may be nil, has the client's
// values of ConnectionSettingNames.
func NewAbsentConnection(err error, settings map[string]string) Connection {
	return absentConnection{err, settings}
}

// GetConnection returns the argument of New, or else that of NewAbsentConnection.
func (x *Executor) GetConnection() (Connection, error) {
	if absent, isAbsent := x.connection.(absentConnection); isAbsent {
		return nil, absent.err
	}
	return x.connection, nil
}

type absentConnection struct {
	err      error
	settings map[string]string
}

func (c absentConnection) GetConnectionSetting(name string) (string, error) {
	if value, isKnown := c.settings[name]; isKnown {
		return value, nil
	}
	return "", c.err
}

func (absentConnection) CheckLogin(*schema.Catalog, time.Duration) error { return nil }
func (absentConnection) CanReplay() bool                                 { return true }
func (absentConnection) HasSentCommit(bool) bool                         { return false }
func (c absentConnection) SetSetting(string, string, bool) error         { return c.err }
func (c absentConnection) ResetSetting(string, bool) error               { return c.err }
func (c absentConnection) ReleaseAdvisoryLocks(context.Context) error    { return c.err }

func (c absentConnection) AcquireAdvisoryLock(context.Context, builtin.AdvisoryLock, bool) (bool, error) {
	return false, c.err
}

func (c absentConnection) ReleaseAdvisoryLock(context.Context, builtin.AdvisoryLock) (bool, error) {
	return false, c.err
}

func (c absentConnection) WriteRoutineNotice(string, *pgerror.Error) error { return c.err }
func (c absentConnection) CommitWithActions() error                        { return c.err }
func (c absentConnection) EndTransaction(bool) error                       { return c.err }

func (c absentConnection) RunUtility(*Statement, plan.Variables) (UtilityResult, error) {
	return UtilityResult{}, c.err
}
