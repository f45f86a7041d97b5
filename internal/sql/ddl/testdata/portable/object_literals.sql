CREATE TYPE mood AS ENUM ();
--> CREATE TYPE
CREATE SCHEMA sales;
--> CREATE SCHEMA
CREATE TABLE sales.orders (id int);
--> CREATE TABLE
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql AS 'SELECT 2 * $1';
--> CREATE FUNCTION
CREATE VIEW names AS SELECT 'mood'::regtype::text AS a, 'mood[]'::regtype::text AS b, 'twice'::regproc::text AS c,
  'twice(int)'::regprocedure::text AS d, 'sales'::regnamespace::text AS e, '{mood,int,NULL}'::regtype[]::text AS f,
  'sales.orders'::regtype::text AS g, coalesce(NULL::regtype, 'mood')::text AS h, $$'mood'::regtype$$::text AS i;
--> CREATE VIEW
CREATE TABLE defaults (a regtype DEFAULT 'mood', b regproc DEFAULT 'twice', c regnamespace DEFAULT 'sales', d regtype[] DEFAULT '{mood}',
  CHECK (a = 'mood'::regtype));
--> CREATE TABLE
CREATE FUNCTION get_type() RETURNS text RETURN 'mood'::regtype::text;
--> CREATE FUNCTION
ALTER TYPE mood RENAME TO "old'mood";
--> ALTER TYPE
ALTER FUNCTION twice RENAME TO old_twice;
--> ALTER FUNCTION
ALTER SCHEMA sales RENAME TO old_sales;
--> ALTER SCHEMA
CREATE TYPE mood AS ENUM ();
--> CREATE TYPE
CREATE SCHEMA sales;
--> CREATE SCHEMA
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql AS 'SELECT 2 * $1';
--> CREATE FUNCTION
SELECT *, get_type() FROM names;
--> "old'mood" | "old'mood"[] | old_twice | old_twice(integer) | old_sales | {"\"old'mood\"",integer,NULL} | old_sales.orders | "old'mood" | 'mood'::regtype | "old'mood"
INSERT INTO defaults DEFAULT VALUES RETURNING a::text, b::text, c::text, d::text;
--> "old'mood" | old_twice | old_sales | {"\"old'mood\""}
--> INSERT 0 1
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'defaults'::regclass ORDER BY adnum;
--> '"old''mood"'::regtype
--> 'old_twice'::regproc
--> 'old_sales'::regnamespace
--> '{"\"old''mood\""}'::regtype[]
SELECT strpos(pg_get_viewdef('names'), $$'old_twice(integer)'::regprocedure$$) > 0 AS has_name,
  strpos(pg_get_functiondef('get_type'::regproc), $$'"old''mood"'::regtype$$) > 0 AS has_type;
--> t | t
DROP TYPE mood;
--> DROP TYPE
DROP SCHEMA sales;
--> DROP SCHEMA
DROP FUNCTION twice;
--> DROP FUNCTION
DO $$ DECLARE object text; BEGIN
  FOREACH object IN ARRAY ARRAY['TYPE "old''mood"', 'FUNCTION old_twice', 'TABLE old_sales.orders'] LOOP
    BEGIN EXECUTE 'DROP ' || object; RAISE 'dropped %', object; EXCEPTION WHEN dependent_objects_still_exist THEN NULL; END;
  END LOOP; END $$;
--> DO
SET client_min_messages = warning;
--> SET
DROP TYPE "old'mood" CASCADE;
--> DROP TYPE
SELECT to_regclass('names') IS NULL AS has_no_view, to_regproc('get_type') IS NULL AS has_no_function;
--> t | t
INSERT INTO defaults (d) VALUES (NULL) RETURNING a::text, b::text;
--> NULL | old_twice
--> INSERT 0 1
