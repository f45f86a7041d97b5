-- Definitions, and the resolution of calls.
CREATE FUNCTION add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a + $2'
--> CREATE FUNCTION
SELECT add(1, 2), add(1), add(b => 5, a => 1), add(1, b := 7), add(NULL), public.add('3')
--> 3 | 11 | 6 | 8 | NULL | 13
SELECT add(a => 1, 2)
--> ERROR 42601: positional argument cannot follow named argument
SELECT add(1, a => 2)
--> ERROR 42883: function add(integer, a => integer) does not exist
SELECT add(c => 1)
--> ERROR 42883: function add(c => integer) does not exist
SELECT add(a => 1, a => 2)
--> ERROR 42601: argument name "a" used more than once
SELECT add(1.5)
--> ERROR 42883: function add(numeric) does not exist
SELECT absent(a => 1)
--> ERROR 42883: function absent(a => integer) does not exist
CREATE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 0'
--> ERROR 42723: function "add" already exists with same argument types
CREATE OR REPLACE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 0'
--> ERROR 42P13: cannot remove parameter defaults from existing function
CREATE OR REPLACE FUNCTION add(x int, b int = 1) RETURNS int LANGUAGE sql AS 'SELECT 0'
--> ERROR 42P13: cannot change name of input parameter "a"
CREATE OR REPLACE FUNCTION add(a int, b int = 1) RETURNS bigint LANGUAGE sql AS 'SELECT 0'
--> ERROR 42P13: cannot change return type of existing function
CREATE FUNCTION add(a numeric, b numeric) RETURNS text LANGUAGE sql AS $$SELECT 'numeric'$$
--> CREATE FUNCTION
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$
--> CREATE FUNCTION
SELECT add(1, 2), add(1.0, 2), add('1', '2'), add(1::int2, 2::int2), add(1::int8, 2)
--> ERROR 42725: function add(smallint, smallint) is not unique
CREATE FUNCTION add(a int) RETURNS int LANGUAGE sql AS 'SELECT -1'
--> CREATE FUNCTION
SELECT add(1)
--> ERROR 42725: function add(integer) is not unique
DROP FUNCTION add
--> ERROR 42725: function name "add" is not unique
DROP FUNCTION add(int), add(text, text)
--> DROP FUNCTION
DROP FUNCTION add(text)
--> ERROR 42883: function add(text) does not exist
DROP FUNCTION IF EXISTS add(text), absent, nowhere.f(), add(no_type)
--> DROP FUNCTION
DROP PROCEDURE add(int, int)
--> ERROR 42809: add(integer, integer) is not a procedure

-- Built-in functions come first in the search path, but take part in overloading.
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'own'$$
--> CREATE FUNCTION
CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2)'
--> CREATE FUNCTION
CREATE FUNCTION max(int, int) RETURNS int LANGUAGE sql AS 'SELECT greatest($1, $2)'
--> CREATE FUNCTION
CREATE FUNCTION uuid_generate_v4() RETURNS text LANGUAGE sql AS $$SELECT 'own'$$
--> CREATE FUNCTION
SELECT lower('A'), public.lower('A'), round(1.256::float8, 2), round(1.256, 1), uuid_generate_v4()
--> a | own | 1.26 | 1.3 | own
SELECT max(max(i, 2)), max(max(i), 7) FROM generate_series(1, 3) i
--> 3 | 7
CREATE SCHEMA other
--> CREATE SCHEMA
CREATE FUNCTION other.add(a int, b int) RETURNS int RETURN 100
--> CREATE FUNCTION
SET search_path = other, public
--> SET
SELECT add(1, 2), add(1), public.add(1, 2)
--> 100 | 11 | 3
RESET search_path
--> RESET

-- VARIADIC and polymorphism.
CREATE FUNCTION total(label text, VARIADIC items numeric[]) RETURNS text LANGUAGE sql AS 'SELECT label || sum(i) FROM unnest(items) i'
--> CREATE FUNCTION
SELECT total('a', 1, 2.5, '3'), total('b', VARIADIC ARRAY[1, 2]), total('c', VARIADIC items => '{4}')
--> a6.5 | b3 | c4
SELECT total('a')
--> ERROR 42883: function total(unknown) does not exist
CREATE FUNCTION total(label text, item numeric) RETURNS text RETURN 'one'
--> CREATE FUNCTION
SELECT total('a', 1), total('a', 1, 1)
--> one | a2
CREATE FUNCTION pair(a anyelement, b anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[a, b]'
--> CREATE FUNCTION
SELECT pair(1, 2), pair('a'::text, 'b'), pg_typeof(pair(1.0, 2.0))
--> {1,2} | {a,b} | numeric[]
SELECT pair(1, 2.0)
--> ERROR 42883: function pair(integer, numeric) does not exist
SELECT pair('a', 'b')
--> ERROR 42804: could not determine polymorphic type because input has type unknown
CREATE FUNCTION smallest(VARIADIC anycompatiblearray) RETURNS anycompatible LANGUAGE sql AS 'SELECT min(i) FROM unnest($1) i'
--> CREATE FUNCTION
SELECT smallest(3, 2.5, 7), smallest('b', 'a')
--> 2.5 | a
CREATE FUNCTION twice(x anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$
  DECLARE r ALIAS FOR $0; y x%TYPE := x; BEGIN r := x + y; RETURN r; END $$
--> CREATE FUNCTION
SELECT twice(2), twice(1.5), twice(interval '1 day'), twice(4)
--> 4 | 3.0 | 2 days | 8
CREATE FUNCTION bad(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1'
--> ERROR 42P13: cannot determine result data type

-- Records and sets.
CREATE TABLE item (id int PRIMARY KEY, name text $LOCALITY
--> CREATE TABLE
INSERT INTO item VALUES (1, 'a'), (2, 'b'), (3, NULL)
--> INSERT 0 3
CREATE FUNCTION split(x int, OUT half int, OUT int, INOUT note text = 'n') LANGUAGE sql AS 'SELECT x / 2, x % 2, note'
--> CREATE FUNCTION
SELECT split(5), (split(7)).half, (split(9, 'z')).*
--> (2,1,n) | 3 | 4 | 1 | z
SELECT column2, s.*, s FROM split(5) s
--> 1 | 2 | 1 | n | (2,1,n)
CREATE FUNCTION items_after(id int) RETURNS SETOF item LANGUAGE sql STABLE AS 'SELECT * FROM item WHERE id > items_after.id ORDER BY id'
--> CREATE FUNCTION
SELECT * FROM items_after(1)
--> 2 | b | eu-west
--> 3 | NULL | us-east
SELECT items_after(1)
--> (2,b,eu-west)
--> (3,,us-east)
SELECT i.id, j.id, j.ordinality FROM item i, items_after(i.id) WITH ORDINALITY j ORDER BY 1, 2
--> 1 | 2 | 1
--> 1 | 3 | 2
--> 2 | 3 | 1
CREATE FUNCTION first_item(int) RETURNS item LANGUAGE sql AS 'SELECT i FROM item i WHERE id >= $1 ORDER BY id'
--> CREATE FUNCTION
SELECT first_item(2), first_item(9) IS NULL
--> (2,b,eu-west) | t
SELECT * FROM first_item(9)
--> NULL | NULL | NULL
CREATE FUNCTION describe(i item) RETURNS text LANGUAGE sql AS 'SELECT i.id || $1.name'
--> CREATE FUNCTION
SELECT describe(item), describe(item.*) FROM item ORDER BY id
--> 1a | 1a
--> 2b | 2b
--> NULL | NULL
CREATE FUNCTION squares(n int) RETURNS TABLE (i int, square bigint) LANGUAGE plpgsql AS $$ BEGIN
  FOR k IN 1..n LOOP i := k; square := k * k; RETURN NEXT; END LOOP;
  RETURN QUERY SELECT 0, 0::bigint;
  RETURN QUERY EXECUTE 'SELECT $1, -1::bigint' USING n;
  END $$
--> CREATE FUNCTION
SELECT * FROM squares(2)
--> 1 | 1
--> 2 | 4
--> 0 | 0
--> 2 | -1
CREATE FUNCTION evens(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(2, n, 2)'
--> CREATE FUNCTION
SELECT e, evens(e) FROM evens(4) e
--> 2 | 2
--> 4 | 2
--> 4 | 4
SELECT evens FROM evens(2)
--> 2
CREATE FUNCTION named_result(OUT answer int) RETURN 42
--> CREATE FUNCTION
SELECT answer, r FROM named_result() r
--> 42 | 42
CREATE FUNCTION any_rows(query text) RETURNS SETOF record LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE query; END'
--> CREATE FUNCTION
SELECT * FROM any_rows('SELECT 1, true') AS r(a int, b bool)
--> 1 | t
SELECT * FROM any_rows('SELECT 1, true') AS r(a int, b int)
--> ERROR 42804: structure of query does not match function result type
SELECT * FROM any_rows('SELECT 1 WHERE false') AS r(a text)
--> ERROR 42804: structure of query does not match function result type
CREATE FUNCTION any_row() RETURNS record LANGUAGE plpgsql AS $$ BEGIN RETURN (1, 'x'::text); END $$
--> CREATE FUNCTION
SELECT any_row(), to_json(any_row())
--> (1,x) | {"f1":1,"f2":"x"}
SELECT * FROM any_row() AS r(a int, b text)
--> 1 | x
SELECT * FROM any_row() AS r(a int)
--> ERROR 42804: returned record type does not match expected record type
CREATE FUNCTION add_item(n int) RETURNS bigint LANGUAGE sql AS $$
  INSERT INTO item VALUES (n, 'new'); UPDATE item SET name = upper(name) WHERE id = n; SELECT count(*) FROM item WHERE name = 'NEW' $$
--> CREATE FUNCTION
SELECT add_item(i) FROM generate_series(4, 6) i
--> 1
--> 2
--> 3
CREATE FUNCTION remove_items() RETURNS SETOF int LANGUAGE sql AS 'DELETE FROM item WHERE id > 3 RETURNING id'
--> CREATE FUNCTION
SELECT count(*) FROM (SELECT remove_items() LIMIT 1) r
--> 1
SELECT count(*) FROM item
--> 3
CREATE FUNCTION nothing() RETURNS void LANGUAGE sql AS ''
--> CREATE FUNCTION
CREATE FUNCTION nothing_either() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'
--> CREATE FUNCTION
SELECT nothing(), nothing_either()
--> NULL | 

-- Volatility decides what a function sees, and whether it may write.
CREATE FUNCTION stable_count() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count(*) FROM item; END'
--> CREATE FUNCTION
CREATE FUNCTION volatile_count() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM item); END'
--> CREATE FUNCTION
INSERT INTO item SELECT i, stable_count() || ' ' || volatile_count() FROM generate_series(10, 12) i RETURNING name
--> 3 3
--> 3 4
--> 3 5
--> INSERT 0 3
CREATE FUNCTION stable_write() RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN DELETE FROM item; END'
--> CREATE FUNCTION
SELECT stable_write()
--> ERROR 0A000: DELETE is not allowed in a non-volatile function
CREATE FUNCTION stable_caller() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT volatile_count()'
--> CREATE FUNCTION
SELECT stable_caller()
--> 6
BEGIN READ ONLY
--> BEGIN
SELECT volatile_count()
--> 6
SELECT add_item(20)
--> ERROR 25006: cannot execute INSERT in a read-only transaction
ROLLBACK
--> ROLLBACK

-- Invalid definitions.
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT true'
--> ERROR 42P13: return type mismatch in function declared to return integer
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'DELETE FROM item'
--> ERROR 42P13: return type mismatch in function declared to return integer
CREATE FUNCTION bad() RETURNS item LANGUAGE sql AS 'SELECT 1'
--> ERROR 42P13: return type mismatch in function declared to return item
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT id FROM absent'
--> ERROR 42P01: relation "absent" does not exist
CREATE FUNCTION bad(int) RETURNS int LANGUAGE sql AS 'SELECT $2'
--> ERROR 42P02: there is no parameter $2
CREATE FUNCTION bad() RETURNS int AS 'SELECT 1'
--> ERROR 42P13: no language specified
CREATE FUNCTION bad() RETURNS int LANGUAGE cobol AS 'x'
--> ERROR 42704: language "cobol" does not exist
CREATE FUNCTION bad() LANGUAGE sql AS 'SELECT 1'
--> ERROR 42P13: function result type must be specified
CREATE FUNCTION bad(a int, a int) RETURNS int RETURN 1
--> ERROR 42P13: parameter name "a" used more than once
CREATE FUNCTION bad(a int = 1, b int) RETURNS int RETURN 1
--> ERROR 42P13: input parameters after one with a default value must also have defaults
CREATE FUNCTION bad(VARIADIC a int) RETURNS int RETURN 1
--> ERROR 42P13: VARIADIC parameter must be an array
CREATE FUNCTION bad(OUT a int) RETURNS text RETURN 1
--> ERROR 42P13: function result type must be integer because of OUT parameters
CREATE FUNCTION bad(a int = true) RETURNS int RETURN 1
--> ERROR 42804: argument of DEFAULT must be type integer, not type boolean
CREATE FUNCTION bad() RETURNS int STABLE VOLATILE RETURN 1
--> ERROR 42601: conflicting or redundant options
CREATE FUNCTION bad() RETURNS trigger LANGUAGE sql AS ''
--> ERROR 42P13: SQL functions cannot return type trigger
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql AS 'DECLARE x absent; BEGIN END'
--> ERROR 42704: type "absent" does not exist
SET check_function_bodies = off
--> SET
CREATE FUNCTION unchecked() RETURNS int LANGUAGE sql AS 'SELECT id FROM absent'
--> CREATE FUNCTION
RESET check_function_bodies
--> RESET
SELECT unchecked()
--> ERROR 42P01: relation "absent" does not exist

-- SET clauses.
CREATE FUNCTION zone() RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' SET search_path = other AS $$SELECT current_setting('timezone') || add(1, 1)$$
--> CREATE FUNCTION
SET timezone = 'UTC'
--> SET
SELECT zone(), current_setting('timezone'), zone()
--> Asia/Tokyo100 | UTC | Asia/Tokyo100
ALTER FUNCTION zone RESET timezone
--> ALTER FUNCTION
SELECT zone()
--> UTC100
CREATE FUNCTION set_zone(is_local bool) RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' RETURN set_config('timezone', 'Europe/Paris', is_local)
--> CREATE FUNCTION
BEGIN
--> BEGIN
SELECT set_zone(true)
--> Europe/Paris
SHOW timezone
--> UTC
--> SHOW
SELECT set_zone(false)
--> Europe/Paris
COMMIT
--> COMMIT
SHOW timezone
--> Europe/Paris
--> SHOW

-- Temporary functions, as Sequelize's findOrCreate uses them.
CREATE OR REPLACE FUNCTION pg_temp.try_insert(OUT response item, OUT caught text) RETURNS record LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO item VALUES (50, 't') RETURNING * INTO response;
  EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS caught = PG_EXCEPTION_DETAIL; END $$
--> CREATE FUNCTION
SELECT (try_insert.response).*, try_insert.caught FROM pg_temp.try_insert()
--> 50 | t | eu-west | NULL
SELECT (try_insert.response).*, try_insert.caught FROM pg_temp.try_insert()
--> NULL | NULL | NULL | Key (id)=(50) already exists.
SELECT try_insert()
--> ERROR 42883: function try_insert() does not exist
BEGIN
--> BEGIN
DROP FUNCTION IF EXISTS pg_temp.try_insert()
--> DROP FUNCTION
SELECT pg_temp.try_insert()
--> ERROR 42883: function pg_temp.try_insert() does not exist
ROLLBACK
--> ROLLBACK
DROP FUNCTION pg_temp.try_insert()
--> DROP FUNCTION
