CREATE SCHEMA other;
--> CREATE SCHEMA
CREATE FUNCTION other.abs(int) RETURNS int IMMUTABLE RETURN 10;
--> CREATE FUNCTION
CREATE FUNCTION other.max(int) RETURNS int IMMUTABLE RETURN 20;
--> CREATE FUNCTION
CREATE FUNCTION other.generate_series(int, int) RETURNS SETOF int LANGUAGE sql AS 'VALUES (30)';
--> CREATE FUNCTION
CREATE FUNCTION other.nextval(regclass) RETURNS bigint RETURN 40;
--> CREATE FUNCTION
CREATE FUNCTION other.current_database() RETURNS name RETURN 'other';
--> CREATE FUNCTION
CREATE FUNCTION other.concat(VARIADIC int[]) RETURNS text RETURN 'other';
--> CREATE FUNCTION
CREATE FUNCTION public.abs(int) RETURNS int IMMUTABLE RETURN 50;
--> CREATE FUNCTION
CREATE DOMAIN small AS int CHECK (abs(VALUE) < 10);
--> CREATE DOMAIN
CREATE TABLE early (id serial PRIMARY KEY, n int DEFAULT abs(-2) CHECK (abs(n) < 10), generated int GENERATED ALWAYS AS (abs(n)) STORED, s small DEFAULT -1);
--> CREATE TABLE
CREATE UNIQUE INDEX early_key ON early (abs(n)) WHERE abs(n) < 10;
--> CREATE INDEX
CREATE VIEW early_view AS SELECT abs(-1);
--> CREATE VIEW
CREATE FUNCTION get_standard(a int DEFAULT abs(-3)) RETURNS int RETURN a + abs(-1);
--> CREATE FUNCTION
CREATE FUNCTION get_quoted() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN abs(-1); END';
--> CREATE FUNCTION
CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'the trigger has fired'; END$$;
--> CREATE FUNCTION
CREATE TRIGGER reject_row BEFORE INSERT ON early FOR EACH ROW WHEN (abs(NEW.n) = 10) EXECUTE FUNCTION reject_row();
--> CREATE TRIGGER
CREATE TABLE parted (n int) PARTITION BY LIST (abs(n));
--> CREATE TABLE
CREATE TABLE part PARTITION OF parted FOR VALUES IN (1);
--> CREATE TABLE
PREPARE prepared AS SELECT abs(-1);
--> PREPARE
SET search_path = other, public;
--> SET
SELECT abs(-1), get_quoted();
--> 1 | 1
SET search_path = pg_catalog, other, public;
--> SET
SELECT abs(-1), get_quoted();
--> 1 | 1
EXECUTE prepared;
--> 1
SET search_path = other, pg_catalog, public;
--> SET
SELECT abs(-1), abs(-1::bigint) AS wide, pg_catalog.abs(-1) AS qualified, max(1), get_quoted(), get_standard();
--> 10 | 1 | 1 | 20 | 10 | 4
EXECUTE prepared;
--> 10
SELECT * FROM generate_series(1, 2);
--> 30
SELECT current_database(), current_catalog = 'other' AS keyword, (SELECT * FROM current_catalog) = 'other' AS keyword_in_from;
--> other | f | f
INSERT INTO early DEFAULT VALUES RETURNING *;
--> 1 | 2 | 2 | -1
--> INSERT 0 1
INSERT INTO early (n) VALUES (-3) RETURNING *;
--> 2 | -3 | 3 | -1
--> INSERT 0 1
INSERT INTO parted VALUES (-1);
--> INSERT 0 1
SELECT * FROM early_view;
--> 1
SELECT n FROM early WHERE abs(n) = 10 ORDER BY n;
--> -3
--> 2
SELECT n FROM early WHERE pg_catalog.abs(n) = 2 AND pg_catalog.abs(n) < 10;
--> 2
CREATE TABLE public.copied (LIKE early INCLUDING ALL);
--> CREATE TABLE
CREATE TABLE public.late (id serial, identifier int GENERATED ALWAYS AS IDENTITY, n int DEFAULT abs(-2) CHECK (abs(n) = 10), generated int GENERATED ALWAYS AS (abs(n)) STORED);
--> CREATE TABLE
CREATE VIEW public.late_view AS SELECT abs(-1);
--> CREATE VIEW
CREATE FUNCTION public.get_late() RETURNS int RETURN abs(-1);
--> CREATE FUNCTION
CREATE TABLE public.converted AS SELECT -1 AS n;
--> SELECT 1
ALTER TABLE converted ALTER n TYPE bigint USING abs(n), ADD added int DEFAULT abs(-1), ADD id serial;
--> ALTER TABLE
ALTER TABLE early ALTER s TYPE bigint;
--> ALTER TABLE
CREATE OR REPLACE VIEW public.outer_view AS SELECT * FROM early_view;
--> CREATE VIEW
RESET search_path;
--> RESET
SELECT * FROM converted;
--> 10 | 10 | 1
SELECT * FROM early ORDER BY id;
--> 1 | 2 | 2 | -1
--> 2 | -3 | 3 | -1
INSERT INTO copied DEFAULT VALUES RETURNING *;
--> 3 | 2 | 2 | -1
--> INSERT 0 1
INSERT INTO late DEFAULT VALUES RETURNING *;
--> 1 | 1 | 10 | 10
--> INSERT 0 1
SELECT *, get_late() FROM late_view, outer_view;
--> 10 | 1 | 10
DROP FUNCTION other.abs(int);
--> ERROR 2BP01: cannot drop function other.abs(integer) because other objects depend on it
CREATE ROLE definer;
--> CREATE ROLE
GRANT USAGE ON SCHEMA other TO definer;
--> GRANT
CREATE FUNCTION get_own_path() RETURNS int SECURITY DEFINER SET search_path = other, pg_catalog LANGUAGE sql AS 'SELECT abs(-1)';
--> CREATE FUNCTION
CREATE ROLE librarian;
--> CREATE ROLE
ALTER FUNCTION other.abs(int) OWNER TO librarian;
--> ALTER FUNCTION
ALTER FUNCTION get_own_path OWNER TO definer;
--> ALTER FUNCTION
SELECT get_own_path();
--> 10
CREATE TABLE defaults (id serial, n int DEFAULT abs(-1) CHECK (abs(n) < 10), m int) PARTITION BY LIST (m);
--> CREATE TABLE
CREATE MATERIALIZED VIEW refreshed AS SELECT abs(-1);
--> SELECT 1
CREATE VIEW renamed AS SELECT abs(n) FROM defaults;
--> CREATE VIEW
SET search_path = other, pg_catalog, public;
--> SET
CREATE TABLE public.inheriting PARTITION OF defaults DEFAULT;
--> CREATE TABLE
ALTER TABLE defaults RENAME n TO amount;
--> ALTER TABLE
INSERT INTO inheriting DEFAULT VALUES RETURNING *;
--> 1 | 1 | NULL
--> INSERT 0 1
ALTER TABLE copied ALTER id TYPE bigint;
--> ALTER TABLE
INSERT INTO copied (n) VALUES (-4) RETURNING *;
--> 4 | -4 | 4 | -1
--> INSERT 0 1
REFRESH MATERIALIZED VIEW refreshed;
--> REFRESH MATERIALIZED VIEW
SELECT * FROM refreshed, renamed;
--> 1 | 1
