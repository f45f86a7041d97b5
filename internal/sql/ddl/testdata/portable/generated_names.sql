-- CREATE TABLE merges equal keys, and the index takes the first name among them.
CREATE TABLE a (x int UNIQUE, CONSTRAINT a_named UNIQUE (x), CONSTRAINT a_other UNIQUE (x))
--> CREATE TABLE
CREATE TABLE b (x int, y int, CONSTRAINT b_named UNIQUE (x), PRIMARY KEY (x), UNIQUE (x, y), UNIQUE (y, x), UNIQUE (x) INCLUDE (y), UNIQUE NULLS NOT DISTINCT (x))
--> CREATE TABLE
CREATE TABLE c (x int CONSTRAINT c_first PRIMARY KEY CONSTRAINT c_second UNIQUE)
--> CREATE TABLE
CREATE TABLE d (LIKE a INCLUDING INDEXES, UNIQUE (x))
--> CREATE TABLE
CREATE TABLE e (x int PRIMARY KEY, PRIMARY KEY (x))
--> ERROR 42P16: multiple primary keys for table "e" are not allowed
ALTER TABLE c ADD UNIQUE (x), ADD UNIQUE (x), ADD y int UNIQUE UNIQUE
--> ALTER TABLE
-- An expression has the name of its output column, and repeated names are numbered.
CREATE TABLE t (a int, b text, c int[])
--> CREATE TABLE
CREATE INDEX ON t ((a::text))
--> CREATE INDEX
CREATE INDEX ON t (coalesce(a, 0), nullif(a, 0), greatest(a, 0))
--> CREATE INDEX
CREATE INDEX ON t (((a + 1)::bigint), (CASE WHEN a > 0 THEN 1 END), (CASE WHEN a > 0 THEN 1 ELSE a END))
--> CREATE INDEX
CREATE INDEX ON t ((a + 1), (a + 2), (a + 3))
--> CREATE INDEX
CREATE INDEX ON t (lower(b), lower(b || 'x'), (c[1]), (b COLLATE "C"))
--> CREATE INDEX
CREATE INDEX ON t (a, a) INCLUDE (a)
--> CREATE INDEX
SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1, 2
--> a | a_named
--> b | b_named
--> b | b_x_key
--> b | b_x_y_key
--> b | b_x_y_key1
--> b | b_y_x_key
--> c | c_first
--> c | c_x_key
--> c | c_x_key1
--> c | c_y_key
--> d | d_x_key
--> d | d_x_key1
--> t | t_a_a1_a2_idx
--> t | t_a_idx
--> t | t_coalesce_nullif_greatest_idx
--> t | t_expr_expr1_expr2_idx
--> t | t_int8_case_a_idx
--> t | t_lower_lower1_c_b_idx
