-- A polymorphic parameter or result has the domain of its arguments.
CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN code AS varchar(2) NOT NULL; CREATE DOMAIN short_list AS int[] CHECK (cardinality(VALUE) < 2);
  CREATE TYPE pair AS (a int, b int); CREATE DOMAIN ordered AS pair CHECK ((VALUE).a < (VALUE).b)
--> CREATE DOMAIN
CREATE FUNCTION negate(value anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN -value; END';
  CREATE FUNCTION subtract(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1 - $2';
  CREATE FUNCTION subtract_compatible(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT $1 - $2';
  CREATE FUNCTION negate_first(anyarray) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN -$1[1]; END';
  CREATE FUNCTION wrap(anyelement, int) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN RETURN ARRAY[$1 + $2]; END';
  CREATE FUNCTION add_first(VARIADIC anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1] - $1[2]';
  CREATE FUNCTION count_down(anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql AS 'BEGIN RETURN NEXT $1; RETURN NEXT $1 - 1; END';
  CREATE FUNCTION split(value anyelement, OUT same anyelement, OUT lower anyelement) LANGUAGE plpgsql AS 'BEGIN same := value; lower := value - 1; END';
  CREATE FUNCTION double(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1 || $1; END';
  CREATE FUNCTION double_array(anyarray) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN RETURN $1 || $1; END';
  CREATE FUNCTION get_null(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
  CREATE FUNCTION get_same(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT $1';
  CREATE FUNCTION set_a(value anyelement, a int) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN ROW(a, (value).b); END';
  CREATE FUNCTION get_type(anyelement) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof($1); END'
--> CREATE FUNCTION
SELECT negate(1::positive)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT negate(1), subtract(3::positive, 1::positive), pg_typeof(subtract(3::positive, '1')), get_type(1::positive), get_type(1), get_type('a'::code)
--> -1 | 2 | positive | positive | integer | code
SELECT subtract(1::positive, 3::positive)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT subtract(1::positive, '-3')
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT subtract_compatible(1::positive, 3::positive)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT subtract_compatible(1::positive, 3)
--> -2
SELECT negate_first(ARRAY[1]::positive[])
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT wrap(1::positive, 1), pg_typeof(wrap(1::positive, 1))
--> {2} | positive[]
SELECT wrap(1::positive, -1)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT add_first(3::positive, 1::positive)
--> 2
SELECT add_first(1::positive, 3::positive)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT * FROM count_down(2::positive)
--> 2
--> 1
SELECT * FROM count_down(1::positive)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT * FROM split(2::positive)
--> 2 | 1
SELECT * FROM split(1::positive)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT double('a'::code), double('ab'::varchar(2)), double_array('{1}'::short_list), double(ARRAY[1]::positive[]), double_array(ARRAY[1]::positive[])
--> aa | abab | {1,1} | {1,1} | {1,1}
SELECT double('ab'::code)
--> ERROR 22001: value too long for type character varying(2)
SELECT double('{1}'::short_list)
--> ERROR 23514: value for domain short_list violates check constraint "short_list_check"
SELECT get_null('a'::code)
--> ERROR 23502: domain code does not allow null values
SELECT get_same('(1,2)'::ordered), (get_same('(1,2)'::ordered)).b, get_same('{1}'::short_list), pg_typeof(get_same(ARRAY[1]::positive[]))
--> (1,2) | 2 | {1} | positive[]
SELECT set_a('(1,2)'::ordered, 0)
--> (0,2)
SELECT set_a('(1,2)'::ordered, 3)
--> ERROR 23514: value for domain ordered violates check constraint "ordered_check"
CREATE TABLE items (id int PRIMARY KEY, quantity positive, label code); INSERT INTO items VALUES (1, 1, 'a'); CREATE INDEX ON items (get_same(quantity))
--> CREATE TABLE
SELECT id, get_same(label) FROM items WHERE get_same(quantity) = 1
--> 1 | a
SELECT get_same(i.label) FROM (VALUES (2)) v (id) LEFT JOIN items i USING (id)
--> NULL

-- NULLIF gives the base type. A SQL function need not use a NULL argument.
SELECT negate(NULLIF(1::positive, 0)), pg_typeof(NULLIF('a'::code, 'b'))
--> -1 | text
CREATE FUNCTION get_first(a anyelement, b anyelement DEFAULT NULL) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce(a, b)';
  CREATE FUNCTION omit_equal(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT NULLIF($1, $2)'
--> CREATE FUNCTION
SELECT get_first(label), get_first(label, NULL) FROM items
--> a | a
SELECT omit_equal(label, label) FROM items
--> ERROR 23502: domain code does not allow null values
