-- A name in the quoted body of an indexed function keeps its meaning while the table has rows. PostgreSQL allows these changes.
CREATE SCHEMA first; CREATE SCHEMA second; CREATE SCHEMA last; CREATE SCHEMA tenant;
  CREATE FUNCTION second.fold(text) RETURNS text IMMUTABLE RETURN lower($1);
  CREATE FUNCTION public.fold(text) RETURNS text IMMUTABLE RETURN upper($1);
  CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = first, "$user", second, public, last, absent
    AS 'SELECT fold($1) || length($1)';
  CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1, 'Ann')
--> CREATE SCHEMA
CREATE UNIQUE INDEX by_key ON users (get_key(name))
--> CREATE INDEX
CREATE FUNCTION first.fold(text) RETURNS text IMMUTABLE RETURN $1
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
CREATE SCHEMA root; CREATE FUNCTION root.fold(text) RETURNS text IMMUTABLE RETURN $1
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
ALTER SCHEMA second RENAME TO other
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
ALTER SCHEMA second RENAME TO absent
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
ALTER FUNCTION public.fold(text) SET SCHEMA first
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP SCHEMA second CASCADE
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP FUNCTION second.fold(text) CASCADE
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it

-- Functions that the path or the argument types do not select can come and go.
CREATE FUNCTION last.fold(text) RETURNS text RETURN 'a'; CREATE FUNCTION tenant.fold(text) RETURNS text RETURN 'a';
  CREATE FUNCTION first.fold(jsonb) RETURNS text RETURN 'a'; CREATE FUNCTION public.length(jsonb) RETURNS int RETURN 1
--> CREATE FUNCTION
DROP SCHEMA last, first CASCADE
--> DROP SCHEMA
ALTER SCHEMA tenant RENAME TO first
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
ALTER SCHEMA tenant RENAME TO last
--> ALTER SCHEMA
SELECT id FROM users WHERE get_key(name) = get_key('Ann')
--> 1
DELETE FROM users
--> DELETE 1
ALTER SCHEMA second RENAME TO other
--> ALTER SCHEMA

-- Without a SET clause: a closer overload, also of a built-in function, and a qualified name. An absent function can be created.
CREATE SCHEMA shop; SET search_path = shop, public;
  CREATE FUNCTION shop.scale(numeric) RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION shop.negate(int) RETURNS int IMMUTABLE RETURN -$1;
  CREATE FUNCTION shop.get_rank(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN IF id < 0 THEN RETURN other.pad(id); END IF; RETURN shop.scale(id) + sqrt(id); END';
  CREATE FUNCTION shop.get_sign(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT negate($1)';
  CREATE TABLE shop.items (id int PRIMARY KEY); INSERT INTO shop.items VALUES (4)
--> CREATE SCHEMA
CREATE INDEX by_sign ON items (get_sign(id))
--> CREATE INDEX
CREATE INDEX by_key ON items (get_rank(id))
--> CREATE INDEX
CREATE FUNCTION shop.scale(int) RETURNS int IMMUTABLE RETURN 2
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
CREATE FUNCTION public.sqrt(int) RETURNS int IMMUTABLE RETURN 0
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
CREATE FUNCTION other.pad(int) RETURNS int IMMUTABLE RETURN 0
--> CREATE FUNCTION
ALTER SCHEMA shop RENAME TO old_shop
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_key depends on it
DROP INDEX by_key
--> DROP INDEX
ALTER SCHEMA shop RENAME TO old_shop
--> ALTER SCHEMA
RESET search_path
--> RESET

-- Text search configurations.
CREATE SCHEMA first; CREATE TEXT SEARCH CONFIGURATION words (COPY = english); INSERT INTO users VALUES (1, 'Ann');
  CREATE FUNCTION list_words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql SET search_path = first, public, last AS $$ SELECT to_tsvector('words', $1) $$
--> CREATE SCHEMA
CREATE INDEX by_word ON users USING gin (list_words(name))
--> CREATE INDEX
CREATE TEXT SEARCH CONFIGURATION first.words (COPY = simple)
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_word depends on it
CREATE TEXT SEARCH CONFIGURATION last.words (COPY = simple)
--> CREATE TEXT SEARCH CONFIGURATION

-- Types. The name of a parameter denotes none.
CREATE DOMAIN code AS varchar(2); CREATE DOMAIN label AS text;
  CREATE FUNCTION get_code(label text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = first, public, last AS 'SELECT label::code::text'
--> CREATE DOMAIN
CREATE INDEX by_code ON users (get_code(name))
--> CREATE INDEX
CREATE DOMAIN first.code AS varchar(1)
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_code depends on it
DROP DOMAIN code
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_code depends on it
ALTER DOMAIN code RENAME TO old_code
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_code depends on it
CREATE DOMAIN last.code AS varchar(1); DROP DOMAIN label; CREATE FUNCTION first.code(jsonb) RETURNS int RETURN 1
--> CREATE DOMAIN

-- Neither does a variable, an alias or a column.
CREATE TYPE status AS ENUM ('new'); CREATE DOMAIN item AS text; CREATE DOMAIN declared AS text; CREATE DOMAIN field AS text;
  CREATE DOMAIN converted AS text; CREATE DOMAIN prefix AS text
--> CREATE TYPE
CREATE FUNCTION get_status(label text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
  DECLARE status text; other CONSTANT declared := CAST(label AS converted);
  BEGIN
    status := (SELECT status FROM (SELECT item AS item FROM unnest(ARRAY[other]) item) items, jsonb_to_record('{}') AS x(value field));
    IF status IS NULL THEN RETURN prefix 'a' || status; END IF;
    RETURN status;
  END $$
--> CREATE FUNCTION
CREATE INDEX by_status ON users (get_status(name))
--> CREATE INDEX
ALTER TYPE status RENAME TO old_status; CREATE TYPE status AS ENUM ('paid'); DROP TYPE status; DROP DOMAIN item
--> ALTER TYPE
DROP DOMAIN declared
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_status depends on it
DROP DOMAIN field
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_status depends on it
DROP DOMAIN converted
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_status depends on it
DROP DOMAIN prefix
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_status depends on it

-- A cast names a type even if a parameter has its name.
CREATE DOMAIN email AS varchar(2); CREATE FUNCTION get_email(email text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT email::email::text'
--> CREATE DOMAIN
CREATE INDEX by_email ON users (get_email(name))
--> CREATE INDEX
DROP DOMAIN email
--> ERROR 2BP01: cannot alter the meaning of a name in a function's body because index by_email depends on it
