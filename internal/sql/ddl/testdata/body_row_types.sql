-- The row types that an indexed function uses keep their meaning while the table has rows. PostgreSQL allows these changes.
CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items VALUES (1, 5);
  CREATE TABLE shape (a int, b int); CREATE TYPE pair AS (a int, b int); CREATE TYPE nested AS (inner_pair pair, other int);
  CREATE DOMAIN pair_domain AS pair; CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE DOMAIN positive AS int; CREATE SCHEMA first
--> CREATE TABLE

-- A constructor depends on every field, but only on the names that the body selects.
CREATE FUNCTION get_a(x int) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = first, public AS
  $$ SELECT (ROW(x, -x)::shape).a $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (get_a(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape ADD c int
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape DROP b
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape ALTER a TYPE numeric(3, -1)
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape RENAME TO old_shape
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP TABLE shape
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
CREATE TYPE first.shape AS (b int, a int)
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
ALTER TABLE shape RENAME b TO c; ALTER TABLE shape RENAME c TO b; ALTER TABLE shape ALTER a SET DEFAULT 1; CREATE INDEX ON shape (a)
--> ALTER TABLE
DROP INDEX by_key
--> DROP INDEX

-- JSON has the names of all fields. A stored body is no different.
CREATE FUNCTION format_pair(x int) RETURNS text IMMUTABLE RETURN to_jsonb(ROW(x, -x)::pair)::text
--> CREATE FUNCTION
CREATE INDEX by_key ON items (format_pair(value))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE b TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP FUNCTION format_pair CASCADE
--> DROP FUNCTION

-- %ROWTYPE, with only selections and copies.
CREATE FUNCTION copy_a(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE r shape%ROWTYPE; s public.shape; BEGIN r.a := x; s := r; RETURN (s).a; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (copy_a(value))
--> CREATE INDEX
ALTER TABLE shape ADD COLUMN c int; ALTER TABLE shape RENAME COLUMN c TO d; ALTER TABLE shape ALTER COLUMN d TYPE text; ALTER TABLE shape DROP COLUMN d
--> ALTER TABLE
ALTER TABLE shape ALTER a TYPE numeric(3, -1)
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape DROP a
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP TABLE shape
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- %ROWTYPE, with a use of the whole value.
CREATE FUNCTION format_shape(x int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE r shape%ROWTYPE; BEGIN r.a := x; RETURN r; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (format_shape(value))
--> CREATE INDEX
ALTER TABLE shape ADD c int
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape DROP b
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- %TYPE, also of the indexed table.
CREATE FUNCTION round_value(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE v items.value%TYPE := x; w public.shape.b%TYPE := v; BEGIN RETURN w; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (round_value(id))
--> CREATE INDEX
ALTER TABLE shape ADD COLUMN c int; ALTER TABLE shape RENAME COLUMN c TO d; ALTER TABLE shape ALTER COLUMN d TYPE text; ALTER TABLE shape DROP COLUMN d
--> ALTER TABLE
ALTER TABLE items ADD COLUMN c int; ALTER TABLE items RENAME COLUMN c TO d; ALTER TABLE items ALTER COLUMN d TYPE text; ALTER TABLE items DROP COLUMN d
--> ALTER TABLE
ALTER TABLE shape ALTER b TYPE numeric(3, -1)
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE shape RENAME b TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
ALTER TABLE items ALTER value TYPE numeric(3, -1)
--> ERROR 2BP01: cannot alter table items because index by_key depends on it
ALTER TABLE shape RENAME TO old_shape
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- The result and the parameter of other functions.
CREATE FUNCTION make_pair(x int, OUT result pair) RETURNS pair IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN result.a := x; END $$;
  CREATE FUNCTION select_a(pair) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT ($1).a $$;
  CREATE FUNCTION pass_pair(x int) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT select_a(make_pair(x)) + (public.make_pair(x)).b $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (pass_pair(value))
--> CREATE INDEX
ALTER TYPE pair ADD ATTRIBUTE c int; ALTER TYPE pair RENAME ATTRIBUTE c TO d; ALTER TYPE pair ALTER ATTRIBUTE d TYPE text; ALTER TYPE pair DROP ATTRIBUTE d
--> ALTER TYPE
ALTER TYPE pair RENAME ATTRIBUTE b TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
ALTER TYPE pair DROP ATTRIBUTE b
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A literal constructs the argument.
CREATE FUNCTION pass_literal(x int) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT x + select_a('(1,2)') $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (pass_literal(value))
--> CREATE INDEX
ALTER TYPE pair DROP ATTRIBUTE b
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- An expanded result.
CREATE FUNCTION expand_pair(x int) RETURNS text IMMUTABLE LANGUAGE sql AS
  $$ SELECT jsonb_agg(p)::text FROM (SELECT * FROM make_pair(x)) p $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (expand_pair(value))
--> CREATE INDEX
ALTER TYPE pair ADD ATTRIBUTE c int
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
ALTER TYPE pair RENAME ATTRIBUTE b TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- The expression itself gets the value from a function.
CREATE INDEX by_key ON items ((make_pair(value) IS NOT NULL))
--> CREATE INDEX
ALTER TYPE pair DROP ATTRIBUTE b
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- It passes the value to a polymorphic function.
CREATE FUNCTION format_any(x anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS
  $$ SELECT to_jsonb(x)::text $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (format_any(make_pair(value)))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE b TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- It constructs the value.
CREATE INDEX by_key ON items (((ROW(value, id)::pair).b))
--> CREATE INDEX
ALTER TYPE pair DROP ATTRIBUTE a
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
ALTER TYPE pair RENAME ATTRIBUTE b TO c; ALTER TYPE pair RENAME ATTRIBUTE c TO b
--> ALTER TYPE
DROP INDEX by_key
--> DROP INDEX

-- Arrays.
CREATE FUNCTION get_first(x int) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT x + (('{"(1,2)"}'::pair[])[1]).a $$;
  CREATE FUNCTION get_last(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE p _pair := '{"(1,2)"}'; BEGIN RETURN x + (p[1]).a; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (get_first(value))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE a TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- The name of an array type.
CREATE INDEX by_key ON items (get_last(value))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE a TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A domain.
CREATE FUNCTION get_domain_a(x int) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT (ROW(x, -x)::pair_domain).a $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (get_domain_a(value))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE a TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A field of another type.
CREATE FUNCTION get_inner_a(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE n nested; BEGIN n.inner_pair := make_pair(x); RETURN (n.inner_pair).b; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (get_inner_a(value))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE b TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
ALTER TYPE pair ADD ATTRIBUTE c int; ALTER TYPE pair RENAME ATTRIBUTE c TO d; ALTER TYPE pair ALTER ATTRIBUTE d TYPE text; ALTER TYPE pair DROP ATTRIBUTE d
--> ALTER TYPE
ALTER TYPE nested ADD ATTRIBUTE c int; ALTER TYPE nested RENAME ATTRIBUTE c TO d; ALTER TYPE nested ALTER ATTRIBUTE d TYPE text; ALTER TYPE nested DROP ATTRIBUTE d
--> ALTER TYPE
DROP INDEX by_key
--> DROP INDEX

-- A dynamic statement.
CREATE FUNCTION execute_a(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE 'SELECT (ROW($1, 0)::pair).a' INTO x USING x; RETURN x; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (execute_a(value))
--> CREATE INDEX
ALTER TYPE pair RENAME ATTRIBUTE a TO c
--> ERROR 2BP01: cannot alter type pair because index by_key depends on it
ALTER TABLE shape ADD COLUMN c int; ALTER TABLE shape RENAME COLUMN c TO d; ALTER TABLE shape ALTER COLUMN d TYPE text; ALTER TABLE shape DROP COLUMN d
--> ALTER TABLE
DROP INDEX by_key
--> DROP INDEX

-- Labels.
CREATE FUNCTION is_happy(x int) RETURNS bool IMMUTABLE LANGUAGE sql AS
  $$ SELECT x > 0 AND 'happy'::mood > 'sad' $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (is_happy(value))
--> CREATE INDEX
ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'
--> ERROR 2BP01: cannot alter type mood because index by_key depends on it
ALTER TYPE mood ADD VALUE 'calm'
--> ALTER TYPE
DROP INDEX by_key
--> DROP INDEX

-- A handler makes the result depend on the values that a type accepts.
CREATE FUNCTION is_valid(x int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN PERFORM x::positive, x::text::mood; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (is_valid(value))
--> CREATE INDEX
ALTER TYPE mood ADD VALUE '5'
--> ERROR 2BP01: cannot alter type mood because index by_key depends on it
ALTER DOMAIN positive ADD CHECK (VALUE > 0)
--> ERROR 2BP01: cannot alter type positive because index by_key depends on it
ALTER DOMAIN positive SET DEFAULT 1
--> ALTER DOMAIN
DROP INDEX by_key
--> DROP INDEX

-- Reading a table is no use of its row type.
CREATE FUNCTION look_up(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE r shape%ROWTYPE; BEGIN SELECT * INTO r FROM shape WHERE a = x; RETURN r.b; END $$;
  CREATE TABLE rates (id int); CREATE FUNCTION count_rates(x int) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT count(*) FROM public.rates JOIN rates other USING (id) WHERE rates.id = x $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (look_up(value), count_rates(value))
--> CREATE INDEX
ALTER TABLE shape ADD COLUMN c int; ALTER TABLE shape RENAME COLUMN c TO d; ALTER TABLE shape ALTER COLUMN d TYPE text; ALTER TABLE shape DROP COLUMN d
--> ALTER TABLE
ALTER TABLE rates ADD COLUMN c int; ALTER TABLE rates RENAME COLUMN c TO d; ALTER TABLE rates ALTER COLUMN d TYPE text; ALTER TABLE rates DROP COLUMN d
--> ALTER TABLE
DROP TABLE rates; CREATE TABLE rates (id int)
--> DROP TABLE
DROP INDEX by_key
--> DROP INDEX

-- Neither is an alias, a keyword or a variable that has the name of a table.
CREATE TABLE tags (id int); CREATE TABLE zone (id int);
  CREATE FUNCTION list_tags(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE shape shape; BEGIN
    shape.a := (WITH RECURSIVE tags AS (SELECT x AS tags) SELECT max(tags) FROM (SELECT tags FROM tags) tags);
    EXECUTE 'SELECT 1 FROM (SELECT 1 AS id) AS tags WHERE tags.id = 1';
    RETURN shape.a + extract(year FROM timestamp '2020-01-01' AT TIME ZONE 'UTC'); END $$
--> CREATE TABLE
CREATE INDEX by_key ON items (list_tags(value))
--> CREATE INDEX
ALTER TABLE shape ADD COLUMN c int; ALTER TABLE shape RENAME COLUMN c TO d; ALTER TABLE shape ALTER COLUMN d TYPE text; ALTER TABLE shape DROP COLUMN d
--> ALTER TABLE
ALTER TABLE tags ADD COLUMN c int; ALTER TABLE tags RENAME COLUMN c TO d; ALTER TABLE tags ALTER COLUMN d TYPE text; ALTER TABLE tags DROP COLUMN d
--> ALTER TABLE
DROP TABLE tags, zone
--> DROP TABLE
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- CAST.
CREATE FUNCTION cast_shape(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN RETURN (CAST(ROW((x), 1) AS public.shape)).a; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (cast_shape(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A typed literal.
CREATE FUNCTION parse_shape(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN RETURN x + (shape '(1,2)').a; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (parse_shape(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A column definition.
CREATE FUNCTION define_shape(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN RETURN x + (s).a FROM jsonb_to_record('{"s": {"a": 1}}') AS r (s shape); END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (define_shape(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A variable with the name of a keyword.
CREATE FUNCTION declare_keyword(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE n int; order shape; BEGIN "order".a := x; RETURN "order".a; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (declare_keyword(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- The type of another variable.
CREATE FUNCTION copy_type(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE r shape; s r%TYPE; BEGIN s.a := x; RETURN s.a; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (copy_type(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A literal with only the name.
CREATE FUNCTION format_name(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE format('SELECT (ROW($1, 0)::%s).a', 'shape') INTO x USING x; RETURN x; END $$
--> CREATE FUNCTION
CREATE INDEX by_key ON items (format_name(value))
--> CREATE INDEX
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- A dynamic statement binds its type names like a body, also in a part of a cast and before a nested literal.
CREATE FUNCTION cast_dynamically(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE 'SELECT (ROW(1, 2)::shape).a' INTO x; RETURN x; END $$;
  CREATE INDEX by_key ON items (cast_dynamically(value))
--> CREATE FUNCTION
DROP TABLE shape
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
ALTER TABLE shape RENAME TO old_shape
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX
CREATE FUNCTION cast_in_parts(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE 'SELECT (CAST(ROW(' || x || ', 2) AS shape)).a' INTO x; RETURN x; END $$;
  CREATE INDEX by_key ON items (cast_in_parts(value))
--> CREATE FUNCTION
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX
CREATE FUNCTION parse_dynamically(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE 'SELECT (shape ''(1,2)'').a' INTO x; RETURN x; END $$;
  CREATE INDEX by_key ON items (parse_dynamically(value))
--> CREATE FUNCTION
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX

-- Literals with escapes, and the default of a parameter.
CREATE FUNCTION parse_escape(x int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT (shape E'\x281,2)').a + x $$;
  CREATE INDEX by_key ON items (parse_escape(value))
--> CREATE FUNCTION
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX
CREATE FUNCTION parse_unicode(x int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT (shape U&'(1,2)').a + x $$;
  CREATE INDEX by_key ON items (parse_unicode(value))
--> CREATE FUNCTION
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX
CREATE FUNCTION add_default(x int, fields jsonb DEFAULT to_jsonb(ROW(1, 2)::shape)) RETURNS int IMMUTABLE RETURN x + (fields->'a')::int
--> CREATE FUNCTION
CREATE FUNCTION call_with_default(x int) RETURNS int IMMUTABLE LANGUAGE sql RETURN add_default(x);
  CREATE INDEX by_key ON items (call_with_default(value))
--> CREATE FUNCTION
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX
DROP FUNCTION add_default, call_with_default
--> DROP FUNCTION

-- A name after a keyword is no column's type.
CREATE FUNCTION count_distinct(x int) RETURNS int IMMUTABLE LANGUAGE sql AS
  $$ SELECT count(DISTINCT shape) + length(trim(BOTH shape)) FROM unnest(ARRAY[x::text]) shape GROUP BY shape $$;
  CREATE INDEX by_key ON items (count_distinct(value))
--> CREATE FUNCTION
ALTER TABLE shape ADD extra int; ALTER TABLE shape DROP extra
--> ALTER TABLE
DROP INDEX by_key
--> DROP INDEX

-- Generated columns and partition keys. An empty table prevents nothing.
CREATE TABLE generated (value int, key int GENERATED ALWAYS AS (get_a(value)) STORED); INSERT INTO generated VALUES (1)
--> CREATE TABLE
ALTER TABLE shape RENAME a TO c
--> ERROR 2BP01: cannot alter table shape because column key of table generated depends on it
DROP TABLE generated; CREATE TABLE keyed (value int) PARTITION BY LIST (get_a(value)); CREATE TABLE one PARTITION OF keyed FOR VALUES IN (1)
--> DROP TABLE
INSERT INTO keyed VALUES (1); INSERT INTO shape VALUES (1, 2)
--> INSERT 0 1
ALTER TABLE shape ALTER a TYPE numeric(3, -1)
--> ERROR 2BP01: cannot alter table shape because the bound of partition one depends on it
DELETE FROM keyed
--> DELETE 1
ALTER TABLE shape ALTER a TYPE numeric(3, -1)
--> ALTER TABLE
