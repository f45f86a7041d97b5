-- What a stored result depends on cannot change its meaning while the table has rows. PostgreSQL allows these changes.
CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'
--> CREATE FUNCTION
CREATE FUNCTION normalize_email(email text, length int DEFAULT 9) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN left(fold_case(email), length); END'
--> CREATE FUNCTION
CREATE TABLE users (id int PRIMARY KEY, email text)
--> CREATE TABLE
CREATE UNIQUE INDEX by_email ON users (normalize_email(email))
--> CREATE INDEX
CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'
--> CREATE FUNCTION
INSERT INTO users VALUES (1, 'Ann')
--> INSERT 0 1
CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'
--> ERROR 2BP01: cannot alter function fold_case(text) because index by_email depends on it
CREATE OR REPLACE FUNCTION normalize_email(email text, length int DEFAULT 2) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN left(fold_case(email), length); END'
--> ERROR 2BP01: cannot alter function normalize_email(text,integer) because index by_email depends on it
ALTER FUNCTION normalize_email SET TimeZone = 'Asia/Tokyo'
--> ERROR 2BP01: cannot alter function normalize_email(text,integer) because index by_email depends on it
ALTER FUNCTION fold_case RENAME TO other_name
--> ERROR 2BP01: cannot alter function fold_case(text) because index by_email depends on it
DROP FUNCTION fold_case
--> ERROR 2BP01: cannot alter function fold_case(text) because index by_email depends on it
BEGIN; DELETE FROM users; INSERT INTO users VALUES (2, 'Bob')
--> BEGIN
ALTER FUNCTION fold_case STRICT
--> ERROR 2BP01: cannot alter function fold_case(text) because index by_email depends on it
ROLLBACK
--> ROLLBACK
-- These keep the results.
CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text IMMUTABLE COST 1 LANGUAGE sql AS 'SELECT /* ASCII */  lower( $1 )'
--> CREATE FUNCTION
ALTER FUNCTION normalize_email RENAME TO normalize_address
--> ALTER FUNCTION
CREATE SCHEMA tenant; CREATE FUNCTION tenant.fold_case(text) RETURNS text RETURN 'a'
--> CREATE SCHEMA
CREATE OR REPLACE FUNCTION tenant.fold_case(text) RETURNS text RETURN 'b'
--> CREATE FUNCTION
BEGIN; DROP INDEX by_email
--> BEGIN
CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'
--> CREATE FUNCTION
CREATE UNIQUE INDEX by_email ON users (normalize_address(email))
--> CREATE INDEX
COMMIT
--> COMMIT
SELECT id FROM users WHERE normalize_address(email) = 'ANN'
--> 1

-- The types of its arguments select the overload that a quoted body calls, if they are the same in every call.
CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1); CREATE FUNCTION fold(jsonb) RETURNS text IMMUTABLE RETURN 'j';
  CREATE FUNCTION fold(int) RETURNS text IMMUTABLE RETURN 'i'; CREATE FUNCTION fold(date) RETURNS text IMMUTABLE RETURN 'd';
  CREATE FUNCTION fold_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold($1)';
  CREATE FUNCTION fold_length(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'DECLARE n int := length($1); BEGIN RETURN fold(n); END';
  CREATE FUNCTION fold_any(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold($1)'
--> CREATE FUNCTION
CREATE INDEX by_folded_email ON users (fold_text(email), fold_length(email))
--> CREATE INDEX
DROP FUNCTION fold(jsonb)
--> DROP FUNCTION
DROP FUNCTION fold(text)
--> ERROR 2BP01: cannot alter function fold(text) because index by_folded_email depends on it
ALTER FUNCTION fold(int) STRICT
--> ERROR 2BP01: cannot alter function fold(integer) because index by_folded_email depends on it
DROP INDEX by_folded_email
--> DROP INDEX
CREATE INDEX by_folded_email ON users (fold_any(email))
--> CREATE INDEX
ALTER FUNCTION fold(text) STRICT
--> ERROR 2BP01: cannot alter function fold(text) because index by_folded_email depends on it
DROP INDEX by_folded_email
--> DROP INDEX

-- The search path can give an argument another type, through a function or a type.
CREATE SCHEMA shadow; CREATE DOMAIN shadow.code AS text; CREATE DOMAIN code AS int;
  CREATE FUNCTION shadow.measure(text) RETURNS text IMMUTABLE RETURN $1; CREATE FUNCTION measure(text) RETURNS int IMMUTABLE RETURN 1;
  CREATE FUNCTION fold_measure(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = shadow, public AS 'SELECT fold(measure($1))';
  CREATE FUNCTION fold_code(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = shadow, public AS 'SELECT fold(length($1)::code)'
--> CREATE SCHEMA
CREATE INDEX by_folded_email ON users (fold_measure(email))
--> CREATE INDEX
ALTER FUNCTION shadow.measure(text) STRICT
--> ERROR 2BP01: cannot alter function shadow.measure(text) because index by_folded_email depends on it
ALTER FUNCTION fold(text) STRICT
--> ERROR 2BP01: cannot alter function fold(text) because index by_folded_email depends on it
DROP INDEX by_folded_email
--> DROP INDEX
CREATE INDEX by_folded_email ON users (fold_code(email))
--> CREATE INDEX
ALTER FUNCTION fold(text) STRICT
--> ERROR 2BP01: cannot alter function fold(text) because index by_folded_email depends on it
DROP INDEX by_folded_email
--> DROP INDEX

-- A callee inherits the search path, in which "$user" and an unquoted name with a hyphen denote schemas too.
CREATE SCHEMA root; CREATE SCHEMA "a-b"; CREATE FUNCTION public.trim_email(text) RETURNS text IMMUTABLE RETURN $1;
  CREATE FUNCTION shadow.trim_email(text) RETURNS text IMMUTABLE RETURN $1; CREATE FUNCTION root.trim_email(text) RETURNS text IMMUTABLE RETURN $1;
  CREATE FUNCTION "a-b".trim_email(text) RETURNS text IMMUTABLE RETURN $1;
  CREATE FUNCTION public.call_trim(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim_email($1)';
  CREATE FUNCTION public.in_shadow(text) RETURNS text IMMUTABLE SET search_path = shadow, public RETURN call_trim($1);
  CREATE FUNCTION public.as_user(text) RETURNS text IMMUTABLE SET search_path = "$user", public RETURN call_trim($1);
  SELECT set_config('search_path', 'a-b, public', true);
  CREATE FUNCTION public.in_hyphenated(text) RETURNS text IMMUTABLE SET search_path FROM CURRENT RETURN call_trim($1)
--> CREATE SCHEMA
CREATE INDEX by_trimmed_email ON users (call_trim(email), in_shadow(email))
--> CREATE INDEX
ALTER FUNCTION shadow.trim_email(text) STRICT
--> ERROR 2BP01: cannot alter function shadow.trim_email(text) because index by_trimmed_email depends on it
ALTER FUNCTION root.trim_email(text) STRICT
--> ALTER FUNCTION
DROP INDEX by_trimmed_email
--> DROP INDEX
CREATE INDEX by_trimmed_email ON users (as_user(email), in_hyphenated(email))
--> CREATE INDEX
ALTER FUNCTION root.trim_email(text) CALLED ON NULL INPUT
--> ERROR 2BP01: cannot alter function trim_email(text) because index by_trimmed_email depends on it
ALTER FUNCTION "a-b".trim_email(text) STRICT
--> ERROR 2BP01: cannot alter function "a-b".trim_email(text) because index by_trimmed_email depends on it
ALTER FUNCTION shadow.trim_email(text) STRICT
--> ALTER FUNCTION
DROP INDEX by_trimmed_email
--> DROP INDEX
DROP SCHEMA root CASCADE
--> DROP SCHEMA

-- A call denotes only the overloads for its number of arguments. A literal is a statement only if some body has EXECUTE.
CREATE FUNCTION clean(text, int DEFAULT 0) RETURNS text IMMUTABLE RETURN $1;
  CREATE FUNCTION clean(jsonb, int, int) RETURNS int RETURN 1; CREATE FUNCTION clean() RETURNS int RETURN 1;
  CREATE FUNCTION join_all(VARIADIC text[]) RETURNS text IMMUTABLE RETURN $1[1];
  CREATE FUNCTION report(int, int) RETURNS text IMMUTABLE RETURN 'a';
  CREATE FUNCTION run_query(source text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE source INTO source; RETURN source; END';
  CREATE FUNCTION get_report(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT run_query('SELECT report(' || '1, 2)') $$;
  CREATE FUNCTION check_email(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
    $$ BEGIN IF email = '' THEN RAISE 'see report(id, 1)'; END IF; RETURN clean(ARRAY['a', 'b', 'c']::text || join_all(email, 'a', 'b')); END $$
--> CREATE FUNCTION
CREATE INDEX by_checked_email ON users (check_email(email))
--> CREATE INDEX
DROP FUNCTION clean(jsonb, int, int), clean()
--> DROP FUNCTION
ALTER FUNCTION report STRICT
--> ALTER FUNCTION
ALTER FUNCTION clean STRICT
--> ERROR 2BP01: cannot alter function clean(text,integer) because index by_checked_email depends on it
ALTER FUNCTION join_all STRICT
--> ERROR 2BP01: cannot alter function join_all(text[]) because index by_checked_email depends on it
CREATE INDEX by_report ON users (get_report(email))
--> CREATE INDEX
DROP FUNCTION report
--> ERROR 2BP01: cannot alter function report(integer,integer) because index by_report depends on it
CREATE OR REPLACE FUNCTION get_report(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ select RUN_QUERY('SELECT report(' || '1, 2)'); $$
--> CREATE FUNCTION
CREATE OR REPLACE FUNCTION get_report(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT run_query('select report(' || '1, 2)') $$
--> ERROR 2BP01: cannot alter function get_report(text) because index by_report depends on it

-- Generated columns, partitions and the indexes of materialized views.
CREATE FUNCTION halve(int) RETURNS int IMMUTABLE RETURN $1 / 2
--> CREATE FUNCTION
CREATE TABLE halves (id int, half int GENERATED ALWAYS AS (halve(id)) STORED); INSERT INTO halves VALUES (4)
--> CREATE TABLE
ALTER FUNCTION halve STRICT
--> ERROR 2BP01: cannot alter function halve(integer) because column half of table halves depends on it
DROP TABLE halves; CREATE TABLE halves (id int) PARTITION BY LIST (halve(id)); CREATE TABLE two PARTITION OF halves FOR VALUES IN (2)
--> DROP TABLE
INSERT INTO halves VALUES (4)
--> INSERT 0 1
ALTER FUNCTION halve STRICT
--> ERROR 2BP01: cannot alter function halve(integer) because the bound of partition two depends on it
DROP TABLE halves; CREATE MATERIALIZED VIEW halves AS SELECT 4 AS id; CREATE INDEX by_half ON halves (halve(id))
--> DROP TABLE
ALTER FUNCTION halve STRICT
--> ERROR 2BP01: cannot alter function halve(integer) because index by_half depends on it

-- Text search configurations that a function names.
CREATE TEXT SEARCH CONFIGURATION shop (COPY = english)
--> CREATE TEXT SEARCH CONFIGURATION
CREATE FUNCTION list_words(text) RETURNS tsvector IMMUTABLE RETURN to_tsvector('shop', $1)
--> CREATE FUNCTION
CREATE INDEX by_word ON users USING gin (list_words(email))
--> CREATE INDEX
ALTER TEXT SEARCH CONFIGURATION shop ALTER MAPPING FOR asciiword WITH simple
--> ERROR 2BP01: cannot alter text search configuration shop because index by_word depends on it
DROP INDEX by_word
--> DROP INDEX
CREATE OR REPLACE FUNCTION list_words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS $$ SELECT to_tsvector('public.shop', $1) $$
--> CREATE FUNCTION
CREATE INDEX by_word ON users USING gin (list_words(email))
--> CREATE INDEX
ALTER TEXT SEARCH CONFIGURATION shop ALTER MAPPING FOR asciiword WITH simple
--> ERROR 2BP01: cannot alter text search configuration shop because index by_word depends on it

-- Types. The selection of a field does not depend on the others.
CREATE TYPE address AS (street text, city text); CREATE TYPE state AS ENUM ('open', 'closed')
--> CREATE TYPE
CREATE TABLE orders (id int PRIMARY KEY, shipping address, state state); INSERT INTO orders VALUES (1, ('street', 'city'), 'open')
--> CREATE TABLE
CREATE INDEX by_city ON orders (((shipping).city))
--> CREATE INDEX
ALTER TYPE address ADD ATTRIBUTE postcode text
--> ALTER TYPE
CREATE INDEX shipped ON orders (id) WHERE shipping IS NOT NULL
--> CREATE INDEX
ALTER TYPE address ADD ATTRIBUTE country text
--> ERROR 2BP01: cannot alter type address because index shipped depends on it
ALTER TYPE address DROP ATTRIBUTE postcode
--> ERROR 2BP01: cannot alter type address because index shipped depends on it
ALTER TYPE address RENAME ATTRIBUTE postcode TO zip
--> ALTER TYPE
CREATE INDEX by_state ON orders (state) WHERE state IS NOT NULL
--> CREATE INDEX
ALTER TYPE state RENAME VALUE 'open' TO 'new'
--> ALTER TYPE
CREATE FUNCTION get_label(state) RETURNS text IMMUTABLE RETURN $1::text
--> CREATE FUNCTION
CREATE INDEX by_label ON orders (get_label(state))
--> CREATE INDEX
ALTER TYPE state RENAME VALUE 'new' TO 'open'
--> ERROR 2BP01: cannot alter type state because index by_label depends on it
ALTER TYPE state ADD VALUE 'paid' BEFORE 'closed'
--> ALTER TYPE

-- A function outside the SET search_path of its only callers is no dependency, even in their own schema.
CREATE SCHEMA pinned; CREATE FUNCTION pinned.shift(int) RETURNS int IMMUTABLE RETURN $1 + 1; CREATE FUNCTION shift(int) RETURNS int IMMUTABLE RETURN $1;
  CREATE FUNCTION call_shift(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT shift($1)';
  CREATE FUNCTION shift_pinned(int) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = pinned AS 'SELECT shift($1) + public.call_shift($1)';
  CREATE FUNCTION shift_indirectly(int) RETURNS int IMMUTABLE RETURN call_shift($1);
  CREATE FUNCTION shift_twice(int) RETURNS int IMMUTABLE RETURN shift_indirectly(shift_indirectly($1))
--> CREATE SCHEMA
CREATE INDEX by_shift ON orders (shift_pinned(id))
--> CREATE INDEX
CREATE OR REPLACE FUNCTION shift(int) RETURNS int IMMUTABLE RETURN $1 + 2
--> CREATE FUNCTION
ALTER FUNCTION shift RENAME TO old_shift; ALTER FUNCTION old_shift RENAME TO shift
--> ALTER FUNCTION
ALTER FUNCTION pinned.shift STRICT
--> ERROR 2BP01: cannot alter function pinned.shift(integer) because index by_shift depends on it
CREATE INDEX by_both_shifts ON orders (shift_pinned(id), shift_twice(id))
--> CREATE INDEX
ALTER FUNCTION shift STRICT
--> ERROR 2BP01: cannot alter function shift(integer) because index by_both_shifts depends on it
