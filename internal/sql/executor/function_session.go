package executor

import (
	"slices"
	"strings"
	"time"

	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
)

// functionSession implements builtin.Session.
type functionSession struct {
	executor *Executor
	*sqltxn.Sequences
	Connection
}

func (x *Executor) getRoleName(oid schema.OID) string {
	if role := x.Txn.Schema.Catalog.GetRole(oid); role != nil {
		return role.Name
	}
	return ""
}

// FormatSetting returns the setting name, which is in lower case, as SHOW would print it under values.
func (x *Executor) FormatSetting(values *settings.Values, name string) (string, error) {
	if slices.Contains(ConnectionSettingNames, name) {
		return x.connection.GetConnectionSetting(name)
	}
	switch name {
	case "is_superuser":
		return settings.FormatBoolean(x.Txn.Schema.Catalog.IsSuperuser(values.GetUser())), nil
	case "regions":
		return strings.Join(schema.ListRegionNames(x.Context.Regions), ", "), nil
	case "regionsql_version":
		return x.node.Version, nil
	case "session_authorization":
		return x.getRoleName(values.SessionRole), nil
	case "transaction_deferrable":
		return settings.FormatBoolean(x.Txn.GetModes().IsDeferrable), nil
	case "transaction_read_only":
		return settings.FormatBoolean(x.Txn.GetModes().IsReadOnly), nil
	}
	return values.FindText(name)
}

func (f *functionSession) GetSetting(name string) (string, error) {
	return f.executor.FormatSetting(f.executor.Settings.Values, strings.ToLower(name))
}

func (f *functionSession) CurrentDatabase() string {
	view := &f.executor.Txn.Schema
	if database := view.Catalog.GetDatabase(view.Resolver.Database); database != nil {
		return database.Name
	}
	return ""
}

func (f *functionSession) CurrentUser() string {
	return f.executor.getRoleName(f.executor.Settings.GetUser())
}

func (f *functionSession) SessionUser() string {
	return f.executor.getRoleName(f.executor.Settings.SessionRole)
}

func (f *functionSession) SearchPath(includesImplicit bool) (names []string) {
	view, path := &f.executor.Txn.Schema, f.executor.Settings.SearchPath
	for _, implicit := range []string{"pg_catalog", schema.TemporaryNamespaceName} {
		if includesImplicit && !slices.Contains(path, implicit) {
			path = slices.Concat([]string{implicit}, path)
		}
	}
	searched := view.Resolver.ListSearchedNamespaces()
	for _, name := range path {
		isSystem := schema.IsSystemNamespace(name)
		if name == "$user" {
			name = f.CurrentUser()
		}
		namespace := view.Resolver.FindNamespace(name)
		if namespace != nil {
			name = namespace.Name
		}
		isUsable := isSystem || slices.Contains(searched, namespace)
		if isUsable && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (f *functionSession) BackendPID() int32 { return f.executor.Txn.ProcessID }

func (f *functionSession) GatewayRegion() string {
	if x := f.executor; x.OriginRegion == "" {
		return x.node.Store.GetRegionName(x.Context.LocalRegion)
	}
	return f.executor.OriginRegion
}

func (f *functionSession) ReadTimestamp() time.Time { return f.executor.Txn.RevealReadTimestamp() }

func (f *functionSession) EstimateRowCount(table schema.OID) float64 {
	statistics := f.executor.GetTableStatistics(table).GetStatistics()
	if statistics == nil {
		return -1
	}
	return statistics.RowCount
}
