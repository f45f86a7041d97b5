-- A regclass literal of an index is a dependency.
CREATE TABLE t (id int, k int CONSTRAINT t_key UNIQUE, n int)
--> CREATE TABLE
CREATE INDEX t_index ON t (id)
--> CREATE INDEX
CREATE VIEW v AS SELECT relname FROM pg_class WHERE oid = 't_index'::regclass
--> CREATE VIEW
CREATE VIEW w AS SELECT 't_key'::regclass AS name
--> CREATE VIEW
CREATE VIEW quoted AS SELECT $$'t_index'::regclass$$ AS name
--> CREATE VIEW
SELECT count(*) FROM pg_depend WHERE refobjid = 't_index'::regclass AND classid = 'pg_rewrite'::regclass
--> 1
DROP INDEX t_index
--> ERROR 2BP01: cannot drop index t_index because other objects depend on it
ALTER TABLE t DROP id
--> ERROR 2BP01: cannot drop column id of table t because other objects depend on it
ALTER TABLE t DROP CONSTRAINT t_key
--> ERROR 2BP01: cannot drop constraint t_key on table t because other objects depend on it
DROP TABLE t
--> ERROR 2BP01: cannot drop table t because other objects depend on it
SELECT * FROM v, w
--> t_index | t_key
DROP INDEX t_index CASCADE
--> DROP INDEX
TABLE v
--> ERROR 42P01: relation "v" does not exist
CREATE INDEX t_index ON t (id)
--> CREATE INDEX
CREATE TABLE users (a bigint DEFAULT 't_index'::regclass::bigint, b bigint CHECK (b <> 't_index'::regclass::bigint))
--> CREATE TABLE
ALTER TABLE t ALTER n SET DEFAULT 't_index'::regclass::int, ADD CHECK (n <> 't_index'::regclass::int)
--> ALTER TABLE
DROP INDEX t_index
--> ERROR 2BP01: cannot drop index t_index because other objects depend on it
DROP INDEX t_index CASCADE
--> DROP INDEX
INSERT INTO users DEFAULT VALUES RETURNING a
--> NULL
--> INSERT 0 1
INSERT INTO t DEFAULT VALUES RETURNING n
--> NULL
--> INSERT 0 1
SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND conrelid IN ('t'::regclass, 'users'::regclass)
--> 0
DROP TABLE t CASCADE
--> DROP TABLE
TABLE w
--> ERROR 42P01: relation "w" does not exist
CREATE TABLE own (id int PRIMARY KEY, n int)
--> CREATE TABLE
ALTER TABLE own ALTER n SET DEFAULT 'own_pkey'::regclass::int
--> ALTER TABLE
DROP TABLE own
--> DROP TABLE
