-- A table that a query defines does not check the query's domain values again.
CREATE TABLE limits (maximum int); INSERT INTO limits VALUES (5);
  CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 <= maximum FROM limits; END';
  CREATE DOMAIN amount AS int NOT NULL CHECK (is_valid(VALUE)); CREATE TABLE t (total amount); INSERT INTO t VALUES (3); UPDATE limits SET maximum = 0
--> CREATE TABLE
CREATE TABLE copied AS SELECT total FROM (VALUES (1), (3)) v (n) LEFT JOIN t ON total = n
--> SELECT 2
CREATE MATERIALIZED VIEW totals AS SELECT total FROM t WITH NO DATA; CREATE UNIQUE INDEX ON totals (total); REFRESH MATERIALIZED VIEW totals;
  UPDATE limits SET maximum = 5; INSERT INTO t VALUES (4); UPDATE limits SET maximum = 0; REFRESH MATERIALIZED VIEW CONCURRENTLY totals
--> CREATE MATERIALIZED VIEW
SELECT sum(total) FROM totals
--> 7
CREATE TABLE converted AS SELECT 1::amount
--> ERROR 23514: value for domain amount violates check constraint "amount_check"
