package pgcatalog

import "strings"

// Tools join PostgreSQL's statistics views for the names in them. Their counters are NULL here,
// because zero would tell a tool that an index is unused.

const (
	tableNames = "c.oid AS relid, nspname AS schemaname, c.relname"
	tableRows  = classesWithNamespaces + "WHERE c.relkind = 'r'"
	indexNames = "indrelid AS relid, indexrelid, nspname AS schemaname, t.relname, c.relname AS indexrelname"
	indexRows  = classesWithNamespaces +
		"JOIN pg_catalog.pg_index ON indexrelid = c.oid, pg_catalog.pg_class t WHERE t.oid = indrelid"
)

// statisticsViews have "*" in name for all, sys or user. A counter whose name starts with last_ is a time.
var statisticsViews = []struct{ name, names, rows, counters string }{
	{"pg_stat_*_tables", tableNames, tableRows, `seq_scan seq_tup_read idx_scan idx_tup_fetch n_tup_ins n_tup_upd
		n_tup_del n_tup_hot_upd n_live_tup n_dead_tup n_mod_since_analyze n_ins_since_vacuum last_vacuum
		last_autovacuum last_analyze last_autoanalyze vacuum_count autovacuum_count analyze_count autoanalyze_count`},
	{"pg_statio_*_tables", tableNames, tableRows, `heap_blks_read heap_blks_hit idx_blks_read idx_blks_hit
		toast_blks_read toast_blks_hit tidx_blks_read tidx_blks_hit`},
	{"pg_stat_*_indexes", indexNames, indexRows, "idx_scan idx_tup_read idx_tup_fetch"},
	{"pg_statio_*_indexes", indexNames, indexRows, "idx_blks_read idx_blks_hit"},
}

var statisticsScopes = []struct{ name, condition string }{
	{"all", "true"},
	{"sys", "nspname IN ('pg_catalog', 'information_schema')"},
	{"user", "nspname NOT IN ('pg_catalog', 'information_schema')"},
}

func addStatisticsViews() {
	for _, view := range statisticsViews {
		query := "SELECT " + view.names
		for counter := range strings.FieldsSeq(view.counters) {
			typeName := chooseValue(strings.HasPrefix(counter, "last_"), "timestamptz", "int8")
			query += ", NULL::" + typeName + " AS " + counter
		}
		for _, scope := range statisticsScopes {
			name := catalogNamespace + "." + strings.Replace(view.name, "*", scope.name, 1)
			addRelation(name, "").Query = query + view.rows + " AND " + scope.condition
		}
	}
}
