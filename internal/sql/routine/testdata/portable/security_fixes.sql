-- Each section tests the behaviour that a security fix of PostgreSQL has established.
CREATE ROLE tenant;
--> CREATE ROLE
CREATE ROLE manager;
--> CREATE ROLE
GRANT CREATE ON DATABASE defaultdb TO tenant;
--> GRANT
CREATE SCHEMA app AUTHORIZATION tenant;
--> CREATE SCHEMA
CREATE TABLE payroll (id int PRIMARY KEY, salary int NOT NULL CHECK (salary > 0), code text UNIQUE);
--> CREATE TABLE
INSERT INTO payroll VALUES (1, 100, 'secret'), (2, 200, 'other');
--> INSERT 0 2
CREATE FUNCTION describe_failure(command text) RETURNS text LANGUAGE plpgsql AS $$DECLARE detail text; BEGIN
  EXECUTE command; RETURN 'no error';
  EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
  RETURN SQLSTATE || CASE WHEN SQLERRM || detail LIKE '%secret%' THEN ' with the secret' ELSE '' END; END$$;
--> CREATE FUNCTION
-- CVE-2014-8161, CVE-2021-3393: the error of a constraint shows no value that the user cannot read.
CREATE TABLE parts (id int, code text) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1);
--> CREATE TABLE
CREATE TABLE codes (code text PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE uses (code text REFERENCES codes);
--> CREATE TABLE
INSERT INTO parts VALUES (1, 'secret');
--> INSERT 0 1
INSERT INTO codes VALUES ('secret');
--> INSERT 0 1
INSERT INTO uses VALUES ('secret');
--> INSERT 0 1
CREATE TABLE pairs (id int, code text, UNIQUE (id, code));
--> CREATE TABLE
INSERT INTO pairs VALUES (1, 'secret'), (2, 'secret');
--> INSERT 0 2
GRANT INSERT, UPDATE, DELETE ON payroll, parts, parts_1, codes, pairs TO tenant;
--> GRANT
SET ROLE tenant;
--> SET
SELECT describe_failure('UPDATE payroll SET salary = -1'), describe_failure('UPDATE payroll SET salary = NULL');
--> 23514 | 23502
SELECT describe_failure('UPDATE parts SET id = 2'), describe_failure('UPDATE parts_1 SET id = 2');
--> 23514 | 23514
SELECT describe_failure('DELETE FROM codes'), describe_failure('UPDATE pairs SET id = 3');
--> 23503 | 23505
-- CVE-2017-15099, CVE-2018-10925, CVE-2023-39418: ON CONFLICT and MERGE need the privileges for what they read.
INSERT INTO payroll VALUES (1, 1) ON CONFLICT ON CONSTRAINT payroll_pkey DO UPDATE SET salary = 1;
--> ERROR 42501: permission denied for table payroll
INSERT INTO payroll VALUES (1, 1) ON CONFLICT (id) DO NOTHING;
--> ERROR 42501: permission denied for table payroll
MERGE INTO payroll USING (SELECT 1 AS id) s ON payroll.id = s.id WHEN MATCHED THEN DO NOTHING;
--> ERROR 42501: permission denied for table payroll
UPDATE payroll SET salary = 1 RETURNING code;
--> ERROR 42501: permission denied for table payroll
-- CVE-2017-7484, CVE-2019-10130, CVE-2025-8713: neither statistics nor a plan bypass privileges.
RESET ROLE;
--> RESET
ANALYZE payroll;
--> ANALYZE
CREATE VIEW salaries AS SELECT salary FROM payroll;
--> CREATE VIEW
SET ROLE tenant;
--> SET
SELECT count(*) FROM pg_stats WHERE tablename = 'payroll';
--> 0
EXPLAIN SELECT * FROM payroll WHERE salary > 1;
--> ERROR 42501: permission denied for table payroll
EXPLAIN SELECT * FROM salaries WHERE salary > 1;
--> ERROR 42501: permission denied for view salaries
-- CVE-2014-0060: without the admin option, a role grants no membership in itself.
GRANT tenant TO manager;
--> ERROR 42501: must have admin option on role "tenant"
-- CVE-2009-3230, CVE-2007-6600, CVE-2022-1552: maintenance runs the functions of an index as the table's owner.
CREATE FUNCTION app.require_tenant(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$BEGIN IF current_user <> 'tenant' THEN RAISE 'called as another role'; END IF; RETURN $1; END$$;
--> CREATE FUNCTION
CREATE TABLE app.items (id int PRIMARY KEY, n int);
--> CREATE TABLE
INSERT INTO app.items VALUES (1, 1);
--> INSERT 0 1
CREATE INDEX ON app.items (app.require_tenant(n));
--> CREATE INDEX
RESET ROLE;
--> RESET
CREATE INDEX ON app.items (n) WHERE app.require_tenant(id) > 0;
--> CREATE INDEX
CREATE INDEX CONCURRENTLY ON app.items (app.require_tenant(id));
--> CREATE INDEX
ANALYZE app.items;
--> ANALYZE
VACUUM app.items;
--> VACUUM
ALTER TABLE app.items ALTER COLUMN n TYPE smallint;
--> ALTER TABLE
SELECT count(*) FROM app.items WHERE id = 1;
--> 1
-- CVE-2024-0985: a concurrent refresh runs the view's functions as its owner.
SET ROLE tenant;
--> SET
CREATE MATERIALIZED VIEW app.report AS SELECT app.require_tenant(id) AS id FROM app.items;
--> SELECT 1
CREATE UNIQUE INDEX ON app.report (id);
--> CREATE INDEX
CREATE INDEX ON app.report (app.require_tenant(id));
--> CREATE INDEX
INSERT INTO app.items VALUES (2, 2);
--> INSERT 0 1
RESET ROLE;
--> RESET
REFRESH MATERIALIZED VIEW CONCURRENTLY app.report;
--> REFRESH MATERIALIZED VIEW
-- CVE-2007-2138, CVE-2019-10208, CVE-2023-2454: no temporary object and no new schema overrides a function's search path.
CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
CREATE FUNCTION read_safely() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = public, pg_temp AS
  $$SELECT get_rate() || lower('A') || count(*) FROM payroll$$;
--> CREATE FUNCTION
SET ROLE tenant;
--> SET
CREATE FUNCTION pg_temp.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 2';
--> CREATE FUNCTION
CREATE TEMP TABLE payroll (id int);
--> CREATE TABLE
CREATE TEMP TABLE lower (id int);
--> CREATE TABLE
SELECT read_safely();
--> 1a2
SET search_path = pg_temp, public;
--> SET
SELECT get_rate();
--> 1
RESET search_path;
--> RESET
DROP TABLE pg_temp.payroll, pg_temp.lower;
--> DROP TABLE
-- CVE-2016-2193, CVE-2023-2455, CVE-2024-10976: a cached plan follows a change of the role.
RESET ROLE;
--> RESET
PREPARE read_payroll AS WITH rows AS (SELECT id FROM payroll) SELECT count(*) FROM rows;
--> PREPARE
CREATE FUNCTION count_payroll() RETURNS SETOF bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM payroll';
--> CREATE FUNCTION
EXECUTE read_payroll;
--> 2
SELECT * FROM count_payroll();
--> 2
SET ROLE tenant;
--> SET
EXECUTE read_payroll;
--> ERROR 42501: permission denied for table payroll
SELECT * FROM count_payroll();
--> ERROR 42501: permission denied for table payroll
-- CVE-2024-10978: a rollback, and the end of a function, restore the role together with the session's user.
BEGIN;
--> BEGIN
SET SESSION AUTHORIZATION manager;
--> SET
SELECT current_user, session_user;
--> manager | manager
ROLLBACK;
--> ROLLBACK
SELECT current_user;
--> tenant
RESET ROLE;
--> RESET
CREATE FUNCTION get_user() RETURNS name LANGUAGE sql SET session_authorization = 'manager' AS 'SELECT current_user';
--> CREATE FUNCTION
SET ROLE tenant;
--> SET
SELECT get_user(), current_user;
--> manager | tenant
-- CVE-2006-0553, CVE-2009-4136: a definer's function changes no role, and needs its owner's privileges for a setting.
CREATE FUNCTION app.run_as_tenant(command text) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT public.describe_failure(command)';
--> CREATE FUNCTION
RESET ROLE;
--> RESET
SELECT app.run_as_tenant('RESET ROLE'), app.run_as_tenant('SET SESSION AUTHORIZATION manager'), app.run_as_tenant('SET ROLE NONE');
--> 42501 | 42501 | 42501
SELECT app.run_as_tenant($$SELECT set_config('role', NULL, false)$$), app.run_as_tenant('SET session_replication_role = replica');
--> 42501 | 42501
SELECT app.run_as_tenant('ALTER ROLE SESSION_USER PASSWORD NULL'), app.run_as_tenant('ALTER ROLE tenant SUPERUSER');
--> 42501 | 42501
SELECT app.run_as_tenant('SELECT count(*) FROM pg_authid'), app.run_as_tenant('SELECT pg_terminate_backend(pg_backend_pid())');
--> 42501 | 42501
SELECT app.run_as_tenant($$SELECT pg_create_logical_replication_slot('s', 'pgoutput')$$), app.run_as_tenant('LOCK payroll; TRUNCATE payroll');
--> 42501 | 42501
SET ROLE tenant;
--> SET
SELECT app.run_as_tenant('RESET ALL'), current_user;
--> no error | tenant
CREATE FUNCTION app.get_setting() RETURNS text LANGUAGE sql SET session_replication_role = replica AS 'SELECT 1';
--> ERROR 42501: permission denied to set parameter "session_replication_role"
-- CVE-2020-1720, CVE-2012-0866, CVE-2026-6472: DDL needs the privilege on each object and schema that it names.
RESET ROLE;
--> RESET
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NULL; END';
--> CREATE FUNCTION
REVOKE EXECUTE ON FUNCTION audit FROM PUBLIC;
--> REVOKE
SET ROLE tenant;
--> SET
CREATE TRIGGER audit AFTER INSERT ON app.items EXECUTE FUNCTION audit();
--> ERROR 42501: permission denied for function audit
CREATE DOMAIN app.amount AS int;
--> CREATE DOMAIN
ALTER DOMAIN app.amount SET SCHEMA public;
--> ERROR 42501: permission denied for schema public
ALTER FUNCTION app.require_tenant SET SCHEMA public;
--> ERROR 42501: permission denied for schema public
ALTER TABLE app.items SET SCHEMA public;
--> ERROR 42501: permission denied for schema public
CREATE OR REPLACE FUNCTION public.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 3';
--> ERROR 42501: permission denied for schema public
SELECT describe_failure('CREATE SEQUENCE app.numbers OWNED BY public.payroll.id');
--> 55000
CREATE TABLE app.probes (code text REFERENCES public.codes);
--> ERROR 42501: permission denied for table codes
CREATE TABLE app.copied (LIKE public.payroll);
--> ERROR 42501: permission denied for table payroll
CREATE PUBLICATION leak FOR TABLE public.payroll;
--> ERROR 42501: must be owner of table payroll
-- CVE-2021-32027, CVE-2023-5869, CVE-2014-0064, CVE-2026-6473: sizes and subscripts do not overflow.
SELECT left(describe_failure($$DO 'DECLARE a int[] := ARRAY[1]; BEGIN a[2147483647] := 1; END'$$), 2);
--> 54
SELECT left(describe_failure($$DO 'DECLARE a int[] := ARRAY[1]; BEGIN a[-2147483648] := 1; END'$$), 2);
--> 54
SELECT left(describe_failure($$SELECT array_fill(1, '{65536,65536,65536}')$$), 2);
--> 54
SELECT left(describe_failure($$SELECT array_fill(1, '{2}', '{2147483647}')$$), 2) IN ('54', '0A');
--> t
SELECT left(describe_failure($$SELECT '[2147483646:2147483646]={1}'::int[] || '{2,3}'::int[]$$), 2);
--> 54
SELECT left(describe_failure($$SELECT repeat('abcd', 1073741825)$$), 2), left(describe_failure($$SELECT lpad('a', 2147483647)$$), 2);
--> 54 | 54
-- CVE-2021-32028, CVE-2021-32029, CVE-2023-5868, CVE-2017-15098: no value is read as another type.
INSERT INTO app.items VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET (id, n) = (SELECT 1, 5) RETURNING *;
--> 1 | 5
--> INSERT 0 1
CREATE TABLE app.moves (id int, note text) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE app.moves_1 PARTITION OF app.moves FOR VALUES IN (1);
--> CREATE TABLE
CREATE TABLE app.moves_2 (note text, id int);
--> CREATE TABLE
ALTER TABLE app.moves ATTACH PARTITION app.moves_2 FOR VALUES IN (2);
--> ALTER TABLE
INSERT INTO app.moves VALUES (1, 'a');
--> INSERT 0 1
UPDATE app.moves m SET id = 2 FROM (VALUES ('joined')) v (x) RETURNING m.*, v.x;
--> 2 | a | joined
--> UPDATE 1
SELECT count(DISTINCT 'a'), json_agg(DISTINCT 'a'::text);
--> 1 | ["a"]
SELECT left(describe_failure($$SELECT * FROM json_populate_recordset(ROW(0::int), '[{"f1": 1}]') AS (f1 text)$$), 2);
--> 42
-- CVE-2015-5289: nested JSON is bounded.
SELECT describe_failure($$SELECT repeat('[', 1000000)::json$$), describe_failure($$SELECT repeat('{"a":', 1000000)::jsonb$$);
--> 54001 | 54001
-- CVE-2015-0241, CVE-2014-0063, CVE-2026-6474, CVE-2026-2006: long patterns, zone names and broken characters are harmless.
SELECT length(to_char(1.5, repeat('9', 300) || 'D' || repeat('9', 300)));
--> 602
SELECT left(describe_failure($$SELECT (repeat('1', 1000) || ' days')::interval$$), 2);
--> 22
SELECT left(describe_failure($$SELECT convert_from('\xe282', 'UTF8')$$), 2);
--> 22
