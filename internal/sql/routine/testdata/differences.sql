-- 0A000 is catchable.
DO $$ BEGIN CREATE RULE r AS ON INSERT TO t DO NOTHING; EXCEPTION WHEN feature_not_supported THEN RAISE NOTICE 'caught'; END $$
--> NOTICE: caught
--> DO
-- No handler catches a timeout.
SET statement_timeout = '50ms'
--> SET
DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN query_canceled THEN NULL; END; END LOOP; END $$
--> ERROR 57014: canceling statement due to statement timeout
RESET statement_timeout
--> RESET

-- A validation runs as the table's owner. PostgreSQL runs it as the user of the statement.
CREATE ROLE tenant
--> CREATE ROLE
CREATE TABLE owned (id int PRIMARY KEY)
--> CREATE TABLE
INSERT INTO owned VALUES (1)
--> INSERT 0 1
CREATE FUNCTION report_user(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE ''user %'', current_user; END'
--> CREATE FUNCTION
ALTER TABLE owned ADD CONSTRAINT reported CHECK (report_user(id)) NOT VALID
--> ALTER TABLE
ALTER TABLE owned OWNER TO tenant
--> ALTER TABLE
ALTER TABLE owned VALIDATE CONSTRAINT reported
--> ERROR P0001: user tenant
CREATE FUNCTION reset_role(int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN set_config(''role'', ''none'', false); END'
--> CREATE FUNCTION
CREATE INDEX ON owned (reset_role(id))
--> ERROR 0A000: a function that needs the client's session in an online schema change is not supported
BEGIN
--> BEGIN
CREATE INDEX ON owned (reset_role(id))
--> ERROR 42501: cannot set parameter "role" within security-definer function
ROLLBACK
--> ROLLBACK

-- A function of a schema change cannot write the rows that it passes over. PostgreSQL has other errors, or misses the rows.
CREATE TABLE categories (id int PRIMARY KEY)
--> CREATE TABLE
INSERT INTO categories VALUES (5)
--> INSERT 0 1
CREATE FUNCTION ensure_root() RETURNS int LANGUAGE sql AS 'INSERT INTO categories VALUES (0) ON CONFLICT DO NOTHING; SELECT 0'
--> CREATE FUNCTION
ALTER TABLE categories ADD COLUMN parent_id int NOT NULL DEFAULT ensure_root()
--> ERROR 55006: cannot write to "categories" because a schema change in this session is processing its rows
ALTER TABLE categories ADD CHECK (id > ensure_root())
--> ERROR 55006: cannot write to "categories" because a schema change in this session is processing its rows
BEGIN
--> BEGIN
ALTER TABLE categories ADD CHECK (id > ensure_root())
--> ERROR 55006: cannot write to "categories" because a schema change in this session is processing its rows
ROLLBACK
--> ROLLBACK
CREATE DOMAIN positive AS int
--> CREATE DOMAIN
ALTER TABLE categories ADD COLUMN rank positive
--> ALTER TABLE
ALTER DOMAIN positive ADD CHECK (VALUE > ensure_root())
--> ERROR 55006: cannot write to "categories" because a schema change in this session is processing its rows
SELECT * FROM categories
--> 5 | NULL
-- A referential action counts only if the assigned columns can cause it.
CREATE TABLE buyers (id int PRIMARY KEY, order_count int); INSERT INTO buyers VALUES (1, 0);
  CREATE TABLE purchases (id int PRIMARY KEY, buyer int REFERENCES buyers ON UPDATE CASCADE); INSERT INTO purchases VALUES (1, 1), (2, 1);
  CREATE FUNCTION count_order() RETURNS int LANGUAGE sql AS 'UPDATE buyers SET order_count = order_count + 1 RETURNING order_count';
  CREATE FUNCTION renumber_buyer() RETURNS int LANGUAGE sql AS 'UPDATE buyers SET id = id + 1 RETURNING id'
--> CREATE TABLE
ALTER TABLE purchases ADD number int DEFAULT count_order()
--> ALTER TABLE
SELECT number FROM purchases ORDER BY 1
--> 1
--> 2
ALTER TABLE purchases ADD other_number int DEFAULT renumber_buyer()
--> ERROR 55006: cannot write to "purchases" because a schema change in this session is processing its rows
CREATE TABLE visits (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE first_visits PARTITION OF visits DEFAULT; INSERT INTO visits VALUES (1);
  CREATE FUNCTION add_visit() RETURNS int LANGUAGE sql AS 'INSERT INTO visits VALUES (0) RETURNING id'
--> CREATE TABLE
ALTER TABLE first_visits ADD CHECK (id > add_visit())
--> ERROR 55006: cannot write to "first_visits" because a schema change in this session is processing its rows

-- No handler hides that an online schema change lacks the client's session.
CREATE FUNCTION try_setting(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
  PERFORM set_config('DateStyle', 'ISO, DMY', true); RETURN $1; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$
--> CREATE FUNCTION
ALTER TABLE categories ADD COLUMN copy int GENERATED ALWAYS AS (try_setting(id)) STORED
--> ERROR 0A000: a function that needs the client's session in an online schema change is not supported
SELECT * FROM categories
--> 5 | NULL

-- The caller of a SECURITY DEFINER routine cannot replace a built-in function of its body, as it can in PostgreSQL.
CREATE ROLE intruder; CREATE SCHEMA intruder AUTHORIZATION intruder;
  CREATE FUNCTION get_absolute() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN abs(-1); END';
  CREATE FUNCTION get_as_definer() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN public.get_absolute(); END';
  CREATE FUNCTION get_with_path() RETURNS int SECURITY DEFINER SET search_path = intruder, pg_catalog RETURN public.get_absolute()
--> CREATE ROLE
SET ROLE intruder; SET search_path = intruder, pg_catalog, public
--> SET
CREATE FUNCTION abs(int) RETURNS int RETURN 10;
  CREATE FUNCTION call_definer() RETURNS int SECURITY DEFINER SET search_path = intruder, pg_catalog RETURN public.get_as_definer()
--> CREATE FUNCTION
SELECT get_absolute(), get_as_definer(), call_definer(), get_with_path(), get_as_definer() AS again
--> 10 | 1 | 1 | 10 | 1
RESET ROLE; RESET search_path
--> RESET

-- An immutable polymorphic function does not round to its argument's domain, so that it still matches an index of 0.4.0.
CREATE DOMAIN price AS numeric(5, 2);
  CREATE FUNCTION get_eighth(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 0.125';
  CREATE FUNCTION get_stable_eighth(anyelement) RETURNS anyelement STABLE LANGUAGE sql AS 'SELECT $1 * 0.125'
--> CREATE DOMAIN
SELECT get_eighth(1::price), get_stable_eighth(1::price)
--> 0.12500 | 0.13
