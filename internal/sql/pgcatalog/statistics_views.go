package pgcatalog

import "strings"

// Tools join PostgreSQL's statistics views for the names in them. Their counters are NULL here,
// because zero would tell a tool that an index is unused.

const (
	tableNames = "c.oid AS relid, nspname AS schemaname, c.relname"
	tableRows  = classesWithNamespaces + "WHERE c.relkind IN ('r', 'p', 'm')"
	indexNames = "indrelid AS relid, indexrelid, nspname AS schemaname, t.relname, c.relname AS indexrelname"
	indexRows  = classesWithNamespaces +
		"JOIN pg_catalog.pg_index ON indexrelid = c.oid, pg_catalog.pg_class t WHERE t.oid = indrelid"
)

// statisticsViews have "*" in name for all, sys or user.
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

const databaseCounters = `xact_commit xact_rollback blks_read blks_hit tup_returned tup_fetched tup_inserted tup_updated
	tup_deleted conflicts temp_files temp_bytes deadlocks checksum_failures checksum_last_failure blk_read_time blk_write_time
	session_time active_time idle_in_transaction_time sessions sessions_abandoned sessions_fatal sessions_killed stats_reset`

// formatCounters returns the items of a select list, each after a comma.
func formatCounters(counters string) (items string) {
	for counter := range strings.FieldsSeq(counters) {
		typeName := chooseValue(strings.HasSuffix(counter, "_time"), "float8", "int8")
		if strings.Contains(counter, "last_") || counter == "stats_reset" {
			typeName = "timestamptz"
		}
		items += ", NULL::" + typeName + " AS " + counter
	}
	return items
}

func addStatisticsViews() {
	addRelation(catalogNamespace+".pg_stat_database", "").Query = `SELECT oid AS datid, datname,
		(SELECT count(*)::int4 FROM pg_catalog.pg_stat_activity a WHERE a.datid = d.oid) AS numbackends` +
		formatCounters(databaseCounters) + " FROM pg_catalog.pg_database d"
	for _, view := range statisticsViews {
		query := "SELECT " + view.names + formatCounters(view.counters)
		for _, scope := range statisticsScopes {
			name := catalogNamespace + "." + strings.Replace(view.name, "*", scope.name, 1)
			addRelation(name, "").Query = query + view.rows + " AND " + scope.condition
		}
	}
}
