-- Unsupported features are named.
CREATE TABLE t (id int PRIMARY KEY, list int[]);
--> CREATE TABLE
CREATE VIEW v AS SELECT id FROM t;
--> CREATE VIEW
CREATE TABLE bad (id int) PARTITION BY HASH (id);
--> ERROR 0A000: hash partitioning is not supported
CREATE TABLE bad () INHERITS (t);
--> ERROR 0A000: INHERITS is not supported
CREATE TABLE bad (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
--> ERROR 0A000: a DEFERRABLE constraint other than a foreign key is not supported
CREATE TABLE bad (id numeric REFERENCES t);
--> ERROR 0A000: a foreign key from type numeric to type integer is not supported
CREATE TABLE bad (name text COLLATE "de_DE");
--> ERROR 0A000: collation "de_DE" is not supported
CREATE INDEX ON t USING gist (list);
--> ERROR 0A000: index access method "gist" is not supported
CREATE EXTENSION postgis;
--> ERROR 0A000: extension "postgis" is not supported
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
--> CREATE EXTENSION
SELECT public.pgp_sym_encrypt('a', 'b');
--> ERROR 0A000: function pgp_sym_encrypt(unknown, unknown) is not supported
SELECT gen_salt('des');
--> ERROR 0A000: salt algorithm "des" is not supported
SELECT * FROM pg_stat_bgwriter;
--> ERROR 0A000: the system relation pg_catalog.pg_stat_bgwriter is not supported
CREATE POLICY visible ON t USING (true);
--> ERROR 0A000: CREATE POLICY is not supported
GRANT SELECT (id) ON t TO PUBLIC;
--> ERROR 0A000: a column privilege is not supported
DROP AGGREGATE f(int);
--> ERROR 0A000: object type AGGREGATE is not supported
INSERT INTO v VALUES (1);
--> ERROR 0A000: INSERT on view "v" is not supported
CREATE OR REPLACE VIEW v AS SELECT id FROM v;
--> ERROR 42P17: infinite recursion detected in rules for relation "v"
ALTER TABLE t ALTER id TYPE bigint;
--> ERROR 0A000: cannot alter type of a column used by a view or rule
BEGIN;
--> BEGIN
CREATE INDEX CONCURRENTLY ON t (list);
--> ERROR 25001: CREATE INDEX CONCURRENTLY cannot run inside a transaction block
ROLLBACK;
--> ROLLBACK

-- CREATEROLE manages only the roles that it created, as in PostgreSQL 16.
ALTER ROLE root NOSUPERUSER;
--> ERROR 42501: role "root" must remain a superuser that can log in
DROP ROLE root;
--> ERROR 55006: root and the current user cannot be dropped
CREATE ROLE manager CREATEROLE;
--> CREATE ROLE
CREATE ROLE other;
--> CREATE ROLE
SET ROLE manager;
--> SET
CREATE ROLE bad SUPERUSER;
--> ERROR 42501: permission denied to change the role attribute SUPERUSER
CREATE ROLE bad CREATEDB;
--> ERROR 42501: permission denied to change the role attribute CREATEDB
CREATE ROLE bad IN ROLE root;
--> ERROR 42501: must have admin option on role "root"
ALTER ROLE manager SUPERUSER;
--> ERROR 42501: permission denied to change role "manager"
ALTER ROLE root PASSWORD 'x';
--> ERROR 42501: permission denied to change role "root"
ALTER ROLE other PASSWORD 'x';
--> ERROR 42501: permission denied to change role "other"
GRANT other TO manager;
--> ERROR 42501: must have admin option on role "other"
CREATE ROLE managed;
--> CREATE ROLE
ALTER ROLE managed LOGIN PASSWORD 'x';
--> ALTER ROLE
ALTER ROLE managed SET statement_timeout = '5s';
--> ALTER ROLE
ALTER ROLE managed SET statement_timeout = 'soon';
--> ERROR 22023: invalid value for parameter "statement_timeout": "soon": expected a duration such as 500ms or 5s
ALTER ROLE managed RENAME TO renamed;
--> ALTER ROLE
DROP ROLE renamed;
--> DROP ROLE
RESET ROLE;
--> RESET
CREATE ROLE eraser; CREATE TABLE hidden (s text); GRANT DELETE ON hidden TO eraser; SET ROLE eraser;
--> CREATE ROLE
DELETE FROM hidden USING unnest(ARRAY[hidden.s]) leaked RETURNING leaked;
--> ERROR 42501: permission denied for table hidden
SELECT 1_000, 10_000_000_000, 1_000.5, 0x1F, -0xFFFFFFFFFF, 0o1_000_000_000_000, 0_10_000_000_000, 0x1_0000_0000_0000_0000;
--> 1000 | 10000000000 | 1000.5 | 31 | -1099511627775 | 68719476736 | 10000000000 | 18446744073709551616
-- The limits of text search have other messages.
SET pg_trgm.similarity_threshold = 2;
--> ERROR 22023: invalid value for parameter "pg_trgm.similarity_threshold": "2": expected a number from 0 to 1
SET default_text_search_config = missing;
--> ERROR 22023: invalid value for parameter "default_text_search_config": "missing": expected simple or english
SELECT to_tsvector(string_agg(md5(i::text), ' ')) FROM generate_series(1, 40000) i;
--> ERROR 54000: string is too long for tsvector (max 1048575 bytes)
