package pgcatalog

const classesWithNamespaces = " FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace "

// systemViews are the relations that a query over other virtual relations defines.
var systemViews = []struct{ name, query string }{
	{"pg_catalog.pg_tables",
		`SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner,
		NULL::name AS tablespace, relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers,
		relrowsecurity AS rowsecurity` + classesWithNamespaces + `WHERE relkind IN ('r', 'p')`},
	{"pg_catalog.pg_views", `SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
		pg_get_viewdef(c.oid) AS definition` + classesWithNamespaces + `WHERE relkind = 'v'`},
	{"pg_catalog.pg_matviews", `SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner,
		NULL::name AS tablespace, relhasindex AS hasindexes, relispopulated AS ispopulated,
		pg_get_viewdef(c.oid) AS definition` + classesWithNamespaces + `WHERE relkind = 'm'`},
	{"pg_catalog.pg_indexes", `SELECT nspname AS schemaname, t.relname AS tablename, c.relname AS indexname,
		NULL::name AS tablespace, pg_get_indexdef(c.oid) AS indexdef` + classesWithNamespaces + `
		JOIN pg_catalog.pg_index ON indexrelid = c.oid JOIN pg_catalog.pg_class t ON t.oid = indrelid`},
	{"pg_catalog.pg_sequences",
		`SELECT nspname AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner,
		seqtypid::regtype AS data_type, seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
		seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size, last_value` + classesWithNamespaces + `
		JOIN pg_catalog.pg_sequence ON seqrelid = c.oid LEFT JOIN regionsql.sequence_values ON sequence_id = c.oid`},
	{"pg_catalog.pg_group", `SELECT rolname AS groname, oid AS grosysid,
		ARRAY(SELECT member FROM pg_catalog.pg_auth_members WHERE roleid = r.oid) AS grolist
		FROM pg_catalog.pg_roles r WHERE NOT rolcanlogin`},
	{"pg_catalog.pg_shadow", `SELECT usename, usesysid, usecreatedb, usesuper, userepl, usebypassrls,
		rolpassword AS passwd, valuntil, useconfig FROM pg_catalog.pg_user JOIN pg_catalog.pg_authid ON oid = usesysid`},
	{"pg_catalog.pg_user",
		`SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
		rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil,
		rolconfig AS useconfig FROM pg_catalog.pg_roles WHERE rolcanlogin`},
}
