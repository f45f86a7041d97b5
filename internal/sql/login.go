package sql

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/types"
)

// A node that cannot read the current roles within freshLoginTimeout authenticates against roles at
// most maxLoginStaleness old, so that a cut-off region still serves bounded-stale queries. The setting
// max_login_staleness, which those roles determine, is the actual bound. The session's statements check
// it and the role again, up to the first fresh one.
const (
	freshLoginTimeout = 500 * time.Millisecond
	maxLoginStaleness = time.Hour
)

// StoredRolesParameter is the startup parameter with which a superuser logs in to recover the global group. If that is
// unavailable, the node's own copy of the roles is used, however old. The session runs no other statement until it has
// passed the usual check.
const StoredRolesParameter = "regionsql_recovery"

// Login is a connection attempt. The caller checks the client's password against Verifier.
type Login struct {
	User string
	// Verifier is "" for a role that does not exist or has no password.
	Verifier string

	engine     *Engine
	parameters map[string]string
	catalog    *schema.Catalog
	isStale    bool
	// isForRecovery is set by StoredRolesParameter.
	isForRecovery bool
}

// StartLogin looks up the role that the parameters of a startup message name.
func (e *Engine) StartLogin(ctx context.Context, parameters map[string]string) (*Login, error) {
	for name, value := range parameters {
		if err := types.ValidateText(name + "=" + value); err != nil {
			return nil, err
		}
	}
	login := &Login{User: parameters["user"], engine: e, parameters: parameters}
	if login.User == "" {
		return nil, pgerror.New(pgerrcode.InvalidAuthorizationSpecification, "no user name specified in startup packet")
	}
	var err error
	login.catalog, login.isStale, err = e.ReadRecentCatalog(ctx)
	login.isForRecovery = login.isStale && parameters[StoredRolesParameter] == "on" && e.config.ScanStored != nil
	if login.isForRecovery {
		login.catalog, err = schema.LoadStoredCatalog(e.config.ScanStored)
	}
	if err != nil {
		return nil, err
	}
	if role := login.catalog.FindRole(login.User); role != nil {
		login.Verifier = role.Verifier
	}
	return login, nil
}

// ReadRecentCatalog returns the committed schema or, on a node that is cut off, a stale one.
func (e *Engine) ReadRecentCatalog(ctx context.Context) (catalog *schema.Catalog, isStale bool, err error) {
	catalog, err = e.node.ReadCatalog(ctx, kv.StatementOptions{UnavailableTimeout: freshLoginTimeout})
	isStale = pgerror.GetCode(err) == pgerror.RegionUnavailable
	if isStale {
		catalog, err = e.node.ReadCatalog(ctx, kv.StatementOptions{MaxStaleness: maxLoginStaleness})
	}
	return catalog, isStale, err
}

// NewPasswordError returns the error for a wrong password or an unknown user.
func NewPasswordError(user string) *pgerror.Error {
	return pgerror.New(pgerrcode.InvalidPassword, `password authentication failed for user "%s"`, user)
}

// VerifyPassword returns 28P01 unless user may log in with password, and 58R01 if this node has been cut off for
// longer than max_login_staleness.
func (e *Engine) VerifyPassword(
	ctx context.Context, user, password string, trustsRolesWithoutPassword bool,
) (isSuperuser bool, err error) {
	login, err := e.StartLogin(ctx, map[string]string{"user": user})
	if err != nil {
		return false, err
	}
	role := login.catalog.FindRole(user)
	isAuthenticated := schema.MatchesVerifier(ctx, login.Verifier, password) ||
		trustsRolesWithoutPassword && login.Verifier == ""
	if !isAuthenticated || role == nil || !role.CanLogin {
		return false, NewPasswordError(user)
	}
	if login.isStale {
		staleness := findLoginStaleness(login.catalog, role)
		catalog, err := e.node.ReadCatalog(ctx,
			kv.StatementOptions{MaxStaleness: staleness, UnavailableTimeout: freshLoginTimeout, RequiresConfirmedClock: true})
		if err != nil {
			return false, err
		}
		if role = findUnchangedRole(catalog, role); role == nil {
			return false, NewPasswordError(user)
		}
	}
	return role.Superuser, nil
}

// findLoginStaleness returns max_login_staleness for a login without a database: the setting of role, or else the
// lowest that a database sets, or else the default.
func findLoginStaleness(catalog *schema.Catalog, role *schema.Role) time.Duration {
	if staleness, isSet := settings.GetLoginStaleness(role.Settings); isSet {
		return min(staleness, maxLoginStaleness)
	}
	var bounds []time.Duration
	for _, database := range catalog.ListDatabases() {
		if staleness, isSet := settings.GetLoginStaleness(database.Settings); isSet {
			bounds = append(bounds, staleness)
		}
	}
	if bounds == nil {
		staleness, _ := settings.GetLoginStaleness(nil)
		return staleness
	}
	return min(slices.Min(bounds), maxLoginStaleness)
}

// findUnchangedRole returns the role in catalog that accepts the login of authenticated, or nil.
func findUnchangedRole(catalog *schema.Catalog, authenticated *schema.Role) *schema.Role {
	role := catalog.GetRole(authenticated.OID)
	if role == nil || !role.CanLogin || role.Verifier != authenticated.Verifier ||
		role.RestoreID != authenticated.RestoreID {
		return nil
	}
	return role
}

// OpenSession starts the session of an authenticated client, and writes its parameter statuses.
func (l *Login) OpenSession(client Client, address net.Addr, maxConnections int) (*Session, error) {
	role := l.catalog.FindRole(l.User)
	if role == nil {
		return nil, pgerror.New(pgerrcode.InvalidAuthorizationSpecification, `role "%s" does not exist`, l.User)
	} else if !role.CanLogin {
		return nil, pgerror.New(pgerrcode.InvalidAuthorizationSpecification, `role "%s" is not permitted to log in`,
			l.User)
	}
	databaseName := cmp.Or(l.parameters["database"], l.User)
	database := l.catalog.FindDatabase(databaseName)
	if database == nil {
		return nil, pgerror.New(pgerrcode.InvalidCatalogName, `database "%s" does not exist`, databaseName)
	}
	if err := l.catalog.CheckPrivilege(role.OID, database, schema.Connect); err != nil {
		return nil, err
	}
	return l.openSession(client, identity{database: database, loginRole: role, address: address, maxConnections: maxConnections})
}

func (l *Login) openSession(client Client, authorized identity) (*Session, error) {
	s, role, database := l.engine.newSession(client), authorized.loginRole, authorized.database
	s.identity, s.startTime = authorized, time.Now()
	s.login.isUnverified = l.isStale
	s.executor.SetDatabase(database.OID)
	s.txn.Schema.SetCatalog(l.catalog)
	if err := s.applyStartupSettings(l.parameters); err != nil {
		return nil, err
	}
	s.login.isLimitedToRecovery = l.isForRecovery && role.Superuser
	if l.isStale && !s.login.isLimitedToRecovery {
		if err := s.login.verifyLogin(maxLoginStaleness); err != nil {
			return nil, err
		}
	}
	rand.Read(s.cancelKey[:])
	s.routing = s.chooseRouting()
	l.engine.addSession(s)
	s.locks.open(l.engine.locks, s.pid, database.OID)
	s.reportSettings()
	return s, nil
}

// applyStartupSettings applies the defaults of the database and the role, then the client's parameters.
func (s *Session) applyStartupSettings(parameters map[string]string) error {
	if value, isSet := parameters["replication"]; isSet {
		if err := s.applyReplicationParameter(value); err != nil {
			return err
		}
	}
	options, err := parseOptions(parameters["options"])
	if err != nil {
		return err
	}
	parameters = maps.Clone(parameters)
	for _, name := range []string{"user", "database", "options", "replication", StoredRolesParameter} {
		delete(parameters, name)
	}
	initial := *s.settings.Values
	initial.SessionRole = s.loginRole.OID
	s.settings.Replace(&initial, &initial)
	for _, layer := range []struct {
		values map[string]string
		scope  settings.Scope
	}{
		{s.database.Settings, settings.ScopeStored}, {s.loginRole.Settings, settings.ScopeStored},
		{options, settings.ScopeSession}, {parameters, settings.ScopeSession},
	} {
		for _, name := range slices.Sorted(maps.Keys(layer.values)) {
			err := s.changeSetting(name, layer.values[name], layer.scope)
			if err != nil && layer.scope == settings.ScopeSession {
				return err
			} else if err != nil {
				s.writeNotice("WARNING",
					pgerror.New(pgerrcode.Warning, "ignoring the stored setting %s: %v", name, err))
			}
		}
	}
	s.settings.Startup = s.settings.Values
	return nil
}

var (
	optionPattern = regexp.MustCompile(`^(?:-c\s*|--)([^\s=]+)=((?:\\.|[^\s\\])*)\s*`)
	escapePattern = regexp.MustCompile(`\\(.)`)
)

// parseOptions decodes the startup parameter options: "-c name=value" or "--name=value", repeated.
func parseOptions(options string) (map[string]string, error) {
	values := map[string]string{}
	for options = strings.TrimSpace(options); options != ""; {
		match := optionPattern.FindStringSubmatch(options)
		if match == nil {
			return nil, pgerror.New(pgerrcode.SyntaxError, `invalid startup options "%s": expected -c name=value`,
				options)
		}
		values[strings.ReplaceAll(match[1], "-", "_")] = escapePattern.ReplaceAllString(match[2], "$1")
		options = options[len(match[0]):]
	}
	return values, nil
}
