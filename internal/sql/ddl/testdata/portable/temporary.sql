CREATE FUNCTION get_state(statement text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
--> CREATE FUNCTION
CREATE TABLE item (id int PRIMARY KEY, name text $LOCALITY
--> CREATE TABLE
INSERT INTO item VALUES (1, 'permanent')
--> INSERT 0 1
PREPARE names AS SELECT name FROM item
--> PREPARE
EXECUTE names
--> permanent
SELECT pg_my_temp_schema(), get_state('TABLE pg_temp.item')
--> 0 | 42P01

-- A temporary table hides a permanent one.
BEGIN
--> BEGIN
CREATE TEMP TABLE item (id int, name text)
--> CREATE TABLE
EXECUTE names
--> SELECT 0
ROLLBACK
--> ROLLBACK
EXECUTE names
--> permanent
CREATE TEMP TABLE item (id serial PRIMARY KEY, name text)
--> CREATE TABLE
CREATE TEMP TABLE IF NOT EXISTS item ()
--> CREATE TABLE
CREATE TABLE pg_temp.item ()
--> ERROR 42P07: relation "item" already exists
INSERT INTO item (name) VALUES ('temporary'), ('other')
--> INSERT 0 2
EXECUTE names
--> temporary
--> other
SELECT p.name, t.name FROM public.item p JOIN pg_temp.item t USING (id)
--> permanent | temporary
CREATE UNIQUE INDEX ON item (name)
--> CREATE INDEX
ALTER TABLE item ADD code int DEFAULT random() * 0, ALTER name TYPE varchar(9)
--> ALTER TABLE
INSERT INTO item (name) VALUES ('other')
--> ERROR 23505: duplicate key value violates unique constraint "item_name_idx"
--> Key (name)=(other) already exists.
SELECT count(*) FROM pg_indexes WHERE schemaname = 'public'
--> 1
SET search_path = public, pg_temp
--> SET
EXECUTE names
--> permanent
SET search_path = absent, pg_temp, public
--> SET
CREATE TABLE first_in_path ()
--> CREATE TABLE
RESET search_path
--> RESET
SELECT relname, relkind, relpersistence, pg_table_is_visible(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
--> first_in_path | r | t | t
--> item | r | t | t
--> item_id_seq | S | t | t
--> item_name_idx | i | t | t
--> item_pkey | i | t | t
SELECT table_name, table_type FROM information_schema.tables WHERE table_name = 'item' ORDER BY 2
--> item | BASE TABLE
--> item | LOCAL TEMPORARY
SELECT pg_is_other_temp_schema(pg_my_temp_schema()), current_schema, 'item'::regclass, 'public.item'::regclass, (NULL::pg_temp.item).code
--> f | public | item | public.item | NULL
SELECT current_schemas(true) = ARRAY[pg_my_temp_schema()::regnamespace::text::name, 'pg_catalog', 'public']
--> t
DROP TABLE item, pg_temp.first_in_path
--> DROP TABLE
EXECUTE names
--> permanent

-- Views, sequences, CREATE TABLE AS and SELECT INTO.
CREATE TEMP TABLE copied (key) AS SELECT id, name FROM item WHERE id = 1
--> SELECT 1
SELECT id + 1 AS id INTO TEMP selected FROM item WHERE id = 1 UNION SELECT 7
--> SELECT 2
SELECT * INTO kept FROM selected WHERE id > 2
--> SELECT 1
TABLE kept
--> 7
CREATE TEMP TABLE similar_item (LIKE item INCLUDING ALL)
--> CREATE TABLE
CREATE VIEW copied_view AS SELECT key, item.name FROM copied JOIN item ON id = key
--> CREATE VIEW
CREATE OR REPLACE TEMP VIEW copied_view AS SELECT key, item.name, 1 AS one FROM copied JOIN item ON id = key
--> CREATE VIEW
ALTER TABLE item RENAME name TO title
--> ALTER TABLE
ALTER TABLE copied RENAME TO renamed
--> ALTER TABLE
TABLE copied_view
--> 1 | permanent | 1
CREATE TEMP SEQUENCE counter START 5
--> CREATE SEQUENCE
SELECT nextval('counter'), nextval('pg_temp.counter')
--> 5 | 6
SELECT relname, relpersistence FROM pg_class WHERE relname IN ('copied_view', 'counter', 'kept', 'selected') ORDER BY 1
--> copied_view | t
--> counter | t
--> kept | p
--> selected | t
CREATE TEMP TABLE parent (id int PRIMARY KEY) PARTITION BY RANGE (id)
--> CREATE TABLE
CREATE PUBLICATION everything FOR ALL TABLES
--> CREATE PUBLICATION
SELECT tablename FROM pg_publication_tables ORDER BY 1
--> item
--> kept
UPDATE renamed SET key = 1
--> UPDATE 1
DROP PUBLICATION everything
--> DROP PUBLICATION
SELECT s, get_state(s) FROM unnest(ARRAY['CREATE TEMP TABLE public.bad ()', 'CREATE TABLE bad () ON COMMIT DROP', 'CREATE VIEW public.bad AS TABLE renamed',
  'CREATE TEMP TABLE bad (id int REFERENCES item)', 'CREATE TABLE bad (id int REFERENCES similar_item)', 'CREATE MATERIALIZED VIEW bad AS TABLE copied_view',
  'ALTER TABLE renamed SET SCHEMA public', 'ALTER TABLE item SET SCHEMA pg_temp', 'CREATE TABLE bad PARTITION OF parent DEFAULT',
  'CREATE TEMP TABLE part PARTITION OF parent DEFAULT', 'INSERT INTO parent VALUES (1)', 'CREATE PUBLICATION bad FOR TABLE renamed', 'DROP TABLE item', 'TRUNCATE selected']) s
--> CREATE TEMP TABLE public.bad () | 42P16
--> CREATE TABLE bad () ON COMMIT DROP | 42P16
--> CREATE VIEW public.bad AS TABLE renamed | 42P16
--> CREATE TEMP TABLE bad (id int REFERENCES item) | 42P16
--> CREATE TABLE bad (id int REFERENCES similar_item) | 42P16
--> CREATE MATERIALIZED VIEW bad AS TABLE copied_view | 0A000
--> ALTER TABLE renamed SET SCHEMA public | 0A000
--> ALTER TABLE item SET SCHEMA pg_temp | 0A000
--> CREATE TABLE bad PARTITION OF parent DEFAULT | 42809
--> CREATE TEMP TABLE part PARTITION OF parent DEFAULT | ok
--> INSERT INTO parent VALUES (1) | ok
--> CREATE PUBLICATION bad FOR TABLE renamed | 22023
--> DROP TABLE item | 2BP01
--> TRUNCATE selected | ok

-- DISCARD.
CREATE FUNCTION pg_temp.get_key() RETURNS int LANGUAGE sql AS 'SELECT key FROM renamed'
--> CREATE FUNCTION
BEGIN
--> BEGIN
DISCARD TEMP
--> DISCARD TEMP
SELECT to_regclass('renamed')
--> NULL
ROLLBACK
--> ROLLBACK
SELECT pg_temp.get_key()
--> 1
DISCARD TEMP
--> DISCARD TEMP
SELECT count(*), get_state('SELECT pg_temp.get_key()') FROM pg_class WHERE relnamespace = pg_my_temp_schema()
--> 0 | 42883
DISCARD TEMP
--> DISCARD TEMP
CREATE TEMP TABLE discarded ()
--> CREATE TABLE
DISCARD ALL
--> DISCARD ALL
SELECT to_regclass('discarded')
--> NULL
CREATE TEMP TABLE discarded ()
--> CREATE TABLE

-- ON COMMIT DELETE ROWS.
CREATE TEMP TABLE batch (id int PRIMARY KEY, code text UNIQUE) ON COMMIT DELETE ROWS
--> CREATE TABLE
CREATE TEMP TABLE batch_line (id int REFERENCES batch DEFERRABLE INITIALLY DEFERRED) ON COMMIT DELETE ROWS
--> CREATE TABLE
CREATE TEMP TABLE bad (id int REFERENCES batch)
--> ERROR 0A000: unsupported ON COMMIT and foreign key combination
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'fired'; END $$
--> CREATE FUNCTION
CREATE TRIGGER refuse BEFORE DELETE ON batch FOR EACH ROW EXECUTE FUNCTION refuse()
--> CREATE TRIGGER
INSERT INTO batch VALUES (1, 'a') RETURNING id
--> 1
--> INSERT 0 1
TABLE batch
--> SELECT 0
BEGIN
--> BEGIN
INSERT INTO batch_line VALUES (1)
--> INSERT 0 1
INSERT INTO batch VALUES (1, 'a'), (2, 'b')
--> INSERT 0 2
INSERT INTO kept SELECT id FROM batch
--> INSERT 0 2
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM batch ORDER BY id
--> DECLARE CURSOR
COMMIT
--> COMMIT
FETCH ALL held
--> 1
--> 2
--> FETCH 2
CLOSE held
--> CLOSE CURSOR
SELECT (SELECT count(*) FROM batch WHERE code = 'a'), (SELECT count(*) FROM batch_line), (SELECT count(*) FROM kept)
--> 0 | 0 | 3
INSERT INTO batch_line VALUES (1)
--> ERROR 23503: insert or update on table "batch_line" violates foreign key constraint "batch_line_id_fkey"
--> Key (id)=(1) is not present in table "batch".
CREATE FUNCTION fill_batch() RETURNS bigint LANGUAGE sql AS 'INSERT INTO batch VALUES (3); SELECT count(*) FROM batch'
--> CREATE FUNCTION
SELECT fill_batch()
--> 1
SELECT fill_batch()
--> 1
DO $$ BEGIN INSERT INTO batch VALUES (4); COMMIT; RAISE NOTICE '%', fill_batch(); END $$
--> NOTICE: 1
--> DO
CREATE TEMP TABLE emptied ON COMMIT DELETE ROWS AS SELECT 1
--> SELECT 1
SELECT (SELECT count(*) FROM batch), (SELECT count(*) FROM emptied)
--> 0 | 0

-- ON COMMIT DROP.
CREATE TEMP TABLE staging (id int) ON COMMIT DROP
--> CREATE TABLE
SELECT to_regclass('staging')
--> NULL
BEGIN
--> BEGIN
CREATE TEMP TABLE staging (id serial, title text) ON COMMIT DROP
--> CREATE TABLE
CREATE VIEW staged AS TABLE staging
--> CREATE VIEW
SAVEPOINT before_drop
--> SAVEPOINT
DROP TABLE staging CASCADE
--> DROP TABLE
ROLLBACK TO before_drop
--> ROLLBACK
INSERT INTO staging (title) VALUES ('first'), ('second')
--> INSERT 0 2
MERGE INTO item USING staged s ON item.id = s.id WHEN MATCHED THEN UPDATE SET title = s.title WHEN NOT MATCHED THEN INSERT VALUES (id, title)
--> MERGE 2
COMMIT
--> COMMIT
SELECT to_regclass('staging'), to_regclass('staged'), to_regclass('staging_id_seq'), string_agg(title, ',' ORDER BY id) FROM item
--> NULL | NULL | NULL | first,second
CREATE FUNCTION count_items(minimum int) RETURNS bigint LANGUAGE plpgsql AS $$
  BEGIN
    CREATE TEMP TABLE found_items ON COMMIT DROP AS SELECT id FROM item WHERE id >= minimum;
    RETURN (SELECT count(*) FROM found_items);
  END $$
--> CREATE FUNCTION
SELECT count_items(1)
--> 2
SELECT count_items(2)
--> 1
DO $$ BEGIN EXECUTE 'CREATE TEMP TABLE bound ON COMMIT DROP AS SELECT $1 + 1 AS id' USING 2; RAISE NOTICE '%', (TABLE bound); END $$
--> NOTICE: 3
--> DO
SELECT count_items(1), count_items(2)
--> ERROR 42P07: relation "found_items" already exists
DO $$ BEGIN PERFORM count_items(1); COMMIT; RAISE NOTICE '%', count_items(3); END $$
--> NOTICE: 0
--> DO

-- Privileges.
CREATE ROLE clerk
--> CREATE ROLE
SET ROLE clerk
--> SET
TABLE discarded
--> ERROR 42501: permission denied for table discarded
CREATE TEMP TABLE own AS SELECT 1
--> SELECT 1
TABLE own
--> 1
RESET ROLE
--> RESET
REVOKE TEMPORARY ON DATABASE defaultdb FROM PUBLIC
--> REVOKE
SET ROLE clerk
--> SET
SELECT get_state('CREATE TEMP TABLE refused ()')
--> 42501
TABLE own
--> 1
DISCARD TEMP
--> DISCARD TEMP
RESET ROLE
--> RESET
DROP ROLE clerk
--> DROP ROLE
CREATE MATERIALIZED VIEW restricted AS SELECT 1 AS id, get_state('CREATE TEMP TABLE planted ()') <> 'ok' AS is_refused
--> SELECT 1
CREATE UNIQUE INDEX ON restricted (id)
--> CREATE INDEX
REFRESH MATERIALIZED VIEW CONCURRENTLY restricted
--> REFRESH MATERIALIZED VIEW
SELECT is_refused, to_regclass('planted') FROM restricted
--> t | NULL
