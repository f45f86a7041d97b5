-- Functions in stored expressions.
CREATE FUNCTION normal(t text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(trim(t)); END'
--> CREATE FUNCTION
CREATE FUNCTION is_short(t text) RETURNS bool IMMUTABLE RETURN length(t) < 6
--> CREATE FUNCTION
CREATE SEQUENCE numbers
--> CREATE SEQUENCE
CREATE FUNCTION next_code(prefix text = 'c') RETURNS text LANGUAGE sql AS $$SELECT prefix || nextval('numbers')$$
--> CREATE FUNCTION
CREATE TABLE tag (id int PRIMARY KEY, name text CHECK (is_short(name)), code text DEFAULT next_code() $LOCALITY
--> CREATE TABLE
INSERT INTO tag VALUES (1, ' A'), (2, 'b ')
--> INSERT 0 2
INSERT INTO tag VALUES (3, 'too long', '')
--> ERROR 23514: new row for relation "tag" violates check constraint "tag_name_check"
--> Failing row contains (3, too long, , us-east).
CREATE UNIQUE INDEX tag_name ON tag (normal(name)) WHERE is_short(code)
--> CREATE INDEX
CREATE INDEX ON tag (next_code(name))
--> ERROR 42P17: functions in index expression must be marked IMMUTABLE
ALTER TABLE tag ADD plain text GENERATED ALWAYS AS (normal(name)) STORED
--> ALTER TABLE
ALTER TABLE tag ADD CONSTRAINT short_code CHECK (is_short(code || 'long'))
--> ERROR 23514: check constraint "short_code" of relation "tag" is violated by some row
ALTER TABLE tag ADD other text DEFAULT next_code('o')
--> ALTER TABLE
INSERT INTO tag VALUES (3, 'a', 'x')
--> ERROR 23505: duplicate key value violates unique constraint "tag_name"
--> Key (normal(name))=(a) already exists.
INSERT INTO tag VALUES (3, 'B', 'x') ON CONFLICT (normal(name)) WHERE is_short(code) DO UPDATE SET code = 'u'
--> INSERT 0 1
SELECT id, code, plain, left(other, 1) FROM tag ORDER BY id
--> 1 | c1 | a | o
--> 2 | u | b | o
CREATE VIEW names AS SELECT normal FROM (SELECT normal(name) FROM tag) t
--> CREATE VIEW

-- Neither a new name nor a new overload changes their meaning.
ALTER FUNCTION normal RENAME TO canonical
--> ALTER FUNCTION
CREATE SCHEMA other
--> CREATE SCHEMA
ALTER FUNCTION canonical SET SCHEMA other
--> ALTER FUNCTION
CREATE FUNCTION normal(t text) RETURNS text RETURN 'new'
--> CREATE FUNCTION
SELECT * FROM names ORDER BY 1
--> a
--> b
SELECT id FROM tag WHERE other.canonical(name) = 'a' AND is_short(code)
--> 1
DROP FUNCTION normal
--> DROP FUNCTION
DROP FUNCTION other.canonical
--> ERROR 2BP01: cannot drop function other.canonical(text) because other objects depend on it
DROP FUNCTION next_code
--> ERROR 2BP01: cannot drop function next_code(text) because other objects depend on it
DROP FUNCTION is_short
--> ERROR 2BP01: cannot drop function is_short(text) because other objects depend on it
DROP SCHEMA other
--> ERROR 2BP01: cannot drop schema other because other objects depend on it
DROP SCHEMA other CASCADE
--> DROP SCHEMA
DROP FUNCTION next_code, is_short CASCADE
--> DROP FUNCTION
INSERT INTO tag VALUES (4, 'a long name') RETURNING *
--> 4 | a long name | NULL | us-west | NULL
--> INSERT 0 1
SELECT to_regclass('names'), to_regclass('tag_name')
--> NULL | NULL

-- A function depends on its types, and on what an unquoted body or a default names.
CREATE TYPE mood AS ENUM ('good')
--> CREATE TYPE
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
--> CREATE DOMAIN
CREATE FUNCTION rate(m mood[], p positive) RETURNS positive LANGUAGE plpgsql AS 'BEGIN RETURN p - 1; END'
--> CREATE FUNCTION
SELECT rate('{good}', 2)
--> 1
SELECT rate('{good}', 1)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT rate('{good}', 0)
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
DROP TYPE mood
--> ERROR 2BP01: cannot drop type mood because other objects depend on it
DROP DOMAIN positive CASCADE
--> DROP DOMAIN
DROP TYPE mood
--> DROP TYPE
CREATE FUNCTION rename_tag(id int, new_name text) RETURNS text BEGIN ATOMIC
  UPDATE tag SET name = new_name WHERE tag.id = rename_tag.id; SELECT name FROM tag WHERE tag.id = $1; END
--> CREATE FUNCTION
CREATE FUNCTION rename_first(t text = rename_tag(1, 'default')) RETURNS text RETURN t
--> CREATE FUNCTION
SET search_path = pg_catalog
--> SET
SELECT public.rename_tag(2, 'z'), public.rename_first()
--> z | default
RESET search_path
--> RESET
DROP FUNCTION rename_tag
--> ERROR 2BP01: cannot drop function rename_tag(integer,text) because other objects depend on it
DROP TABLE tag
--> ERROR 2BP01: cannot drop table tag because other objects depend on it
DROP TABLE tag CASCADE
--> DROP TABLE
SELECT rename_first('x')
--> ERROR 42883: function rename_first(unknown) does not exist

-- Privileges.
CREATE ROLE author
--> CREATE ROLE
CREATE ROLE reader
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO author
--> GRANT
SET ROLE author
--> SET
CREATE TABLE secret (id int)
--> CREATE TABLE
CREATE FUNCTION as_owner() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user || count(*) FROM secret'
--> CREATE FUNCTION
CREATE FUNCTION as_caller() RETURNS text LANGUAGE sql AS 'SELECT current_user || count(*) FROM secret'
--> CREATE FUNCTION
CREATE FUNCTION change_role() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RESET ROLE; END'
--> CREATE FUNCTION
CREATE FUNCTION calls_owner() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN as_owner(); END'
--> CREATE FUNCTION
CREATE FUNCTION leaks() RETURNS int LEAKPROOF RETURN 1
--> ERROR 42501: only superuser can define a leakproof function
SET ROLE reader
--> SET
SELECT as_owner(), current_user, calls_owner()
--> author0 | reader | author0
SELECT as_caller()
--> ERROR 42501: permission denied for table secret
SELECT change_role()
--> ERROR 42501: cannot set parameter "role" within security-definer function
DROP FUNCTION as_owner
--> ERROR 42501: must be owner of function as_owner
ALTER FUNCTION as_caller SECURITY DEFINER
--> ERROR 42501: must be owner of function as_caller
CREATE FUNCTION mine() RETURNS int RETURN 1
--> ERROR 42501: permission denied for schema public
SET ROLE author
--> SET
REVOKE ALL ON FUNCTION as_owner FROM PUBLIC
--> REVOKE
SELECT calls_owner()
--> author0
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
--> ALTER DEFAULT PRIVILEGES
CREATE PROCEDURE private() LANGUAGE sql AS ''
--> CREATE PROCEDURE
SET ROLE reader
--> SET
SELECT as_owner()
--> ERROR 42501: permission denied for function as_owner
SELECT calls_owner()
--> ERROR 42501: permission denied for function as_owner
CALL private()
--> ERROR 42501: permission denied for procedure private
RESET ROLE
--> RESET
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO reader
--> GRANT
SET ROLE reader
--> SET
SELECT as_owner()
--> author0
CALL private()
--> ERROR 42501: permission denied for procedure private
RESET ROLE
--> RESET
ALTER FUNCTION as_owner OWNER TO reader
--> ALTER FUNCTION
SELECT as_owner()
--> ERROR 42501: permission denied for table secret
DROP ROLE reader
--> ERROR 2BP01: role "reader" cannot be dropped because some objects depend on it
DROP OWNED BY reader, author
--> DROP OWNED
DROP ROLE reader, author
--> DROP ROLE
SELECT as_caller()
--> ERROR 42883: function as_caller() does not exist
