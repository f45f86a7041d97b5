// Package settings defines the session settings, and the rules by which SET changes them.
package settings

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Scope says where a change of a setting comes from, and so how long it lasts.
type Scope uint8

const (
	// ScopeStored is ALTER ROLE or ALTER DATABASE, applied at login.
	ScopeStored Scope = iota
	// ScopeSession is SET.
	ScopeSession
	// ScopeTransaction is SET LOCAL.
	ScopeTransaction
)

// Authority determines which changes a session may make.
type Authority struct {
	Catalog   *schema.Catalog
	LoginRole schema.OID
}

// State is the settings of one session.
type State struct {
	// Values are in force. Committed lacks the effects of SET LOCAL, and Startup is what RESET restores.
	*Values
	Committed, Startup *Values
	// ActingUser, unless zero, replaces the user of Values: in a referential action, a backfill or a SECURITY DEFINER routine.
	ActingUser schema.OID
	// RoutinePath is that of the innermost running routine that has SET search_path.
	RoutinePath UserPath

	onChange func(*Values)
	// customNames are the settings that the application has defined. As in PostgreSQL, they outlast their values.
	customNames []string
	// encoded caches the encoding of encodedValues.
	encoded       []byte
	encodedValues *Values
}

// UserPath is a value of search_path, and the role whose code has chosen it.
type UserPath struct {
	User schema.OID
	Text string
}

// HasForeignSearchPath reports whether a role other than current_user may have chosen the search path.
func (s *State) HasForeignSearchPath() bool {
	return s.ActingUser != 0 && s.ActingUser != s.Values.GetUser() && s.RoutinePath != UserPath{s.ActingUser, s.SearchPathText}
}

// NewState returns the default settings. It calls onChange with those, and after each change.
func NewState(onChange func(*Values)) State {
	onChange(defaults)
	return State{Values: defaults, Committed: defaults, Startup: defaults, onChange: onChange}
}

// GetUser returns current_user.
func (s *State) GetUser() schema.OID { return cmp.Or(s.ActingUser, s.Values.GetUser()) }

// Replace puts current in force, and keeps committed for after the transaction.
func (s *State) Replace(current, committed *Values) {
	s.Committed = committed.withCustomSettings(s.customNames)
	if current == committed {
		current = s.Committed
	}
	if current = current.withCustomSettings(s.customNames); s.Values != current {
		s.Values = current
		s.onChange(current)
	}
}

// Adopt makes values, those of another session, the only state.
func (s *State) Adopt(values *Values) {
	s.customNames = s.customNames[:0]
	s.Replace(values, values)
}

// Override puts values in force until the call of restore. Unlike Replace, it adds no custom setting to them.
func (s *State) Override(values *Values) (restore func()) {
	previous := s.Values
	s.Values = values
	s.onChange(values)
	return func() { s.Replace(previous, s.Committed) }
}

// Encode returns the values in force as the argument of Decode.
func (s *State) Encode() []byte {
	if s.encodedValues != s.Values {
		s.encodedValues, s.encoded = s.Values, s.encode()
	}
	return s.encoded
}

// Set changes the setting name, which is in lower case.
func (s *State) Set(authority Authority, name, value string, scope Scope) error {
	definition, err := Find(name)
	if err != nil {
		return err
	}
	if s.ActingUser != 0 && NamesRole(name) {
		return pgerror.New(pgerrcode.InsufficientPrivilege,
			`cannot set parameter "%s" within security-definer function`, name)
	}
	current, err := authority.deriveValues(s.Values, definition, value)
	if err != nil {
		return err
	}
	if err := s.checkScope(authority, definition, current, scope); err != nil {
		return err
	}
	committed := current
	if scope == ScopeTransaction {
		committed = s.Committed
	} else if s.Committed != s.Values {
		committed, err = authority.deriveValues(s.Committed, definition, value)
	}
	if err != nil {
		return err
	}
	if definitionsByName[name] == nil && len(s.customNames) < maxCustomNames && !slices.Contains(s.customNames, name) {
		s.customNames = append(s.customNames, strings.Clone(name))
	}
	s.Replace(current, committed)
	return nil
}

// ResetAll restores the startup settings, except that it keeps the roles.
func (s *State) ResetAll(authority Authority) error {
	for _, values := range []*Values{s.Values, s.Committed} {
		for name, value := range values.texts {
			if !NamesRole(name) && value != s.Startup.texts[name] {
				if err := s.Set(authority, name, s.Startup.GetText(name), ScopeSession); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// CheckStored validates ALTER ROLE ... SET and ALTER DATABASE ... SET. Only a superuser may store a value
// that it could not SET.
func (s *State) CheckStored(authority Authority, name, value string) error {
	definition, err := Find(strings.ToLower(name))
	if err != nil {
		return err
	}
	changed, err := s.withValue(definition, value)
	if err != nil || s.isSuperuser(authority) {
		return err
	}
	return s.checkScope(authority, definition, changed, ScopeSession)
}

// CheckStoredReset keeps a role from removing a limit that a superuser has set.
func (s *State) CheckStoredReset(authority Authority, name string) error {
	definition := definitionsByName[name]
	if definition != nil && definition.isRestricted && !s.isSuperuser(authority) {
		return newRestrictedSettingError(name)
	}
	return nil
}

func (s *State) isSuperuser(authority Authority) bool {
	return authority.Catalog.IsSuperuser(s.GetUser())
}

func newRestrictedSettingError(name string) error {
	err := pgerror.New(pgerrcode.InsufficientPrivilege, `permission denied to set parameter "%s"`, name)
	err.Hint = "A superuser can set it for new connections with ALTER ROLE ... SET."
	return err
}

// checkScope returns 42501 if the user may not give the setting its value in changed for scope.
func (s *State) checkScope(authority Authority, definition *Definition, changed *Values, scope Scope) error {
	switch {
	case scope == ScopeStored:
	case definition.isRestricted:
		return newRestrictedSettingError(definition.Name)
	case definition.Name == replicationRole:
		if changed.IsReplica != s.Startup.IsReplica && !s.isSuperuser(authority) {
			return pgerror.New(pgerrcode.InsufficientPrivilege, `permission denied to set parameter "%s"`, replicationRole)
		}
	case definition.Name == AdmissionControl:
		mayDisable := s.isSuperuser(authority) || !s.Startup.HasAdmissionControl
		if !changed.HasAdmissionControl && s.HasAdmissionControl && !mayDisable {
			return newRestrictedSettingError(definition.Name)
		}
	case definition.Name == "max_staleness" && scope == ScopeSession:
		if changed.MaxStaleness > 0 && changed.texts["allow_connection_staleness"] != "on" {
			return &pgerror.Error{
				Code:    pgerrcode.InsufficientPrivilege,
				Message: "max_staleness for a whole connection needs the role setting allow_connection_staleness = on",
				Hint: "A transaction pooler would hand the setting to other clients. " +
					"Use SET LOCAL or the hint /*+ max_staleness(5s) */.",
			}
		}
	}
	return nil
}

// NamesRole reports whether the value of the setting name is a role.
func NamesRole(name string) bool { return name == "role" || name == "session_authorization" }

// deriveValues is Values.withValue, and also resolves the two settings that name a role.
func (a Authority) deriveValues(base *Values, definition *Definition, value string) (*Values, error) {
	derived, err := base.withValue(definition, value)
	if err != nil || !NamesRole(definition.Name) {
		return derived, err
	}
	truncatedName := types.ParseIdentifier(types.QuoteIdentifier(value))
	target, isSessionRole := a.Catalog.FindRole(truncatedName), definition.Name != "role"
	derived.role = 0
	switch {
	case value == definition.DefaultValue && isSessionRole:
		derived.SessionRole = a.LoginRole
	case value == definition.DefaultValue:
	case target == nil:
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, `role "%s" does not exist`, value)
	case isSessionRole && (target.OID == a.LoginRole || a.Catalog.IsSuperuser(a.LoginRole)):
		derived.SessionRole = target.OID
	case !isSessionRole && a.Catalog.CanSetRole(derived.SessionRole, target.OID):
		derived.role = target.OID
	default:
		return nil, pgerror.New(pgerrcode.InsufficientPrivilege,
			`permission denied to set %s "%s"`, definition.Name, value)
	}
	if isSessionRole {
		return derived.With("role", "none")
	}
	return derived, nil
}
