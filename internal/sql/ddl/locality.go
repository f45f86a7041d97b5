package ddl

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	defaultReadReplicas = 1
	maxReadReplicas     = 16
)

// localityParameters lists the localities to which each of regionsql's storage parameters applies.
var localityParameters = map[string][]schema.LocalityKind{
	"locality":      {schema.Global, schema.Regional, schema.RegionalByRow},
	"home_region":   {schema.Regional},
	"region_column": {schema.RegionalByRow},
	"region_from":   {schema.RegionalByRow},
	"read_replicas": {schema.Regional, schema.RegionalByRow},
	"colocate_with": {schema.Regional, schema.RegionalByRow},
	"durability":    {schema.Regional, schema.RegionalByRow},
	"read_lease":    {schema.Global},

	schema.TTLAwaitedDependentsParameter: {schema.Global, schema.Regional, schema.RegionalByRow},
	schema.TTLColumnParameter:            {schema.Global, schema.Regional, schema.RegionalByRow},
	schema.TTLOverrideParameter:          {schema.Global, schema.Regional, schema.RegionalByRow},
	schema.TTLParameter:                  {schema.Global, schema.Regional, schema.RegionalByRow},
}

// isPostgresParameter reports whether name tunes PostgreSQL's storage. Such a parameter has no effect.
func isPostgresParameter(name string) bool {
	name = strings.TrimPrefix(name, "toast.")
	return strings.HasPrefix(name, "autovacuum_") || strings.HasPrefix(name, "vacuum_") ||
		slices.Contains([]string{"fillfactor", "toast_tuple_target", "parallel_workers", "log_autovacuum_min_duration",
			"user_catalog_table"}, name)
}

func readParameters(options []*pg_query.Node) (parameters []schema.Parameter) {
	for _, node := range options {
		option := node.GetDefElem()
		name := strings.TrimPrefix(option.Defnamespace+"."+option.Defname, ".")
		if name == "oids" {
			if parseBoolean(name, formatArgument(option.Arg)) {
				fail(pgerrcode.FeatureNotSupported, "tables declared WITH OIDS are not supported")
			}
			continue
		}
		if localityParameters[name] == nil && !isPostgresParameter(name) {
			fail(pgerrcode.InvalidParameterValue,
				`unrecognized parameter "%s"; valid parameters are: %s, and those of PostgreSQL`,
				name, strings.Join(slices.Sorted(maps.Keys(localityParameters)), ", "))
		}
		if hasParameter(parameters, name) {
			fail(pgerrcode.InvalidParameterValue, `parameter "%s" specified more than once`, name)
		}
		parameters = append(parameters, schema.Parameter{Name: name, Value: formatArgument(option.Arg)})
	}
	return parameters
}

func hasParameter(parameters []schema.Parameter, name string) bool {
	return slices.ContainsFunc(parameters, func(p schema.Parameter) bool { return p.Name == name })
}

func (b *tableBuilder) getParameter(name, fallback string) string {
	for _, parameter := range b.table.Parameters {
		if parameter.Name == name {
			return parameter.Value
		}
	}
	return fallback
}

// setParameters applies WITH, SET and RESET. A change of locality discards the earlier parameters
// that do not apply to the new one.
func (b *tableBuilder) setParameters(setOptions, resetOptions []*pg_query.Node) {
	set := readParameters(setOptions)
	reset := readParameters(resetOptions)
	named := slices.Concat(set, reset)
	oldColocation := b.getParameter("colocate_with", "")
	b.table.Parameters = append(slices.DeleteFunc(b.table.Parameters,
		func(p schema.Parameter) bool { return hasParameter(named, p.Name) }), set...)
	if b.table.PartitionBound != nil {
		b.completePartitionExpiry(set, reset)
	}
	b.applyOverrideParameter()
	b.checkAwaitedDependents()
	kind := schema.LocalityKind(strings.ToLower(b.getParameter("locality", string(schema.Regional))))
	if !slices.Contains(localityParameters["locality"], kind) {
		fail(pgerrcode.InvalidParameterValue,
			`invalid locality "%s"; valid localities are: global, regional, regional_by_row`, kind)
	}
	b.table.Parameters = slices.DeleteFunc(b.table.Parameters, func(p schema.Parameter) bool {
		isInapplicable := !isPostgresParameter(p.Name) && !slices.Contains(localityParameters[p.Name], kind)
		if isInapplicable && hasParameter(set, p.Name) {
			fail(pgerrcode.InvalidParameterValue, `parameter "%s" does not apply to locality "%s"`, p.Name, kind)
		}
		return isInapplicable
	})
	durability := strings.ToLower(b.getParameter(schema.DurabilityParameter, schema.ZoneDurability))
	if durability != schema.ZoneDurability && durability != schema.RegionDurability {
		fail(pgerrcode.InvalidParameterValue, `invalid durability "%s"; valid values are: zone, region`, durability)
	}
	locality := b.resolveLocality(kind)
	b.needsRewrite, b.table.Locality = b.needsRewrite || locality != b.table.Locality, locality
	colocation := b.getParameter("colocate_with", "")
	if colocation != oldColocation || hasParameter(set, "colocate_with") {
		primary, keyspace := b.table.PrimaryIndex(), b.resolveColocation(colocation)
		b.needsRewrite, primary.Keyspace = b.needsRewrite || keyspace != primary.Keyspace, keyspace
	}
}

// checkAwaitedDependents drops ttl_awaited_dependents before cluster version 6, whose older nodes would put it into dumps for PostgreSQL.
func (b *tableBuilder) checkAwaitedDependents() {
	value := b.getParameter(schema.TTLAwaitedDependentsParameter, "1")
	if count, err := strconv.Atoi(value); err != nil || count < 1 {
		fail(pgerrcode.InvalidParameterValue, `invalid ttl_awaited_dependents "%s"; expected a positive integer`, value)
	} else if b.Context.Txn.GetClusterVersion() < clusterversion.Version6 {
		b.table.Parameters = slices.DeleteFunc(b.table.Parameters, schema.IsAwaitedDependentsParameter)
	}
}

// removeReachedDependentCounts removes ttl_awaited_dependents from each table that has them all, so that they can be dropped
// again. A table with a schema.Change waits for the statement that publishes it.
func (s *statement) removeReachedDependentCounts() {
	if !slices.ContainsFunc(s.editor.ListChanged(), func(oid schema.OID) bool { return s.editor.GetTable(oid) != nil }) {
		return
	}
	for _, complete := range s.editor.ListTablesWithCompleteDependents() {
		if complete.Change == nil {
			updateDescriptor(s, complete, func(t *schema.Table) {
				t.Parameters = slices.DeleteFunc(t.Parameters, schema.IsAwaitedDependentsParameter)
			})
		}
	}
}

// getDefaultHome returns the primary region, or for a temporary table that of its session.
func (b *tableBuilder) getDefaultHome() string {
	if b.table.IsTemporary() {
		region := b.Context.Session.GatewayRegion()
		if _, exists := schema.FindRegion(b.Environment.Regions, region); exists {
			return region
		}
	}
	return b.Environment.Regions[clusterid.PrimaryRegion-1]
}

func (b *tableBuilder) resolveLocality(kind schema.LocalityKind) schema.Locality {
	if kind == schema.Global {
		if parseBoolean("read_lease", b.getParameter("read_lease", "on")) {
			return schema.Locality{Kind: kind, Partition: kvkey.LeasedGlobal}
		}
		return schema.Locality{Kind: kind, Partition: kvkey.UnleasedGlobal}
	}
	text := b.getParameter("read_replicas", strconv.Itoa(defaultReadReplicas))
	replicaCount, err := strconv.ParseUint(text, 10, 8)
	if err != nil || replicaCount > maxReadReplicas {
		fail(pgerrcode.InvalidParameterValue, `invalid read_replicas "%s"; valid values are 0 to %d`,
			text, maxReadReplicas)
	}
	locality := schema.Locality{Kind: kind, Partition: kvkey.Partition{Class: uint8(replicaCount)}}
	regions := b.Environment.Regions
	if kind == schema.Regional {
		region := b.getParameter("home_region", b.getDefaultHome())
		home, exists := schema.FindRegion(regions, region)
		if !exists {
			pgerror.Raise(table.NewUnknownRegionError(region, regions))
		}
		if slices.Contains(b.editor.ListReadOnlyRegions(), home) {
			pgerror.Raise(table.NewReadOnlyRegionError(region))
		}
		locality.Partition.Home = home
		return locality
	}
	if !hasParameter(b.table.Parameters, "region_column") {
		fail(pgerrcode.InvalidParameterValue, `locality "regional_by_row" requires the parameter region_column`)
	}
	column := resolveColumn(b.table, b.getParameter("region_column", ""))
	checkRegionColumnType(column)
	locality.RegionColumn, column.NotNull = column.ID, true
	return locality
}

func checkRegionColumnType(column *schema.Column) {
	if !table.IsText(column.Type) {
		fail(pgerrcode.DatatypeMismatch, `region column "%s" has type %s, expected text or varchar`,
			column.Name, column.Type)
	}
}

// resolveColocation returns the keyspace of the table name, or 0 if name is empty.
func (b *tableBuilder) resolveColocation(name string) uint32 {
	if name == "" {
		return 0
	}
	other := b.resolveRelation(parseRelationName(name), schema.TableKind)
	if other.OID == b.table.OID {
		fail(pgerrcode.InvalidParameterValue, `colocate_with must name a table other than "%s"`, other.Name)
	}
	b.requirePrivilege(other, schema.References)
	if other.Locality.Kind != b.table.Locality.Kind || other.Locality.Partition != b.table.Locality.Partition {
		fail(pgerrcode.InvalidParameterValue,
			`colocate_with requires the same locality, home_region and read_replicas as table "%s"`, other.Name)
	}
	own := table.NewLayout(b.table, b.Environment.Regions).Primary()
	otherPrimary := table.NewLayout(other, b.Environment.Regions).Primary()
	// A dump adds the primary keys after the tables.
	if own.Hidden || otherPrimary.Hidden {
		return otherPrimary.Keyspace
	}
	haveColumns := len(own.KeyColumns) > 0 && len(otherPrimary.KeyColumns) > 0
	if !haveColumns || !table.HaveEqualKeys(own.KeyColumns[0].Type, otherPrimary.KeyColumns[0].Type) {
		fail(pgerrcode.InvalidParameterValue, `the primary keys of "%s" and "%s" have no common prefix`,
			b.table.Name, other.Name)
	}
	return otherPrimary.Keyspace
}
