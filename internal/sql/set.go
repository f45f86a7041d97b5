package sql

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// settingScope says where a change of a setting comes from, and so how long it lasts.
type settingScope uint8

const (
	// scopeStored is ALTER ROLE or ALTER DATABASE, applied at login.
	scopeStored settingScope = iota
	scopeSession
	scopeTransaction
)

func getScope(isLocal bool) settingScope {
	if isLocal {
		return scopeTransaction
	}
	return scopeSession
}

func (s *Session) setSettings(current, committed *settings) {
	if s.committedSettings = committed; s.settings != current {
		s.settings, s.execution.Location, s.execution.FloatDigitsDropped = current, current.location, current.floatDigitsDropped
		s.execution.HasISOIntervals, s.execution.ConstraintModes = current.hasISOIntervals, current.constraintModes
		s.execution.IsDayFirst = current.isDayFirst
		s.resolver.User, s.resolver.SearchPath, s.execution.MemoryLimit = current.getUser(), current.searchPath, current.memoryLimit
	}
}

// GetSetting implements builtin.Session.
func (s *Session) GetSetting(name string) (string, error) {
	if name = strings.ToLower(name); s.proxy != nil && (name == "last_read_timestamp" || name == "max_connections") {
		return "", errNotForwardable
	}
	return s.formatSetting(s.settings, name)
}

func (s *Session) formatSetting(values *settings, name string) (string, error) {
	switch name {
	case "is_superuser":
		return formatBoolean(s.catalog.IsSuperuser(values.getUser())), nil
	case "last_read_timestamp":
		return s.formatLastReadTimestamp(), nil
	case "max_connections":
		return strconv.Itoa(s.maxConnections), nil
	case "regions":
		return strings.Join(s.execution.Regions, ", "), nil
	case "regionsql_version":
		return s.engine.config.Version, nil
	case "session_authorization":
		return s.getRoleName(values.sessionRole), nil
	case "transaction_deferrable":
		return formatBoolean(s.transaction.isDeferrable), nil
	case "transaction_read_only":
		return formatBoolean(s.transaction.isReadOnly), nil
	}
	if value, ok := values.getValue(name); ok {
		return value, nil
	}
	return "", newUnknownSettingError(name)
}

func (s *Session) formatLastReadTimestamp() string {
	if s.lastReadTimestamp == 0 {
		return ""
	}
	return types.FormatText(&s.execution.Env, types.TimestampTZ, types.NewTimestamp(s.lastReadTimestamp.Time()))
}

// reportSettings writes a ParameterStatus for each reported setting that the client has yet to learn.
func (s *Session) reportSettings() {
	if s.reportedSettings == s.settings {
		return
	}
	for _, definition := range settingDefinitions {
		if !definition.isReported {
			continue
		}
		name := strings.ToLower(definition.name)
		value, _ := s.formatSetting(s.settings, name)
		if previous, _ := s.formatSetting(cmp.Or(s.reportedSettings, s.settings), name); s.reportedSettings == nil || previous != value {
			s.client.WriteParameterStatus(definition.name, value)
		}
	}
	s.reportedSettings = s.settings
}

// SetSetting implements builtin.Session.
func (s *Session) SetSetting(name, value string, isLocal bool) error {
	if s.proxy != nil {
		return errNotForwardable
	}
	return s.changeSetting(name, value, getScope(isLocal))
}

// checkStoredSetting validates ALTER ROLE ... SET and ALTER DATABASE ... SET. Only a superuser may
// store a value that it could not SET.
func (s *Session) checkStoredSetting(name, value string) error {
	definition, err := findSetting(strings.ToLower(name))
	if err != nil {
		return err
	}
	changed, err := s.settings.withValue(definition, value)
	if err != nil || s.isSuperuser() {
		return err
	}
	return s.checkScope(definition, changed, scopeSession)
}

// checkStoredSettingReset keeps a role from removing a limit that a superuser has set.
func (s *Session) checkStoredSettingReset(name string) error {
	if definition := settingsByName[name]; definition != nil && definition.isRestricted && !s.isSuperuser() {
		return newRestrictedSettingError(name)
	}
	return nil
}

func newRestrictedSettingError(name string) error {
	err := pgerror.New(pgerrcode.InsufficientPrivilege, `permission denied to set parameter "%s"`, name)
	err.Hint = "A superuser can set it for new connections with ALTER ROLE ... SET."
	return err
}

func (s *Session) changeSetting(name, value string, scope settingScope) error {
	definition, err := findSetting(strings.ToLower(name))
	if err != nil {
		return err
	}
	current, err := s.deriveSettings(s.settings, definition, value)
	if err != nil {
		return err
	}
	if err := s.checkScope(definition, current, scope); err != nil {
		return err
	}
	switch definition.name {
	case "transaction_read_only":
		return s.setReadOnly(current.values[definition.name] == "on")
	case "transaction_deferrable":
		return s.setDeferrable(current.values[definition.name] == "on")
	}
	committed := current
	if scope == scopeTransaction {
		committed = s.committedSettings
	} else if s.committedSettings != s.settings {
		if committed, err = s.deriveSettings(s.committedSettings, definition, value); err != nil {
			return err
		}
	}
	s.setSettings(current, committed)
	return nil
}

// checkScope returns 42501 if the user may not give the setting its value in changed for scope.
func (s *Session) checkScope(definition *settingDefinition, changed *settings, scope settingScope) error {
	switch {
	case scope == scopeStored:
	case definition.isRestricted:
		return newRestrictedSettingError(definition.name)
	case definition.name == admissionControlSetting:
		if !changed.hasAdmissionControl && s.settings.hasAdmissionControl && !s.mayDisableAdmissionControl() {
			return newRestrictedSettingError(definition.name)
		}
	case definition.name == "max_staleness" && scope == scopeSession:
		if changed.maxStaleness > 0 && changed.values["allow_connection_staleness"] != "on" {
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

func (s *Session) mayDisableAdmissionControl() bool {
	return s.isSuperuser() || s.startupSettings != nil && !s.startupSettings.hasAdmissionControl
}

func isRoleSetting(name string) bool { return name == "role" || name == "session_authorization" }

// deriveSettings is settings.withValue, and also resolves the two settings that name a role.
func (s *Session) deriveSettings(base *settings, definition *settingDefinition, value string) (*settings, error) {
	derived, err := base.withValue(definition, value)
	if err != nil || !isRoleSetting(definition.name) {
		return derived, err
	}
	target, isSessionRole := s.catalog.FindRole(value), definition.name != "role"
	switch derived.role = 0; {
	case value == definition.defaultValue && isSessionRole:
		derived.sessionRole = s.loginRole.OID
	case value == definition.defaultValue:
	case target == nil:
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, `role "%s" does not exist`, value)
	case isSessionRole && (target.OID == s.loginRole.OID || s.catalog.IsSuperuser(s.loginRole.OID)):
		derived.sessionRole = target.OID
	case !isSessionRole && s.catalog.CanSetRole(derived.sessionRole, target.OID):
		derived.role = target.OID
	default:
		return nil, pgerror.New(pgerrcode.InsufficientPrivilege, `permission denied to set %s "%s"`, definition.name, value)
	}
	return derived, nil
}

func (s *Session) resetSetting(name string, scope settingScope) error {
	value, _ := s.startupSettings.getValue(name)
	return s.changeSetting(name, value, scope)
}

// resetAllSettings restores the startup settings, except that it keeps the roles.
func (s *Session) resetAllSettings() error {
	for name, value := range s.settings.values {
		if !isRoleSetting(name) && value != s.startupSettings.values[name] {
			if err := s.resetSetting(name, scopeSession); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyTransactionModes applies ISOLATION LEVEL, READ ONLY and DEFERRABLE. The grammar names each
// mode after its setting, to which prefix is prepended.
func (s *Session) applyTransactionModes(modes []*pg_query.Node, prefix string, scope settingScope) error {
	for _, node := range modes {
		mode := node.GetDefElem()
		if mode.GetDefname() == "transaction_isolation" {
			continue // Every transaction is serializable.
		}
		if err := s.changeSetting(prefix+mode.Defname, formatBoolean(mode.Arg.GetAConst().GetIval().GetIval() != 0), scope); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) runSet(st *step, node *pg_query.VariableSetStmt) (completion, error) {
	name, scope := strings.ToLower(node.Name), getScope(node.IsLocal)
	if node.IsLocal && st.isAlone {
		s.writeNotice("WARNING", newNoBlockError("SET LOCAL"))
	}
	if isRoleSetting(name) || name == admissionControlSetting {
		if err := s.refreshCatalog(0); err != nil {
			return completion{}, err
		}
	}
	switch {
	case node.Kind == pg_query.VariableSetKind_VAR_SET_VALUE:
		return newCompletion("SET"), s.changeSetting(name, formatSettingArguments(name, node.Args), scope)
	case node.Kind == pg_query.VariableSetKind_VAR_SET_DEFAULT:
		return newCompletion("SET"), s.resetSetting(name, scope)
	case node.Kind == pg_query.VariableSetKind_VAR_RESET:
		return newCompletion("RESET"), s.resetSetting(name, scope)
	case node.Kind == pg_query.VariableSetKind_VAR_RESET_ALL:
		return newCompletion("RESET"), s.resetAllSettings()
	case name == "transaction":
		return newCompletion("SET"), s.applyTransactionModes(node.Args, "", scopeTransaction)
	case name == "session characteristics":
		return newCompletion("SET"), s.applyTransactionModes(node.Args, "default_", scope)
	case name == "transaction snapshot":
		return completion{}, pgerror.Unsupported("SET TRANSACTION SNAPSHOT")
	}
	return completion{}, pgerror.Unsupported("SET FROM CURRENT")
}

// formatSettingArguments joins the constants of a SET statement into the text of a value.
func formatSettingArguments(name string, arguments []*pg_query.Node) string {
	parts := make([]string, len(arguments))
	for i, argument := range arguments {
		switch constant := argument.GetAConst(); {
		case argument.GetTypeCast() != nil: // SET TIME ZONE INTERVAL '...' is an offset east of UTC.
			text := argument.GetTypeCast().Arg.GetAConst().GetSval().GetSval()
			parts[i] = "INTERVAL " + text
			if offset, err := types.ParseText(nil, types.Interval, text); err == nil {
				parts[i] = strconv.FormatFloat(offset.Interval().ToGoDuration().Hours(), 'f', -1, 64)
			}
		case constant.GetIval() != nil:
			parts[i] = strconv.Itoa(int(constant.GetIval().Ival))
		case constant.GetFval() != nil:
			parts[i] = constant.GetFval().Fval
		case name == "search_path":
			parts[i] = types.QuoteIdentifier(constant.GetSval().GetSval())
		default:
			parts[i] = constant.GetSval().GetSval()
		}
	}
	return strings.Join(parts, ", ")
}

func newTextColumns(names ...string) (columns []exec.Column) {
	for _, name := range names {
		columns = append(columns, exec.Column{Name: name, Type: types.Text})
	}
	return columns
}

func newTextRow(texts ...string) (row []types.Value) {
	for _, text := range texts {
		row = append(row, types.NewString(text))
	}
	return row
}

// listSettings returns a row with the name, value and default of each built-in setting.
func (s *Session) listSettings() (rows [][]types.Value) {
	for _, definition := range settingDefinitions {
		value, _ := s.formatSetting(s.settings, strings.ToLower(definition.name))
		rows = append(rows, newTextRow(definition.name, value, definition.defaultValue))
	}
	return rows
}

func (s *Session) computeShow(node *pg_query.VariableShowStmt) (result, error) {
	r, name := result{command: "SHOW"}, strings.ToLower(node.Name)
	switch name {
	case "all":
		r.columns, r.buffered = newTextColumns("name", "setting", "default"), s.listSettings()
	case "regions":
		r.columns = newTextColumns("region")
		for _, region := range s.execution.Regions {
			r.buffered = append(r.buffered, newTextRow(region))
		}
	default:
		value, err := s.GetSetting(name)
		if err != nil {
			return r, err
		}
		definition, _ := findSetting(name)
		r.columns, r.buffered = newTextColumns(definition.name), [][]types.Value{newTextRow(value)}
	}
	return r, nil
}

func (s *Session) describeShow(node *pg_query.VariableShowStmt) (Description, error) {
	r, err := s.computeShow(node)
	return Description{ReturnsRows: true, Columns: r.columns}, err
}

func (s *Session) runShow(st *step, node *pg_query.VariableShowStmt) (completion, error) {
	r, err := s.computeShow(node)
	if err != nil {
		return completion{}, err
	}
	if st.describesRows {
		s.client.WriteRowDescription(r.columns, nil)
	}
	return s.deliverResult(&r, st)
}
