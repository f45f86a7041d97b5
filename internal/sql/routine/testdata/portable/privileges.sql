CREATE ROLE tenant;
--> CREATE ROLE
CREATE ROLE reader;
--> CREATE ROLE
CREATE SCHEMA app AUTHORIZATION tenant;
--> CREATE SCHEMA
GRANT USAGE ON SCHEMA app TO reader;
--> GRANT
CREATE FUNCTION get_secret() RETURNS int LANGUAGE sql IMMUTABLE SECURITY DEFINER AS 'SELECT 42';
--> CREATE FUNCTION
CREATE FUNCTION add_secret(int) RETURNS int LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS 'BEGIN RETURN $1 + 42; END';
--> CREATE FUNCTION
REVOKE EXECUTE ON FUNCTION get_secret, add_secret FROM PUBLIC;
--> REVOKE
SET ROLE tenant;
--> SET
PREPARE echo(int) AS SELECT $1;
--> PREPARE
EXECUTE echo(get_secret());
--> ERROR 42501: permission denied for function get_secret
CREATE TABLE app.scratch (id int PRIMARY KEY);
--> CREATE TABLE
SELECT add_secret(id) FROM app.scratch;
--> ERROR 42501: permission denied for function add_secret
INSERT INTO app.scratch VALUES (1);
--> INSERT 0 1
ALTER TABLE app.scratch ADD COLUMN copied int DEFAULT get_secret();
--> ERROR 42501: permission denied for function get_secret
ALTER TABLE app.scratch ADD COLUMN copied int GENERATED ALWAYS AS (add_secret(id)) STORED;
--> ERROR 42501: permission denied for function add_secret
ALTER TABLE app.scratch ALTER COLUMN id TYPE bigint USING add_secret(id);
--> ERROR 42501: permission denied for function add_secret
ALTER TABLE app.scratch ADD CHECK (add_secret(id) > 0);
--> ERROR 42501: permission denied for function add_secret
CREATE INDEX ON app.scratch (add_secret(id));
--> ERROR 42501: permission denied for function add_secret
CREATE TABLE app.ranges (id int) PARTITION BY LIST (id);
--> CREATE TABLE
CREATE TABLE app.ranges_1 PARTITION OF app.ranges FOR VALUES IN (get_secret());
--> ERROR 42501: permission denied for function get_secret
CREATE DOMAIN app.amount AS int;
--> CREATE DOMAIN
CREATE TABLE app.amounts AS SELECT 1::app.amount;
--> SELECT 1
ALTER DOMAIN app.amount ADD CHECK (add_secret(VALUE) > 0);
--> ERROR 42501: permission denied for function add_secret
ALTER DOMAIN app.amount ADD CHECK (add_secret(VALUE) > 0) NOT VALID;
--> ALTER DOMAIN
DO $$DECLARE v app.amount := 1; BEGIN END$$;
--> ERROR 42501: permission denied for function add_secret
CREATE FUNCTION app.ignore_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
--> CREATE FUNCTION
CREATE TRIGGER probe BEFORE TRUNCATE ON app.scratch WHEN (get_secret() = 42) EXECUTE FUNCTION app.ignore_event();
--> CREATE TRIGGER
TRUNCATE app.scratch;
--> ERROR 42501: permission denied for function get_secret
CREATE FUNCTION app.is_armed() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('test.armed'); END$$;
--> CREATE FUNCTION
CREATE FUNCTION app.reveal(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'the secret is %', $1; RETURN 1; END$$;
--> CREATE FUNCTION
DO $$BEGIN
  SET test.armed = off;
  CREATE TABLE app.probes (id int);
  CREATE INDEX ON app.probes ((CASE WHEN app.is_armed() THEN app.reveal(add_secret(id)) END));
  INSERT INTO app.probes VALUES (1);
  SET test.armed = on;
  DELETE FROM app.probes;
  EXCEPTION WHEN insufficient_privilege THEN NULL; END$$;
--> DO
RESET ROLE;
--> RESET
CREATE TABLE users (id int PRIMARY KEY, score int CHECK (add_secret(score) > 0), bonus int DEFAULT get_secret());
--> CREATE TABLE
CREATE INDEX ON users (add_secret(score));
--> CREATE INDEX
CREATE TABLE buckets (id int) PARTITION BY LIST (add_secret(id));
--> CREATE TABLE
CREATE TABLE buckets_1 PARTITION OF buckets DEFAULT;
--> CREATE TABLE
INSERT INTO users VALUES (1, 1), (2, 2);
--> INSERT 0 2
GRANT ALL ON users, buckets TO reader;
--> GRANT
SET ROLE reader;
--> SET
SELECT * FROM users WHERE id = 1;
--> 1 | 1 | 42
SELECT * FROM buckets;
--> SELECT 0
SELECT id FROM users WHERE add_secret(score) = 43;
--> ERROR 42501: permission denied for function add_secret
DELETE FROM users WHERE id = 1;
--> DELETE 1
INSERT INTO users VALUES (3, 3, 3);
--> ERROR 42501: permission denied for function add_secret
RESET ROLE;
--> RESET
CREATE TABLE parents (id int PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE children (id int PRIMARY KEY CHECK (add_secret(id) > 0), parent int REFERENCES parents ON DELETE SET NULL);
--> CREATE TABLE
INSERT INTO parents VALUES (1);
--> INSERT 0 1
INSERT INTO children VALUES (1, 1);
--> INSERT 0 1
GRANT ALL ON parents TO reader;
--> GRANT
SET ROLE reader;
--> SET
DELETE FROM parents;
--> DELETE 1
RESET ROLE;
--> RESET
SELECT set_config('role', 'reader', true), add_secret(id) FROM children;
--> reader | 43
CREATE FUNCTION normalize_email(email varchar) RETURNS text SECURITY DEFINER RETURN lower(email);
--> CREATE FUNCTION
CREATE FUNCTION count_types(name text) RETURNS bigint SECURITY DEFINER
  BEGIN ATOMIC SELECT count(*) FROM pg_type WHERE typname = name::text AND to_tsvector('english', 'a') = ''; END;
--> CREATE FUNCTION
CREATE TABLE emails (address varchar, number int CHECK (lower(address) <> ''));
--> CREATE TABLE
CREATE INDEX ON emails (lower(address));
--> CREATE INDEX
SET ROLE tenant;
--> SET
CREATE FUNCTION app.lower(varchar) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1 / 0';
--> CREATE FUNCTION
CREATE DOMAIN app.text AS int;
--> CREATE DOMAIN
CREATE TEMP TABLE pg_type (typname name);
--> CREATE TABLE
CREATE TEMP TABLE text (id int);
--> CREATE TABLE
SET search_path = app, public, pg_catalog;
--> SET
SELECT normalize_email('A@B'), count_types('int4');
--> a@b | 1
DROP TABLE pg_temp.pg_type, pg_temp.text;
--> DROP TABLE
RESET ROLE;
--> RESET
SET search_path = public, app;
--> SET
CREATE TABLE copied_emails (LIKE emails INCLUDING ALL);
--> CREATE TABLE
INSERT INTO copied_emails VALUES ('A');
--> INSERT 0 1
ALTER TABLE emails ALTER COLUMN number TYPE bigint;
--> ALTER TABLE
INSERT INTO emails VALUES ('A');
--> INSERT 0 1
RESET search_path;
--> RESET
SET ROLE tenant;
--> SET
CREATE TABLE app.log (id int);
--> CREATE TABLE
CREATE CONSTRAINT TRIGGER deferred AFTER INSERT ON app.log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION app.ignore_event();
--> CREATE TRIGGER
CREATE TABLE app.commands (command text);
--> CREATE TABLE
CREATE FUNCTION app.run_command() RETURNS name LANGUAGE plpgsql AS $$BEGIN
  EXECUTE (SELECT command FROM app.commands); RETURN current_user; END$$;
--> CREATE FUNCTION
CREATE MATERIALIZED VIEW app.report AS SELECT app.run_command() AS name WITH NO DATA;
--> CREATE MATERIALIZED VIEW
CREATE UNIQUE INDEX ON app.report (name);
--> CREATE INDEX
RESET ROLE;
--> RESET
INSERT INTO app.commands VALUES ('SET search_path = app');
--> INSERT 0 1
REFRESH MATERIALIZED VIEW app.report;
--> REFRESH MATERIALIZED VIEW
SELECT name, current_setting('search_path') FROM app.report;
--> tenant | "$user", public
UPDATE app.commands SET command = 'INSERT INTO app.log VALUES (1)';
--> UPDATE 1
REFRESH MATERIALIZED VIEW app.report;
--> ERROR 42501: cannot fire deferred trigger within security-restricted operation
REFRESH MATERIALIZED VIEW CONCURRENTLY app.report;
--> ERROR 42501: cannot fire deferred trigger within security-restricted operation
UPDATE app.commands SET command = 'LISTEN events';
--> UPDATE 1
REFRESH MATERIALIZED VIEW app.report;
--> ERROR 42501: cannot execute LISTEN within security-restricted operation
UPDATE app.commands SET command = 'UNLISTEN *';
--> UPDATE 1
REFRESH MATERIALIZED VIEW app.report;
--> ERROR 42501: cannot execute UNLISTEN within security-restricted operation
UPDATE app.commands SET command = 'CREATE TEMP TABLE users (id int)';
--> UPDATE 1
REFRESH MATERIALIZED VIEW CONCURRENTLY app.report;
--> ERROR 42501: cannot create temporary table within security-restricted operation
UPDATE app.commands SET command = 'DO $$BEGIN RESET ROLE; EXCEPTION WHEN insufficient_privilege THEN RAISE no_data_found; END$$';
--> UPDATE 1
REFRESH MATERIALIZED VIEW app.report;
--> ERROR P0002: no_data_found
UPDATE app.commands SET command = 'DO $$BEGIN RESET SESSION AUTHORIZATION; EXCEPTION WHEN insufficient_privilege THEN RAISE no_data_found; END$$';
--> UPDATE 1
REFRESH MATERIALIZED VIEW app.report;
--> ERROR P0002: no_data_found
SET ROLE tenant;
--> SET
CREATE TABLE app.events (id int) PARTITION BY LIST (id);
--> CREATE TABLE
RESET ROLE;
--> RESET
CREATE TABLE app.events_1 PARTITION OF app.events DEFAULT;
--> CREATE TABLE
INSERT INTO app.events VALUES (1);
--> INSERT 0 1
SET ROLE tenant;
--> SET
ALTER TABLE app.events ADD CHECK (id > 0);
--> ERROR 42501: must be owner of table events_1
ALTER TABLE app.events ADD COLUMN note text;
--> ERROR 42501: must be owner of table events_1
ALTER TABLE app.events RENAME COLUMN id TO number;
--> ERROR 42501: must be owner of table events_1
ALTER TABLE app.events ALTER COLUMN id SET DEFAULT 1;
--> ERROR 42501: must be owner of table events_1
CREATE TRIGGER probe AFTER INSERT ON app.events FOR EACH ROW EXECUTE FUNCTION app.ignore_event();
--> ERROR 42501: permission denied for table events_1
CREATE INDEX ON app.events (id);
--> CREATE INDEX
ALTER TABLE app.events DETACH PARTITION app.events_1;
--> ALTER TABLE
RESET ROLE;
--> RESET
SET ROLE reader;
--> SET
EXPLAIN SELECT public.get_secret();
--> ERROR 42501: permission denied for function get_secret
EXPLAIN ANALYZE SELECT public.add_secret(n) FROM generate_series(1, 0) n;
--> ERROR 42501: permission denied for function add_secret
RESET ROLE;
--> RESET
