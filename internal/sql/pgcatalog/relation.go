// Package pgcatalog presents the schema as PostgreSQL 15's pg_catalog and information_schema, and
// registers the functions that describe schema objects. Rows are computed from the statement's
// schema snapshot, which is the *schema.Resolver in builtin.Context.Catalog.
package pgcatalog

import (
	"cmp"
	_ "embed"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	catalogNamespace = "pg_catalog"
	// firstViewOID numbers the relations whose OID is not fixed in PostgreSQL either.
	firstViewOID = 12000
)

// systemNamespaceOIDs omits the schema regionsql, which pg_dump and migration tools would take for a
// user's schema.
var systemNamespaceOIDs = map[string]schema.OID{catalogNamespace: 11, "information_schema": 13000}

//go:embed relations.txt
var relationDefinitions string

// relation is a virtual table or view.
type relation struct {
	plan.VirtualTable
	namespace, name string
	defaults        []types.Value
	ordinals        map[string]int
}

var (
	// relations are those that the catalog lists.
	relations       []*relation
	relationsByName = map[[2]string]*relation{}
)

// rowSources holds the functions that produce the relations of relations.txt.
var rowSources = map[string]func(*rowSet){
	"pg_class": addClasses, "pg_attribute": addAttributes, "pg_attrdef": addColumnDefaults, "pg_index": addIndexes,
	"pg_constraint": addConstraints, "pg_sequence": addSequences, "pg_rewrite": addViewRules,
	"pg_depend":      addDependencies,
	"pg_description": addDescriptions, "pg_shdescription": addSharedDescriptions, "pg_namespace": addNamespaces,
	"pg_database": addDatabases, "pg_roles": addRoles, "pg_auth_members": addMemberships,
	"pg_db_role_setting": addRoleSettings,
	"pg_default_acl":     addDefaultPrivileges, "pg_type": addTypes, "pg_enum": addEnumLabels, "pg_proc": addProcedures,
	"pg_am":        addAccessMethods,
	"pg_collation": addCollations, "pg_tablespace": addTablespaces, "pg_language": addLanguages,
	"pg_opclass": addOperatorClasses, "pg_extension": addExtensions, "pg_available_extensions": addAvailableExtensions,
	"pg_publication": addPublications, "pg_publication_rel": addPublicationEntries, "pg_publication_tables": addPublicationTables,
	"pg_publication_namespace": addPublishedNamespaces, "pg_subscription": addSubscriptions,
	"pg_authid": addRolesWithVerifiers, "pg_operator": addOperators,
	"pg_ts_config": addSearchConfigurations, "pg_ts_config_map": addSearchMappings, "pg_ts_dict": addSearchDictionaries, "pg_ts_parser": addSearchParsers,

	"schemata": addStandardSchemata, "tables": addStandardTables, "columns": addStandardColumns,
	"views":     addStandardViews,
	"sequences": addStandardSequences, "table_constraints": addTableConstraints, "key_column_usage": addKeyColumnUsage,
	"constraint_column_usage": addConstraintColumnUsage, "referential_constraints": addReferentialConstraints,
	"check_constraints": addCheckConstraints, "table_privileges": addTablePrivileges,
	"role_table_grants":   addTablePrivileges,
	"column_column_usage": addColumnColumnUsage, "constraint_table_usage": addConstraintTableUsage,
	"routines": addStandardRoutines, "parameters": addStandardParameters,
	"pg_inherits": addInheritance, "pg_partitioned_table": addPartitionedTables,
	"pg_trigger": addTriggers, "triggers": addStandardTriggers, "triggered_update_columns": addTriggeredUpdateColumns,
	"view_table_usage": addViewTableUsage,

	"domains": addStandardDomains, "domain_constraints": addDomainConstraints, "column_domain_usage": addColumnDomainUsage,
	"user_defined_types": addUserDefinedTypes, "attributes": addStandardAttributes,
}

func init() {
	for line := range strings.Lines(relationDefinitions) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		header, columns, _ := strings.Cut(strings.TrimSpace(line), ": ")
		r := addRelation(header, columns)
		r.ListRows = func(c *exec.Context) ([][]types.Value, error) {
			rows := rowSet{snapshot: getSnapshot(&c.Context), relation: r}
			rows.txn = c.Txn
			addRows := rowSources[r.name]
			if addRows == nil {
				return nil, nil
			}
			err := pgerror.Catch(func() { addRows(&rows) })
			return rows.rows, err
		}
	}
	for _, view := range systemViews {
		addRelation(view.name, "").Query = view.query
	}
	addStatisticsViews()
}

// Register adds the virtual table qualifiedName with columns such as "name text, pid int4". Call it
// only during package initialization.
func Register(qualifiedName, columns string, listRows func(*exec.Context) ([][]types.Value, error)) {
	addRelation(qualifiedName, columns).ListRows = listRows
}

// FindVirtualTable implements the hook of plan.Environment. It returns nil for an unknown name.
func FindVirtualTable(namespace, name string) *plan.VirtualTable {
	if r := relationsByName[[2]string{namespace, name}]; r != nil {
		return &r.VirtualTable
	}
	return nil
}

func getCatalogOID(name string) schema.OID { return FindVirtualTable(catalogNamespace, name).OID }

// addRelation parses the two halves of a line of relations.txt.
func addRelation(header, columns string) *relation {
	qualifiedName, oidText, hasFixedOID := strings.Cut(header, " ")
	r := &relation{ordinals: map[string]int{}}
	r.namespace, r.name, _ = strings.Cut(qualifiedName, ".")
	r.OID = cmp.Or(listedOIDs[qualifiedName], schema.OID(firstUnlistedViewOID+len(relationsByName)))
	if oid, err := strconv.Atoi(oidText); err == nil {
		r.OID = schema.OID(oid)
	}
	for column := range slices.Chunk(strings.Fields(columns), 2) {
		typeName, defaultText, hasDefault := strings.Cut(strings.TrimSuffix(column[1], ","), "=")
		t := builtin.MustLookupType(typeName)
		isNumber := t.Category() == types.NumericCategory || t.Is(types.XID)
		if !hasDefault && (t.Is(types.Bool) || (hasFixedOID && isNumber)) {
			defaultText = "0"
		}
		defaultValue, err := types.ParseText(nil, t, defaultText)
		if defaultText == "" && !t.Is(types.Char) {
			defaultValue = types.Null
		} else if err != nil {
			panic(fmt.Sprintf("pgcatalog: default of %s.%s: %v", r.name, column[0], err))
		}
		r.ordinals[column[0]] = len(r.Columns)
		r.Columns = append(r.Columns, types.Field{Name: column[0], Type: t})
		r.defaults = append(r.defaults, defaultValue)
	}
	relationsByName[[2]string{r.namespace, r.name}] = r
	if systemNamespaceOIDs[r.namespace] != 0 {
		relations = append(relations, r)
	}
	return r
}

// rowSet collects the rows of one scan.
type rowSet struct {
	snapshot
	relation *relation
	rows     [][]types.Value
}

// row is a row under construction.
type row struct {
	ordinals map[string]int
	values   []types.Value
}

// add appends a row of defaults and sets the given columns.
func (s *rowSet) add(namesAndValues ...any) row {
	added := row{s.relation.ordinals, slices.Clone(s.relation.defaults)}
	s.rows = append(s.rows, added.values)
	return added.set(namesAndValues...)
}

// set takes alternating column names and Go values.
func (r row) set(namesAndValues ...any) row {
	for pair := range slices.Chunk(namesAndValues, 2) {
		ordinal, ok := r.ordinals[pair[0].(string)]
		if !ok {
			panic("pgcatalog: relations.txt lacks the column " + pair[0].(string))
		}
		r.values[ordinal] = toValue(pair[1])
	}
	return r
}

// toValue converts a Go value. A byte becomes a "char", and an empty slice becomes NULL.
func toValue(native any) types.Value {
	if v, ok := native.(types.Value); ok {
		return v
	}
	switch v := reflect.ValueOf(native); {
	case v.Kind() == reflect.String:
		return types.NewString(v.String())
	case v.Kind() == reflect.Bool:
		return types.NewBool(v.Bool())
	case v.Kind() == reflect.Uint8:
		return types.NewChar(byte(v.Uint()))
	case v.CanInt():
		return types.NewInt(v.Int())
	case v.CanUint():
		return types.NewInt(int64(v.Uint()))
	case v.Len() == 0:
		return types.Null
	default:
		elements := make([]types.Value, v.Len())
		for i := range elements {
			elements[i] = toValue(v.Index(i).Interface())
		}
		return types.NewArray(elements)
	}
}

// toVector returns an int2vector or oidvector.
func toVector[T ~int | ~uint32](numbers []T) types.Value {
	return types.NewVector(mapSlice(numbers, func(number T) types.Value { return toValue(number) }))
}

func nullIfEmpty(text string) types.Value {
	return chooseValue(text == "", types.Null, types.NewString(text))
}

func chooseValue[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}

func mapSlice[T, R any](items []T, convert func(T) R) (results []R) {
	for _, item := range items {
		results = append(results, convert(item))
	}
	return results
}
