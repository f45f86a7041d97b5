package sql

import (
	"cmp"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

func getScope(isLocal bool) settings.Scope {
	if isLocal {
		return settings.ScopeTransaction
	}
	return settings.ScopeSession
}

func (s *Session) getAuthority() settings.Authority {
	return settings.Authority{Catalog: s.getCatalog(), LoginRole: s.loginRole.OID}
}

// GetConnectionSetting implements executor.Connection.
func (c connection) GetConnectionSetting(name string) (string, error) {
	switch name {
	case "in_hot_standby":
		return settings.FormatBoolean(c.routing == routedToFollower), nil
	case "last_read_timestamp":
		return c.formatLastReadTimestamp(), nil
	}
	return strconv.Itoa(c.maxConnections), nil
}

func (s *Session) formatLastReadTimestamp() string {
	if s.lastReadTimestamp == 0 {
		return ""
	}
	return types.FormatText(&s.execution.Env, types.TimestampTZ, types.NewTimestamp(s.lastReadTimestamp.Time()))
}

// reportSettings writes a ParameterStatus for each reported setting that the client has yet to learn.
func (s *Session) reportSettings() {
	if s.reportedSettings == s.settings.Values {
		return
	}
	for _, definition := range settings.Definitions {
		if !definition.IsReported {
			continue
		}
		name := strings.ToLower(definition.Name)
		value, _ := s.executor.FormatSetting(s.settings.Values, name)
		previous, _ := s.executor.FormatSetting(cmp.Or(s.reportedSettings, s.settings.Values), name)
		if s.reportedSettings == nil || previous != value {
			s.client.WriteParameterStatus(definition.Name, value)
		}
	}
	s.reportedSettings = s.settings.Values
}

// SetSetting implements executor.Connection.
func (c connection) SetSetting(name, value string, isLocal bool) error {
	return c.changeSetting(name, value, getScope(isLocal))
}

// ResetSetting implements executor.Connection.
func (c connection) ResetSetting(name string, isLocal bool) error {
	return c.resetSetting(strings.ToLower(name), getScope(isLocal))
}

// changeSetting also handles the two settings that are modes of the transaction.
func (s *Session) changeSetting(name, value string, scope settings.Scope) error {
	var setMode func(bool) error
	name = strings.ToLower(name)
	switch name {
	case "transaction_read_only":
		setMode = s.txn.SetReadOnly
	case "transaction_deferrable":
		setMode = s.txn.SetDeferrable
	default:
		return s.settings.Set(s.getAuthority(), name, value, scope)
	}
	parsed, err := s.settings.With(name, value)
	if err != nil {
		return err
	}
	return setMode(parsed.GetText(name) == "on")
}

func (s *Session) resetSetting(name string, scope settings.Scope) error {
	err := s.changeSetting(name, s.settings.Startup.GetText(name), scope)
	if err == nil && name == "session_authorization" {
		return s.resetSetting("role", scope)
	}
	return err
}

// applyTransactionModes applies ISOLATION LEVEL, READ ONLY and DEFERRABLE. The grammar names each
// mode after its setting, to which prefix is prepended.
func (s *Session) applyTransactionModes(modes []*pg_query.Node, prefix string, scope settings.Scope) error {
	for _, node := range modes {
		mode := node.GetDefElem()
		if mode.GetDefname() == "transaction_isolation" {
			continue // Every transaction is serializable.
		}
		value := settings.FormatBoolean(mode.Arg.GetAConst().GetIval().GetIval() != 0)
		if err := s.changeSetting(prefix+mode.Defname, value, scope); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) runSet(st *step, node *pg_query.VariableSetStmt) (completion, error) {
	name, scope := strings.ToLower(node.Name), getScope(node.IsLocal)
	if node.IsLocal && s.txn.Request.IsSingleStatement {
		s.writeNotice("WARNING", sqltxn.NewNoBlockError("SET LOCAL"))
	}
	if settings.NamesRole(name) || name == settings.AdmissionControl {
		if err := s.refreshCatalog(0); err != nil {
			return completion{}, err
		}
	}
	switch {
	case node.Kind == pg_query.VariableSetKind_VAR_SET_VALUE:
		value, err := plan.FormatSettingArguments(&s.txn.Schema.Resolver, name, node.Args)
		if err != nil {
			return completion{}, err
		}
		return newCompletion("SET"), s.changeSetting(name, value, scope)
	case node.Kind == pg_query.VariableSetKind_VAR_SET_DEFAULT:
		return newCompletion("SET"), s.resetSetting(name, scope)
	case node.Kind == pg_query.VariableSetKind_VAR_RESET:
		return newCompletion("RESET"), s.resetSetting(name, scope)
	case node.Kind == pg_query.VariableSetKind_VAR_RESET_ALL:
		return newCompletion("RESET"), s.settings.ResetAll(s.getAuthority())
	case name == "transaction":
		return newCompletion("SET"), s.applyTransactionModes(node.Args, "", settings.ScopeTransaction)
	case name == "session characteristics":
		return newCompletion("SET"), s.applyTransactionModes(node.Args, "default_", scope)
	case name == "transaction snapshot":
		return newCompletion("SET"), s.importSnapshot(node.Args[0].GetAConst().GetSval().GetSval())
	}
	return completion{}, pgerror.Unsupported("SET FROM CURRENT")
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
	for _, definition := range settings.Definitions {
		value, _ := s.executor.FormatSetting(s.settings.Values, strings.ToLower(definition.Name))
		rows = append(rows, newTextRow(definition.Name, value, definition.DefaultValue))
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
		for _, region := range schema.ListRegionNames(s.execution.Regions) {
			r.buffered = append(r.buffered, newTextRow(region))
		}
	default:
		value, err := s.executor.FormatSetting(s.settings.Values, name)
		if err != nil {
			return r, err
		}
		definition, _ := settings.Find(name)
		r.columns, r.buffered = newTextColumns(definition.Name), [][]types.Value{newTextRow(value)}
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
