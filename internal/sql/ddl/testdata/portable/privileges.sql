CREATE ROLE readers;
--> CREATE ROLE
CREATE USER alice PASSWORD 'secret' IN ROLE readers;
--> CREATE ROLE
CREATE USER bob;
--> CREATE ROLE
CREATE USER bob;
--> ERROR 42710: role "bob" already exists
GRANT alice TO readers;
--> ERROR 0LP01: role "alice" is a member of role "readers"
CREATE SCHEMA private;
--> CREATE SCHEMA
CREATE TABLE private.t (id int);
--> CREATE TABLE
CREATE TABLE t (id serial PRIMARY KEY, secret text);
--> CREATE TABLE
CREATE VIEW ids AS SELECT id FROM t;
--> CREATE VIEW
GRANT SELECT ON ids, private.t TO readers;
--> GRANT
GRANT INSERT, UPDATE, DELETE ON t TO alice;
--> GRANT
GRANT USAGE ON t TO alice;
--> ERROR 0LP01: invalid privilege type USAGE for table
SET ROLE alice;
--> SET
SELECT * FROM t;
--> ERROR 42501: permission denied for table t
SELECT * FROM ids;
--> SELECT 0
SELECT * FROM private.t;
--> ERROR 42501: permission denied for schema private
INSERT INTO t DEFAULT VALUES;
--> ERROR 42501: permission denied for sequence t_id_seq
INSERT INTO t VALUES (10);
--> INSERT 0 1
INSERT INTO t VALUES (10);
--> ERROR 23505: duplicate key value violates unique constraint "t_pkey"
INSERT INTO t VALUES (11) RETURNING id;
--> ERROR 42501: permission denied for table t
INSERT INTO t VALUES (10) ON CONFLICT (id) DO UPDATE SET secret = t.secret;
--> ERROR 42501: permission denied for table t
UPDATE t SET secret = 'x';
--> UPDATE 1
UPDATE t SET secret = 'x' WHERE secret = 'y';
--> ERROR 42501: permission denied for table t
DELETE FROM t RETURNING secret;
--> ERROR 42501: permission denied for table t
DELETE FROM t WHERE EXISTS (SELECT FROM ids WHERE ids.id = t.id);
--> ERROR 42501: permission denied for table t
TRUNCATE t;
--> ERROR 42501: permission denied for table t
DROP TABLE t;
--> ERROR 42501: must be owner of table t
ALTER TABLE t ADD x int;
--> ERROR 42501: must be owner of table t
CREATE INDEX ON t (secret);
--> ERROR 42501: must be owner of table t
COMMENT ON TABLE t IS 'x';
--> ERROR 42501: must be owner of table t
CREATE TABLE mine ();
--> ERROR 42501: permission denied for schema public
CREATE SCHEMA mine;
--> ERROR 42501: permission denied for database defaultdb
CREATE DATABASE mine;
--> ERROR 42501: permission denied to create database
CREATE ROLE mine;
--> ERROR 42501: permission denied to create role
GRANT readers TO bob;
--> ERROR 42501: must have admin option on role "readers"
ALTER ROLE alice PASSWORD 'other';
--> ALTER ROLE
RESET ROLE;
--> RESET
GRANT USAGE, CREATE ON SCHEMA private TO alice;
--> GRANT
GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO alice;
--> GRANT
SET ROLE alice;
--> SET
INSERT INTO t DEFAULT VALUES;
--> INSERT 0 1
SELECT * FROM private.t;
--> SELECT 0
CREATE TABLE private.copied AS SELECT * FROM t;
--> ERROR 42501: permission denied for table t
CREATE TABLE private.child (id int REFERENCES t);
--> ERROR 42501: permission denied for table t
CREATE VIEW private.leak AS SELECT * FROM t;
--> CREATE VIEW
SELECT * FROM private.leak;
--> ERROR 42501: permission denied for table t
ALTER VIEW private.leak OWNER TO bob;
--> ERROR 42501: must be member of role "bob"
RESET ROLE;
--> RESET

GRANT SELECT ON t TO alice WITH GRANT OPTION;
--> GRANT
SET ROLE alice;
--> SET
GRANT SELECT ON t TO bob;
--> GRANT
RESET ROLE;
--> RESET
REVOKE SELECT ON t FROM alice;
--> ERROR 2BP01: dependent privileges exist
SELECT has_table_privilege('bob', 't', 'SELECT');
--> t
REVOKE SELECT ON t FROM alice CASCADE;
--> REVOKE
SELECT has_table_privilege('bob', 't', 'SELECT');
--> f
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO readers;
--> ALTER DEFAULT PRIVILEGES
CREATE TABLE later ();
--> CREATE TABLE
SELECT has_table_privilege('alice', 'later', 'SELECT');
--> t
REVOKE readers FROM alice;
--> REVOKE ROLE
SELECT has_table_privilege('alice', 'later', 'SELECT');
--> f
ALTER TABLE later OWNER TO bob;
--> ALTER TABLE
DROP ROLE bob;
--> ERROR 2BP01: role "bob" cannot be dropped because some objects depend on it
REASSIGN OWNED BY bob TO alice;
--> REASSIGN OWNED
DROP OWNED BY alice, readers;
--> DROP OWNED
DROP ROLE alice, bob, readers;
--> DROP ROLE
DROP ROLE IF EXISTS alice;
--> DROP ROLE
SELECT * FROM later;
--> ERROR 42P01: relation "later" does not exist
CREATE ROLE eraser;
--> CREATE ROLE
CREATE TABLE hidden (id int, s text);
--> CREATE TABLE
CREATE VIEW shown AS SELECT id FROM hidden;
--> CREATE VIEW
GRANT UPDATE, DELETE ON hidden TO eraser;
--> GRANT
GRANT SELECT ON shown TO eraser;
--> GRANT
SET ROLE eraser;
--> SET
SELECT * FROM shown FOR UPDATE;
--> ERROR 42501: permission denied for view shown
DELETE FROM hidden USING shown;
--> DELETE 0

-- An owner needs CREATE to add a name to a schema.
RESET ROLE;
--> RESET
CREATE ROLE analyst; CREATE ROLE analysts ROLE analyst; CREATE SCHEMA shared; GRANT USAGE ON SCHEMA shared TO PUBLIC;
--> CREATE ROLE
CREATE TABLE shared.scratch (id int); ALTER TABLE shared.scratch OWNER TO analyst;
--> CREATE TABLE
CREATE TABLE shared.invoices (id int GENERATED ALWAYS AS IDENTITY); GRANT INSERT ON shared.invoices TO analyst;
--> CREATE TABLE
SET ROLE analyst;
--> SET
ALTER TABLE shared.scratch RENAME TO payments;
--> ERROR 42501: permission denied for schema shared
CREATE INDEX ON shared.scratch (id);
--> ERROR 42501: permission denied for schema shared
ALTER TABLE shared.scratch ADD number serial;
--> ERROR 42501: permission denied for schema shared
ALTER TABLE shared.scratch OWNER TO analysts;
--> ERROR 42501: permission denied for schema shared
SELECT nextval('shared.invoices_id_seq');
--> ERROR 42501: permission denied for sequence invoices_id_seq
INSERT INTO shared.invoices DEFAULT VALUES;
--> INSERT 0 1
