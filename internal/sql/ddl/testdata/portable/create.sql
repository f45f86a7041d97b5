CREATE TABLE t (id int PRIMARY KEY UNIQUE, a int UNIQUE CHECK (a > 0) CHECK (t.a < 9), b int, CHECK (a < b), UNIQUE (a, b)) WITH (fillfactor = 100);
--> CREATE TABLE
CREATE INDEX ON t (a);
--> CREATE INDEX
CREATE INDEX ON t (a);
--> CREATE INDEX
CREATE INDEX ON t ((a + b), abs(b));
--> CREATE INDEX
SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1;
--> t_a_b_key
--> t_a_check
--> t_a_check1
--> t_a_key
--> t_check
--> t_pkey
SELECT indexname FROM pg_indexes WHERE tablename = 't' ORDER BY 1;
--> t_a_b_key
--> t_a_idx
--> t_a_idx1
--> t_a_key
--> t_expr_abs_idx
--> t_pkey
CREATE TABLE t ();
--> ERROR 42P07: relation "t" already exists
CREATE TABLE IF NOT EXISTS t ();
--> CREATE TABLE
CREATE TABLE t_pkey ();
--> ERROR 42P07: relation "t_pkey" already exists
CREATE INDEX t_a_idx ON t (b);
--> ERROR 42P07: relation "t_a_idx" already exists
CREATE INDEX IF NOT EXISTS t_a_idx ON t (b);
--> CREATE INDEX
CREATE INDEX ON t (missing);
--> ERROR 42703: column "missing" does not exist
CREATE INDEX ON t ((a * random()));
--> ERROR 42P17: functions in index expression must be marked IMMUTABLE
CREATE INDEX ON t (a) WHERE now() > '2020-01-01';
--> ERROR 42P17: functions in index predicate must be marked IMMUTABLE
CREATE INDEX ON missing (a);
--> ERROR 42P01: relation "missing" does not exist
CREATE TABLE bad (a int, a int);
--> ERROR 42701: column "a" specified more than once
CREATE TABLE bad (a nothing);
--> ERROR 42704: type "nothing" does not exist
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY);
--> ERROR 42P16: multiple primary keys for table "bad" are not allowed
CREATE TABLE bad (a int, PRIMARY KEY (b));
--> ERROR 42703: column "b" named in key does not exist
CREATE TABLE bad (a json PRIMARY KEY);
--> ERROR 42704: data type json has no default operator class for access method "btree"
CREATE TABLE bad (a int NULL NOT NULL);
--> ERROR 42601: conflicting NULL/NOT NULL declarations for column "a" of table "bad"
CREATE TABLE bad (a int DEFAULT 'x');
--> ERROR 22P02: invalid input syntax for type integer: "x"
CREATE TABLE bad (a int DEFAULT 1 DEFAULT 2);
--> ERROR 42601: multiple default values specified for column "a" of table "bad"
CREATE TABLE bad (a int, b int DEFAULT a);
--> ERROR 0A000: cannot use column reference in DEFAULT expression
CREATE TABLE bad (a int CHECK (a));
--> ERROR 42804: argument of CHECK must be type boolean, not type integer
CREATE TABLE bad (a int CHECK (a > (SELECT 1)));
--> ERROR 0A000: cannot use subquery in check constraint
CREATE TABLE bad (a text REFERENCES t);
--> ERROR 42804: foreign key constraint "bad_a_fkey" cannot be implemented
CREATE TABLE bad (a int REFERENCES t (b));
--> ERROR 42830: there is no unique constraint matching given keys for referenced table "t"
CREATE TABLE bad (a int REFERENCES t (a, b));
--> ERROR 42830: number of referencing and referenced columns for foreign key disagree
CREATE TABLE missing.bad ();
--> ERROR 3F000: schema "missing" does not exist
CREATE TABLE dated (d date CHECK (d > '2000-01-01'), c char(3) DEFAULT 'ab', j jsonb DEFAULT '{"a":1}', l text[] DEFAULT '{}', f boolean DEFAULT 'no', s text DEFAULT 'a\b''c');
--> CREATE TABLE
CREATE INDEX ON dated (d) WHERE d > '2020-01-01';
--> CREATE INDEX
CREATE INDEX ON dated ((j ->> 'a'), (c || s));
--> CREATE INDEX
INSERT INTO dated (d) VALUES ('2021-01-01') RETURNING *;
--> 2021-01-01 | ab  | {"a": 1} | {} | f | a\b'c
--> INSERT 0 1
CREATE TABLE empty ();
--> CREATE TABLE
INSERT INTO empty DEFAULT VALUES;
--> INSERT 0 1
SELECT count(*) FROM empty;
--> 1
CREATE TABLE copied (n) AS SELECT n, 'x' AS label FROM generate_series(1, 3) n;
--> SELECT 3
SELECT * FROM copied;
--> 1 | x
--> 2 | x
--> 3 | x

CREATE TABLE child (p int REFERENCES t);
--> CREATE TABLE
INSERT INTO t VALUES (1, 1, 2);
--> INSERT 0 1
INSERT INTO child VALUES (1);
--> INSERT 0 1
TRUNCATE t;
--> ERROR 0A000: cannot truncate a table referenced in a foreign key constraint
BEGIN;
--> BEGIN
TRUNCATE t CASCADE;
--> TRUNCATE TABLE
INSERT INTO t VALUES (1, 2, 3);
--> INSERT 0 1
SELECT * FROM t;
--> 1 | 2 | 3
ROLLBACK;
--> ROLLBACK
SELECT * FROM t;
--> 1 | 1 | 2
DROP TABLE t;
--> ERROR 2BP01: cannot drop table t because other objects depend on it
DROP INDEX t_pkey;
--> ERROR 2BP01: cannot drop index t_pkey because constraint t_pkey on table t requires it
DROP INDEX t_a_idx, t_a_idx1;
--> DROP INDEX
DROP INDEX IF EXISTS t_a_idx;
--> DROP INDEX
DROP INDEX t;
--> ERROR 42809: "t" is not an index
DROP VIEW t;
--> ERROR 42809: "t" is not a view
DROP TABLE missing;
--> ERROR 42P01: table "missing" does not exist
DROP TABLE IF EXISTS missing, t CASCADE;
--> DROP TABLE
INSERT INTO child VALUES (2);
--> INSERT 0 1

BEGIN;
--> BEGIN
CREATE TABLE staged (id serial PRIMARY KEY, v int);
--> CREATE TABLE
INSERT INTO staged (v) VALUES (1), (1);
--> INSERT 0 2
SAVEPOINT before_index;
--> SAVEPOINT
CREATE UNIQUE INDEX ON staged (v);
--> ERROR 23505: could not create unique index "staged_v_idx"
--> Key (v)=(1) is duplicated.
ROLLBACK TO before_index;
--> ROLLBACK
ALTER TABLE staged ADD w int NOT NULL DEFAULT 3;
--> ALTER TABLE
CREATE INDEX ON staged (w, v);
--> CREATE INDEX
UPDATE staged SET v = id;
--> UPDATE 2
COMMIT;
--> COMMIT
SELECT * FROM staged WHERE w = 3 ORDER BY v;
--> 1 | 1 | 3
--> 2 | 2 | 3
COMMENT ON TABLE staged IS 'table';
--> COMMENT
COMMENT ON COLUMN staged.v IS 'column';
--> COMMENT
COMMENT ON INDEX staged_pkey IS 'index';
--> COMMENT
COMMENT ON CONSTRAINT staged_pkey ON staged IS 'constraint';
--> COMMENT
COMMENT ON COLUMN staged.missing IS 'x';
--> ERROR 42703: column "missing" of relation "staged" does not exist
SELECT obj_description('staged'::regclass, 'pg_class'), col_description('staged'::regclass, 2), obj_description('staged_pkey'::regclass, 'pg_class');
--> table | column | index

CREATE SCHEMA s;
--> CREATE SCHEMA
CREATE SCHEMA s;
--> ERROR 42P06: schema "s" already exists
CREATE SCHEMA pg_s;
--> ERROR 42939: unacceptable schema name "pg_s"
ALTER TABLE staged SET SCHEMA s;
--> ALTER TABLE
ALTER SCHEMA s RENAME TO r;
--> ALTER SCHEMA
INSERT INTO r.staged (v) VALUES (3) RETURNING id;
--> 3
--> INSERT 0 1
DROP SCHEMA r;
--> ERROR 2BP01: cannot drop schema r because other objects depend on it
DROP SCHEMA r CASCADE;
--> DROP SCHEMA
CREATE DATABASE other;
--> CREATE DATABASE
CREATE DATABASE other;
--> ERROR 42P04: database "other" already exists
ALTER DATABASE other RENAME TO renamed;
--> ALTER DATABASE
DROP DATABASE renamed;
--> DROP DATABASE
DROP DATABASE IF EXISTS renamed;
--> DROP DATABASE

CREATE TABLE model (id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY (START 5), name text UNIQUE DEFAULT 'x' CHECK (name <> ''));
--> CREATE TABLE
CREATE INDEX ON model (lower(name)) INCLUDE (id);
--> CREATE INDEX
INSERT INTO model DEFAULT VALUES;
--> INSERT 0 1
CREATE TABLE twin (extra int, LIKE model INCLUDING ALL);
--> CREATE TABLE
CREATE TABLE bare (LIKE model);
--> CREATE TABLE
INSERT INTO twin DEFAULT VALUES RETURNING *;
--> NULL | 5 | x
--> INSERT 0 1
INSERT INTO twin (name) VALUES ('');
--> ERROR 23514: new row for relation "twin" violates check constraint "model_name_check"
--> Failing row contains (null, 6, ).
INSERT INTO bare DEFAULT VALUES;
--> ERROR 23502: null value in column "id" of relation "bare" violates not-null constraint
--> Failing row contains (null, null).
SELECT indexname FROM pg_indexes WHERE tablename IN ('twin', 'bare') ORDER BY 1;
--> twin_lower_id_idx
--> twin_name_key
--> twin_pkey

-- Definitions that PostgreSQL could not restore.
CREATE TABLE bounds (xmin int);
--> ERROR 42701: column name "xmin" conflicts with a system column name
CREATE TABLE bounds AS SELECT 1 AS ctid;
--> ERROR 42701: column name "ctid" conflicts with a system column name
CREATE TABLE bounds (n int COLLATE "C");
--> ERROR 42804: collations are not supported by type integer
CREATE TABLE bounds (n int PRIMARY KEY CONSTRAINT positive CHECK (n > 0), names text[] COLLATE "C");
--> CREATE TABLE
CREATE VIEW extents AS SELECT n AS xmin FROM bounds;
--> CREATE VIEW
DROP VIEW extents;
--> DROP VIEW
ALTER TABLE bounds ADD tableoid int;
--> ERROR 42701: column name "tableoid" conflicts with a system column name
ALTER TABLE bounds RENAME n TO xmax;
--> ERROR 42701: column name "xmax" conflicts with a system column name
ALTER TABLE bounds ALTER n TYPE bigint COLLATE "C";
--> ERROR 42804: collations are not supported by type bigint
CREATE INDEX ON bounds ((n + 1) COLLATE "C");
--> ERROR 42804: collations are not supported by type integer
ALTER TABLE bounds ALTER n SET (n_distinct = 5);
--> ALTER TABLE
ALTER TABLE bounds ALTER n SET (distinct_count = 5);
--> ERROR 22023: unrecognized parameter "distinct_count"

-- LIKE copies the comments of indexes and constraints.
COMMENT ON INDEX bounds_pkey IS 'key';
--> COMMENT
COMMENT ON CONSTRAINT positive ON bounds IS 'check';
--> COMMENT
CREATE TABLE commented (LIKE bounds INCLUDING ALL);
--> CREATE TABLE
CREATE TABLE uncommented (LIKE bounds INCLUDING ALL EXCLUDING COMMENTS);
--> CREATE TABLE
SELECT obj_description('commented_pkey'::regclass, 'pg_class'), obj_description('uncommented_pkey'::regclass, 'pg_class');
--> key | NULL
SELECT conrelid::regclass, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'positive' AND conrelid::regclass::text LIKE '%commented' ORDER BY conrelid;
--> commented | check
--> uncommented | NULL
