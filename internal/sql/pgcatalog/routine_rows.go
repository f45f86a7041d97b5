package pgcatalog

import (
	"fmt"
	"slices"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/types"
)

// languageOIDs holds PostgreSQL's OID of sql. That of plpgsql is not fixed there.
var languageOIDs = map[string]schema.OID{schema.SQLLanguage: 14, schema.ProceduralLanguage: 13500}

func addLanguages(s *rowSet) {
	s.add("oid", internalLanguageOID, "lanname", "internal")
	for _, name := range []string{schema.SQLLanguage, schema.ProceduralLanguage} {
		s.add("oid", languageOIDs[name], "lanname", name, "lanispl", name == schema.ProceduralLanguage, "lanpltrusted", true)
	}
}

func (s snapshot) listRoutines() []*schema.Routine { return s.Catalog.ListRoutines(s.Database) }

func (s snapshot) getType(oid schema.OID) types.Type {
	t, _ := s.Catalog.GetType(oid)
	return t
}

func addRoutines(s *rowSet) {
	for _, r := range s.listRoutines() {
		inputs := r.ListInputs()
		added := s.add("oid", r.OID, "proname", r.Name, "pronamespace", r.Namespace, "proowner", r.Owner,
			"prolang", languageOIDs[r.Language], "procost", types.NewFloat(r.Cost), "prorows", types.NewFloat(r.Rows),
			"prokind", chooseValue(r.IsProcedure, "p", "f"), "prosecdef", r.IsSecurityDefiner, "proleakproof", r.IsLeakproof,
			"proisstrict", r.IsStrict, "proretset", r.ReturnsSet, "provolatile", r.Volatility[0], "proparallel", r.Parallel[0],
			"pronargs", len(inputs), "prorettype", r.Result, "proargtypes", toVector(schema.ListParameterTypes(inputs)),
			"prosrc", s.formatQuotedBody(r), "prosqlbody", nullIfEmpty(s.formatStandardBody(r)),
			"proconfig", mapSlice(r.Settings, func(setting schema.Parameter) string { return formatSettingName(setting) + "=" + setting.Value }))
		var names, modes, defaults []string
		for _, parameter := range r.Parameters {
			if names, modes = append(names, parameter.Name), append(modes, string(parameter.Mode)); parameter.Default != "" {
				defaults = append(defaults, s.formatExpression(parameter.Default, false))
			}
			if parameter.Mode == schema.VariadicMode {
				added.set("provariadic", plan.GetVariadicElement(s.getType(parameter.Type)).GetCatalogOID())
			}
		}
		added.set("pronargdefaults", len(defaults), "proargdefaults", nullIfEmpty(strings.Join(defaults, ", ")))
		if strings.Join(names, "") != "" {
			added.set("proargnames", names)
		}
		if strings.Trim(strings.Join(modes, ""), string(schema.InMode)) != "" {
			added.set("proargmodes", modes, "proallargtypes", schema.ListParameterTypes(r.Parameters))
		}
		if !slices.Equal(r.Grants, schema.NewDefaultRoutineGrants()) || r.RevokedFromOwner != 0 {
			added.set("proacl", s.formatACL(r))
		}
	}
}

func formatSettingName(setting schema.Parameter) string {
	if definition, err := settings.Find(setting.Name); err == nil {
		return definition.Name
	}
	return setting.Name
}

func (s *rowSet) addNormalDependency(catalog string, oid schema.OID, referencedCatalog string, referenced schema.OID) {
	s.add("classid", getCatalogOID(catalog), "objid", oid, "refclassid", getCatalogOID(referencedCatalog),
		"refobjid", referenced, "deptype", "n")
}

// addCallDependencies makes the object oid of catalog depend on the routines and text search configurations in its stored text.
func (s *rowSet) addCallDependencies(catalog string, oid schema.OID, text string) {
	for _, called := range schema.ListCalledRoutines(text) {
		s.addNormalDependency(catalog, oid, "pg_proc", called)
	}
	for _, used := range schema.ListUsedConfigurations(text) {
		s.addNormalDependency(catalog, oid, "pg_ts_config", used)
	}
}

func (s *rowSet) addRoutineDependencies() {
	for _, r := range s.listRoutines() {
		s.addNormalDependency("pg_proc", r.OID, "pg_namespace", r.Namespace)
		for _, oid := range append(schema.ListParameterTypes(r.Parameters), r.Result) {
			s.addTypeDependency("pg_proc", r.OID, 0, s.getType(oid))
		}
		for _, oid := range r.Dependencies {
			s.addNormalDependency("pg_proc", r.OID, "pg_class", oid)
		}
		for _, parameter := range r.Parameters {
			s.addTextDependencies("pg_proc", r.OID, parameter.Default)
			s.addRelationDependencies("pg_proc", r.OID, parameter.Default)
		}
		if r.BodyForm != schema.StringBody {
			s.addCallDependencies("pg_proc", r.OID, r.Body)
			for _, statement := range pgerror.Must(parse.Parse(r.Body)) {
				s.addNamedTypeDependencies("pg_proc", r.OID, statement.Node)
			}
		}
		for _, oid := range s.listNeededConstraints(r) {
			s.addNormalDependency("pg_proc", r.OID, "pg_constraint", oid)
		}
	}
}

// listNeededConstraints returns the keys that a dump must create before r: those that ON CONSTRAINT may name, and each
// primary key on which a GROUP BY may rely.
func (s *rowSet) listNeededConstraints(r *schema.Routine) (oids []schema.OID) {
	hasGrouping := strings.Contains(r.Body, "GROUP BY")
	if len(r.Dependencies) == 0 || !hasGrouping && !strings.Contains(r.Body, "ON CONSTRAINT") {
		return nil
	}
	isNamed := map[string]bool{}
	for _, token := range parse.ListTokens(r.Body) {
		isNamed[token.Name] = true
	}
	for _, oid := range r.Dependencies {
		table := s.Catalog.GetTable(oid)
		for i := 0; table != nil && i < len(table.Indexes); i++ {
			index := &table.Indexes[i]
			isUnnamed := func(part schema.IndexColumn) bool { return !isNamed[table.GetColumn(part.Column).Name] }
			if index.ConstraintOID != 0 && (isNamed[index.Name] || i == 0 && hasGrouping && !slices.ContainsFunc(index.Columns, isUnnamed)) {
				oids = append(oids, index.ConstraintOID)
			}
		}
	}
	return oids
}

// addSpecificRow starts a row of information_schema about r.
func (s *rowSet) addSpecificRow(r *schema.Routine) row {
	return s.add("specific_catalog", s.getDatabase().Name, "specific_schema", s.Catalog.GetNamespace(r.Namespace).Name,
		"specific_name", fmt.Sprint(r.Name, "_", r.OID))
}

func (s *rowSet) setRoutineType(added row, prefix string, oid schema.OID) {
	t := s.getType(oid)
	name := chooseValue(t.IsArray(), "ARRAY", chooseValue(t.Definition != nil, "USER-DEFINED", t.String()))
	s.setTypeName(added, prefix, t).set("data_type", name)
}

func (s snapshot) listExecutableRoutines() []*schema.Routine {
	return slices.DeleteFunc(s.listRoutines(), func(r *schema.Routine) bool {
		return !s.Catalog.HasPrivilege(s.User, r, schema.Execute) && !s.Catalog.HasPrivilegesOf(s.User, r.Owner)
	})
}

func addStandardRoutines(s *rowSet) {
	for _, r := range s.listExecutableRoutines() {
		added := s.addSpecificRow(r).set("routine_catalog", s.getDatabase().Name, "routine_name", r.Name,
			"routine_schema", s.Catalog.GetNamespace(r.Namespace).Name, "routine_type", strings.ToUpper(schema.GetNoun(r)),
			"routine_body", chooseValue(r.Language == schema.SQLLanguage, "SQL", "EXTERNAL"),
			"external_language", strings.ToUpper(r.Language), "is_deterministic", formatYesOrNo(r.Volatility == "immutable"),
			"security_type", chooseValue(r.IsSecurityDefiner, "DEFINER", "INVOKER"))
		if !r.IsProcedure {
			s.setRoutineType(added.set("is_null_call", formatYesOrNo(r.IsStrict)), "type_udt", r.Result)
		}
		if s.Catalog.HasPrivilegesOf(s.User, r.Owner) {
			added.set("routine_definition", chooseValue(r.BodyForm == schema.StringBody, r.Body, ""))
		}
	}
}

func addStandardParameters(s *rowSet) {
	for _, r := range s.listExecutableRoutines() {
		for i, p := range r.Parameters {
			s.setRoutineType(s.addSpecificRow(r).set("ordinal_position", i+1, "parameter_name", nullIfEmpty(p.Name),
				"parameter_mode", chooseValue(p.IsInput(), "IN", "")+chooseValue(p.IsOutput(), "OUT", ""),
				"parameter_default", nullIfEmpty(s.formatExpression(p.Default, false))), "udt", p.Type)
		}
	}
}
