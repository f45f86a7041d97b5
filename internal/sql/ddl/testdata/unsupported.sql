-- What PostgreSQL has and regionsql lacks gets 0A000.
SELECT regexp_substr('a1b2', '\d', 3);
--> ERROR 0A000: function regexp_substr(unknown, unknown, integer) is not supported
SELECT rank(2) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 3) n;
--> ERROR 0A000: function rank(integer, integer) is not supported
SELECT factorial(5);
--> ERROR 0A000: function factorial(integer) is not supported
SELECT to_tsvector('french', 'a'::text);
--> ERROR 0A000: text search configuration "french" is not supported
SELECT ts_stat('SELECT 1'::text);
--> ERROR 0A000: function ts_stat(text) is not supported
SELECT 'ab'::bytea LIKE 'a%';
--> ERROR 0A000: operator bytea ~~ unknown is not supported
SELECT '{}'::int4multirange;
--> ERROR 0A000: type int4multirange is not supported
CREATE TABLE imports (id serial);
--> CREATE TABLE
SET enable_seqscan = on;
--> ERROR 0A000: configuration parameter "enable_seqscan" is not supported
SET deadlock_timeout = '1s';
--> ERROR 0A000: configuration parameter "deadlock_timeout" is not supported
SHOW wal_buffers;
--> ERROR 0A000: configuration parameter "wal_buffers" is not supported
CREATE VIEW constants AS SELECT 1 AS n;
--> CREATE VIEW
ALTER VIEW constants ALTER n SET DEFAULT 2;
--> ERROR 0A000: this change of view "constants" is not supported
ALTER SEQUENCE imports_id_seq SET LOGGED;
--> ERROR 0A000: this change of sequence "imports_id_seq" is not supported

-- What PostgreSQL lacks too gets its error.
SELECT factorial(true);
--> ERROR 42883: function factorial(boolean) does not exist
SELECT factorial(1, 2);
--> ERROR 42883: function factorial(integer, integer) does not exist
SELECT to_tsvector(1.5, 'a');
--> ERROR 42883: function to_tsvector(numeric, unknown) does not exist
SELECT factorials(5);
--> ERROR 42883: function factorials(integer) does not exist
SELECT 1 LIKE 'a%';
--> ERROR 42883: operator does not exist: integer ~~ unknown
SELECT 1 = 'a'::text;
--> ERROR 42883: operator does not exist: integer = text
SELECT NULL::exports;
--> ERROR 42704: type "exports" does not exist
SET enable_magic = on;
--> ERROR 42704: unrecognized configuration parameter "enable_magic"
SELECT current_setting('wal_buffers', true);
--> NULL
ALTER VIEW constants ADD m int;
--> ERROR 42809: "constants" is not a table
CREATE TABLE padded (name text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON padded (name bpchar_ops);
--> ERROR 0A000: a unique index with operator class bpchar_ops on type text is not supported
CREATE DOMAIN id_list AS int[]
--> CREATE DOMAIN
SELECT ARRAY['{1,2}'::id_list]
--> ERROR 0A000: an array of a domain over an array is not supported
