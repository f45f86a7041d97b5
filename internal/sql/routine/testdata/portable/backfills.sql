-- An index build runs the functions of a table as its owner, and undoes their settings.
CREATE ROLE tenant
--> CREATE ROLE
CREATE TABLE secret (word text)
--> CREATE TABLE
INSERT INTO secret VALUES ('hidden')
--> INSERT 0 1
GRANT ALL ON SCHEMA public TO tenant
--> GRANT
SET ROLE tenant
--> SET
CREATE TABLE item (id int PRIMARY KEY, name text $LOCALITY
--> CREATE TABLE
INSERT INTO item VALUES (1, 'a'), (2, 'b'), (3, 'c')
--> INSERT 0 3
CREATE FUNCTION read_secret(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN (SELECT word FROM public.secret); END'
--> CREATE FUNCTION
CREATE FUNCTION report_user(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RAISE ''user %'', current_user; END'
--> CREATE FUNCTION
CREATE FUNCTION change_setting(name text, value text) RETURNS text LANGUAGE plpgsql IMMUTABLE
  AS 'BEGIN RETURN set_config(name, value, false); END'
--> CREATE FUNCTION
RESET ROLE
--> RESET
CREATE INDEX ON item (read_secret(name))
--> ERROR 42501: permission denied for table secret
CREATE INDEX ON item (report_user(name))
--> ERROR P0001: user tenant
CREATE INDEX ON item (id) WHERE report_user(name) = ''
--> ERROR P0001: user tenant
BEGIN
--> BEGIN
CREATE INDEX ON item (report_user(name))
--> ERROR P0001: user tenant
ROLLBACK
--> ROLLBACK
BEGIN
--> BEGIN
CREATE INDEX ON item (change_setting('search_path', name))
--> CREATE INDEX
SELECT current_setting('search_path'), current_user = 'tenant'
--> "$user", public | f
ROLLBACK
--> ROLLBACK

-- The expressions of the statement itself have the privileges of its user.
ALTER TABLE item ALTER name TYPE text USING read_secret(name)
--> ALTER TABLE
CREATE FUNCTION draw_secret() RETURNS text LANGUAGE sql AS 'SELECT word FROM secret'
--> CREATE FUNCTION
ALTER TABLE item ADD drawn text DEFAULT draw_secret()
--> ALTER TABLE
SELECT id, name, drawn FROM item ORDER BY id
--> 1 | hidden | hidden
--> 2 | hidden | hidden
--> 3 | hidden | hidden

-- Functions of a backfill can read tables, including the one that changes.
CREATE TABLE rate (id int PRIMARY KEY, factor int $LOCALITY
--> CREATE TABLE
INSERT INTO rate SELECT i, i * 10 FROM generate_series(1, 3000) i
--> INSERT 0 3000
CREATE TABLE price (id int PRIMARY KEY, amount int $LOCALITY
--> CREATE TABLE
INSERT INTO price SELECT i, i FROM generate_series(1, 3000, 7) i
--> INSERT 0 429
CREATE FUNCTION get_factor(key int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT factor FROM public.rate WHERE id = key'
--> CREATE FUNCTION
CREATE FUNCTION get_amount(key int) RETURNS int LANGUAGE sql STABLE AS 'SELECT amount FROM public.price WHERE id = key'
--> CREATE FUNCTION
CREATE UNIQUE INDEX price_factor ON price (get_factor(amount))
--> CREATE INDEX
SELECT id FROM price WHERE get_factor(amount) = 150
--> 15
ALTER TABLE price ADD CHECK (get_factor(id) < 100)
--> ERROR 23514: check constraint "price_id_check" of relation "price" is violated by some row
ALTER TABLE price ADD CHECK (get_amount(id + 7) IS DISTINCT FROM amount)
--> ALTER TABLE
ALTER TABLE price ADD total int GENERATED ALWAYS AS (get_factor(id) + 1) STORED
--> ALTER TABLE
BEGIN
--> BEGIN
UPDATE rate SET factor = -1 WHERE id = 2
--> UPDATE 1
INSERT INTO price VALUES (2, 2)
--> INSERT 0 1
ALTER TABLE price ADD CHECK (get_factor(id) > 0)
--> ERROR 23514: check constraint "price_id_check" of relation "price" is violated by some row
ROLLBACK
--> ROLLBACK
CREATE TABLE audit (id serial PRIMARY KEY)
--> CREATE TABLE
CREATE FUNCTION add_audit() RETURNS int LANGUAGE sql AS 'INSERT INTO audit DEFAULT VALUES RETURNING id'
--> CREATE FUNCTION
ALTER TABLE price ADD audit_id int DEFAULT add_audit()
--> ALTER TABLE
SELECT count(*), count(DISTINCT audit_id), sum(total), (SELECT count(*) FROM audit) FROM price
--> 429 | 429 | 6431139 | 429
