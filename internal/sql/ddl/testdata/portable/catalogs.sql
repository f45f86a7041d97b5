CREATE TABLE items (id int PRIMARY KEY, "Price" int NOT NULL CHECK ("Price" > 0), doubled int GENERATED ALWAYS AS ("Price" + "Price") STORED);
--> CREATE TABLE
CREATE TABLE lines (item int REFERENCES items);
--> CREATE TABLE
CREATE VIEW prices AS SELECT "Price" FROM items, lines;
--> CREATE VIEW
SELECT datname FROM pg_database WHERE NOT datistemplate ORDER BY 1;
--> defaultdb
--> postgres
SELECT relid::regclass, indexrelid::regclass, schemaname, relname, indexrelname FROM pg_stat_user_indexes;
--> items | items_pkey | public | items | items_pkey
SELECT schemaname, relname FROM pg_statio_all_tables WHERE relname IN ('items', 'prices', 'pg_class') ORDER BY 1;
--> pg_catalog | pg_class
--> public | items
SELECT relname FROM pg_stat_user_tables WHERE last_vacuum IS NULL ORDER BY 1;
--> items
--> lines
SELECT * FROM information_schema.column_column_usage;
--> defaultdb | public | items | Price | doubled
SELECT * FROM information_schema.constraint_table_usage WHERE table_schema = 'public' ORDER BY constraint_name;
--> defaultdb | public | items | defaultdb | public | items_pkey
--> defaultdb | public | items | defaultdb | public | lines_item_fkey
SELECT * FROM information_schema.view_table_usage WHERE view_schema = 'public' ORDER BY table_name;
--> defaultdb | public | prices | defaultdb | public | items
--> defaultdb | public | prices | defaultdb | public | lines
SELECT table_name, constraint_type, replace(constraint_name, 'items'::regclass::oid::text, 'OID') LIKE '%OID___not_null', check_clause FROM information_schema.table_constraints NATURAL JOIN information_schema.check_constraints WHERE table_schema = 'public' ORDER BY check_clause;
--> items | CHECK | f | (("Price" > 0))
--> items | CHECK | t | Price IS NOT NULL
--> items | CHECK | t | id IS NOT NULL
SELECT count(generic_plans), count(custom_plans), count(prepare_time) FROM pg_prepared_statements;
--> 0 | 0 | 0
SELECT oprkind, oprleft::regtype, oprresult::regtype FROM pg_operator WHERE oprname = '-' AND oprright = 'numeric'::regtype AND oprresult = oprright ORDER BY 1;
--> b | numeric | numeric
--> l | - | numeric
CREATE USER pooled PASSWORD 'secret';
--> CREATE ROLE
CREATE ROLE unpooled;
--> CREATE ROLE
SELECT usename, usesuper, left(passwd, 14) FROM pg_shadow WHERE usename LIKE '%pooled';
--> pooled | f | SCRAM-SHA-256$
SELECT rolname, rolpassword IS NULL FROM pg_authid WHERE rolname LIKE '%pooled' ORDER BY 1;
--> pooled | f
--> unpooled | t
SET ROLE pooled;
--> SET
SELECT * FROM pg_authid;
--> ERROR 42501: permission denied for table pg_authid
SELECT passwd FROM pg_user WHERE usename = 'pooled';
--> ********

-- Only a superuser may read password verifiers.
CREATE ROLE catalog_reader
--> ERROR 42501: permission denied to create role
SELECT has_table_privilege('catalog_reader', 'pg_authid', 'select'), has_table_privilege('catalog_reader', 'pg_roles', 'select')
--> ERROR 42704: role "catalog_reader" does not exist

-- An untyped literal has no type yet.
SELECT pg_typeof(NULL), pg_typeof('a')
--> unknown | unknown
