package sql

import (
	"time"

	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
)

// loginCheck ends a session whose login the current roles would refuse.
type loginCheck struct {
	identity *identity
	activity *activity
	executor *executor.Executor
	// isUnverified is set while the login rests on stale roles.
	isUnverified bool
	// isLimitedToRecovery is set while the login relies on StoredRolesParameter.
	isLimitedToRecovery bool
}

// CheckLogin implements sqltxn.Client.
func (l *loginCheck) CheckLogin(catalog *schema.Catalog, staleness time.Duration) error {
	if authenticated := l.identity.loginRole; catalog != l.executor.Txn.Schema.Catalog {
		if role := catalog.GetRole(authenticated.OID); role != nil && role.RestoreID != authenticated.RestoreID {
			return l.checkLoginRole(catalog)
		}
	}
	if l.isUnverified {
		return l.verifyLogin(staleness)
	}
	return nil
}

// verifyLogin checks a login on stale roles again, for a statement that allows staleness. It ends the
// session if the role has since been dropped or its password changed. It returns 58R01 if this node
// has been cut off for longer than max_login_staleness, and so cannot tell.
func (l *loginCheck) verifyLogin(staleness time.Duration) error {
	staleness = min(staleness, l.executor.Settings.MaxLoginStaleness)
	catalog, err := l.executor.Txn.Schema.ReadLatestCatalog(staleness)
	if err != nil {
		return err
	}
	l.isUnverified, l.isLimitedToRecovery = staleness > 0, false
	return l.checkLoginRole(catalog)
}

// checkLoginRole ends the session unless catalog would still accept its login.
func (l *loginCheck) checkLoginRole(catalog *schema.Catalog) error {
	if authenticated := l.identity.loginRole; findUnchangedRole(catalog, authenticated) == nil {
		l.activity.Terminate(NewPasswordError(authenticated.Name))
	}
	return l.activity.GetTermination()
}
