CREATE TABLE sale (id int PRIMARY KEY, item text, amount numeric $LOCALITY
--> CREATE TABLE
INSERT INTO sale VALUES (1, 'a', 1.5), (2, 'a', 2), (3, 'b', 4), (4, NULL, 1)
--> INSERT 0 4
CREATE MATERIALIZED VIEW total (name) AS SELECT item, sum(amount) AS amount, count(*) FROM sale GROUP BY item
--> SELECT 3
CREATE MATERIALIZED VIEW IF NOT EXISTS total AS SELECT 1
--> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW total AS SELECT 1
--> ERROR 42P07: relation "total" already exists
INSERT INTO sale VALUES (5, 'c', 8)
--> INSERT 0 1
SELECT * FROM total ORDER BY name
--> a | 3.5 | 2
--> b | 4 | 1
--> NULL | 1 | 1
REFRESH MATERIALIZED VIEW total
--> REFRESH MATERIALIZED VIEW
SELECT t FROM total t ORDER BY name
--> (a,3.5,2)
--> (b,4,1)
--> (c,8,1)
--> (,1,1)

-- Only a refresh changes it.
INSERT INTO total VALUES ('x')
--> ERROR 42809: cannot change materialized view "total"
UPDATE total SET amount = 0
--> ERROR 42809: cannot change materialized view "total"
DELETE FROM total
--> ERROR 42809: cannot change materialized view "total"
COPY total FROM STDIN
--> ERROR 42809: cannot copy to materialized view "total"
TRUNCATE total
--> ERROR 42809: "total" is not a table
SELECT * FROM total FOR UPDATE
--> ERROR 42809: cannot lock rows in materialized view "total"
BEGIN
--> BEGIN
LOCK total
--> ERROR 42809: cannot lock relation "total"
ROLLBACK
--> ROLLBACK
DROP TABLE total
--> ERROR 42809: "total" is not a table
DROP VIEW total
--> ERROR 42809: "total" is not a view
DROP MATERIALIZED VIEW sale
--> ERROR 42809: "sale" is not a materialized view
REFRESH MATERIALIZED VIEW sale
--> ERROR 0A000: "sale" is not a materialized view
CREATE OR REPLACE VIEW total AS SELECT 1
--> ERROR 42809: "total" is not a view
CREATE TRIGGER t BEFORE UPDATE ON total FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
--> ERROR 42809: relation "total" cannot have triggers
CREATE PUBLICATION totals FOR TABLE total
--> ERROR 22023: cannot add relation "total" to publication
CREATE FUNCTION get_state(statement text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
--> CREATE FUNCTION
SELECT get_state(s) FROM unnest(ARRAY['ALTER TABLE total ADD extra int', 'ALTER MATERIALIZED VIEW total ALTER amount SET NOT NULL',
  'ALTER TABLE total ENABLE ROW LEVEL SECURITY', 'CREATE TABLE child (name text REFERENCES total (name))',
  'CREATE MATERIALIZED VIEW other AS WITH d AS (DELETE FROM sale RETURNING id) TABLE d', 'CREATE UNLOGGED MATERIALIZED VIEW other AS SELECT 1',
  'CREATE MATERIALIZED VIEW other (a, b) AS SELECT 1', 'CREATE MATERIALIZED VIEW other AS SELECT 1 AS a, 2 AS a',
  'ALTER MATERIALIZED VIEW total SET (fillfactor = 50), ALTER amount SET STATISTICS 10', 'REFRESH MATERIALIZED VIEW total', 'ANALYZE total']) s
--> 42809
--> 42809
--> 42809
--> 42809
--> 0A000
--> 0A000
--> 42601
--> 42701
--> ok
--> ok
--> ok
BEGIN READ ONLY
--> BEGIN
REFRESH MATERIALIZED VIEW total
--> ERROR 25006: cannot execute REFRESH MATERIALIZED VIEW in a read-only transaction
ROLLBACK
--> ROLLBACK

-- WITH NO DATA.
REFRESH MATERIALIZED VIEW total WITH NO DATA
--> REFRESH MATERIALIZED VIEW
SELECT * FROM total
--> ERROR 55000: materialized view "total" has not been populated
CREATE VIEW best AS SELECT name FROM total ORDER BY amount DESC LIMIT 1
--> CREATE VIEW
TABLE best
--> ERROR 55000: materialized view "total" has not been populated
CREATE MATERIALIZED VIEW ranking AS TABLE best
--> ERROR 55000: materialized view "total" has not been populated
CREATE MATERIALIZED VIEW ranking AS SELECT *, 1 / (SELECT count(*) - 5 FROM sale) AS failure FROM best WITH NO DATA
--> CREATE MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> ERROR 0A000: CONCURRENTLY cannot be used when the materialized view is not populated
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews ORDER BY 1
--> ranking | f | f
--> total | f | f
BEGIN
--> BEGIN
REFRESH MATERIALIZED VIEW total
--> REFRESH MATERIALIZED VIEW
TABLE best
--> c
ROLLBACK
--> ROLLBACK
TABLE best
--> ERROR 55000: materialized view "total" has not been populated
REFRESH MATERIALIZED VIEW total
--> REFRESH MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW ranking
--> ERROR 22012: division by zero

-- Indexes and CONCURRENTLY.
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> ERROR 55000: cannot refresh materialized view "public.total" concurrently
CREATE UNIQUE INDEX ON total (count)
--> ERROR 23505: could not create unique index "total_count_idx"
--> Key (count)=(1) is duplicated.
CREATE UNIQUE INDEX ON total (upper(name))
--> CREATE INDEX
CREATE UNIQUE INDEX partial ON total (name) WHERE amount > 0
--> CREATE INDEX
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> ERROR 55000: cannot refresh materialized view "public.total" concurrently
CREATE UNIQUE INDEX by_name ON total (name)
--> CREATE INDEX
CREATE INDEX by_amount ON total (amount)
--> CREATE INDEX
REFRESH MATERIALIZED VIEW CONCURRENTLY total WITH NO DATA
--> ERROR 42601: CONCURRENTLY and WITH NO DATA options cannot be used together
UPDATE sale SET amount = CASE id WHEN 1 THEN 1.50 ELSE amount END, item = replace(item, 'b', 'd')
--> UPDATE 5
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> REFRESH MATERIALIZED VIEW
SELECT * FROM total ORDER BY name
--> a | 3.50 | 2
--> c | 8 | 1
--> d | 4 | 1
--> NULL | 1 | 1
SELECT name FROM total WHERE amount = 4
--> d
BEGIN
--> BEGIN
DELETE FROM sale WHERE id > 2
--> DELETE 3
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> REFRESH MATERIALIZED VIEW
INSERT INTO sale VALUES (6, 'a', 1)
--> INSERT 0 1
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> REFRESH MATERIALIZED VIEW
SELECT * FROM total ORDER BY name
--> a | 4.50 | 3
ROLLBACK
--> ROLLBACK
INSERT INTO sale VALUES (6, 'A', 1)
--> INSERT 0 1
REFRESH MATERIALIZED VIEW CONCURRENTLY total
--> ERROR 23505: duplicate key value violates unique constraint "total_upper_idx"
--> Key (upper(name))=(A) already exists.
SELECT get_state('REFRESH MATERIALIZED VIEW total')
--> 23505
SELECT count(*) FROM total
--> 4
DELETE FROM sale WHERE id = 6
--> DELETE 1
CREATE MATERIALIZED VIEW copies AS SELECT NULL::int AS key, json_build_array(item) AS document FROM sale
--> SELECT 5
CREATE UNIQUE INDEX ON copies (key)
--> CREATE INDEX
DROP MATERIALIZED VIEW copies
--> DROP MATERIALIZED VIEW
CREATE FUNCTION refresh_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN REFRESH MATERIALIZED VIEW CONCURRENTLY total; RETURN NULL; END $$
--> CREATE FUNCTION
CREATE TRIGGER refresh AFTER INSERT ON sale EXECUTE FUNCTION refresh_total()
--> CREATE TRIGGER
INSERT INTO sale VALUES (7, 'e', 9)
--> INSERT 0 1
TABLE best
--> e
CREATE OR REPLACE FUNCTION refresh_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN REFRESH MATERIALIZED VIEW total; RETURN NULL; END $$
--> CREATE FUNCTION
INSERT INTO sale VALUES (8, 'f', 10)
--> INSERT 0 1
TABLE best
--> f
DROP TRIGGER refresh ON sale
--> DROP TRIGGER
SELECT get_state('REFRESH MATERIALIZED VIEW CONCURRENTLY total') FROM total LIMIT 1
--> 55006

-- Catalogs.
COMMENT ON MATERIALIZED VIEW total IS 'per item'
--> COMMENT
COMMENT ON COLUMN total.name IS 'of the item'
--> COMMENT
SELECT relkind, relispopulated, relhasrules, relnatts, reloptions, obj_description(oid), col_description(oid, 1) FROM pg_class WHERE relname = 'total'
--> m | t | t | 3 | {fillfactor=50} | per item | of the item
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1
--> best
--> sale
SELECT count(*) FROM pg_tables WHERE tablename = 'total'
--> 0
SELECT indexname FROM pg_indexes WHERE tablename = 'total' ORDER BY 1
--> by_amount
--> by_name
--> partial
--> total_upper_idx
CREATE PUBLICATION everything FOR ALL TABLES
--> CREATE PUBLICATION
SELECT tablename FROM pg_publication_tables
--> sale
DROP PUBLICATION everything
--> DROP PUBLICATION

-- Dependencies.
ALTER TABLE sale RENAME TO purchase
--> ALTER TABLE
ALTER TABLE purchase RENAME amount TO price
--> ALTER TABLE
ALTER MATERIALIZED VIEW total RENAME TO summary
--> ALTER MATERIALIZED VIEW
ALTER MATERIALIZED VIEW summary RENAME amount TO revenue
--> ALTER MATERIALIZED VIEW
CREATE SCHEMA reports
--> CREATE SCHEMA
ALTER MATERIALIZED VIEW summary SET SCHEMA reports
--> ALTER MATERIALIZED VIEW
CREATE MATERIALIZED VIEW everything AS SELECT * FROM purchase
--> SELECT 7
ALTER TABLE purchase ADD note text
--> ALTER TABLE
REFRESH MATERIALIZED VIEW everything
--> REFRESH MATERIALIZED VIEW
SELECT to_jsonb(e) - 'region' FROM everything e WHERE id = 1
--> {"id": 1, "item": "a", "price": 1.50}
REFRESH MATERIALIZED VIEW reports.summary
--> REFRESH MATERIALIZED VIEW
SELECT revenue FROM reports.summary JOIN best USING (name)
--> 10
SELECT get_state(s) FROM unnest(ARRAY['DROP TABLE purchase', 'ALTER TABLE purchase DROP price', 'ALTER TABLE purchase ALTER price TYPE float8',
  'DROP MATERIALIZED VIEW reports.summary', 'ALTER TABLE purchase DROP note']) s
--> 2BP01
--> 2BP01
--> 0A000
--> 2BP01
--> ok
CREATE TYPE mood AS ENUM ('good', 'bad')
--> CREATE TYPE
CREATE FUNCTION double(int) RETURNS int LANGUAGE sql RETURN 2 * $1
--> CREATE FUNCTION
CREATE MATERIALIZED VIEW typed AS SELECT 'bad'::mood AS mood, double(2)
--> SELECT 1
ALTER TYPE mood RENAME TO state
--> ALTER TYPE
ALTER TYPE state RENAME VALUE 'bad' TO 'poor'
--> ALTER TYPE
ALTER FUNCTION double RENAME TO twice
--> ALTER FUNCTION
TABLE typed
--> poor | 4
REFRESH MATERIALIZED VIEW typed
--> REFRESH MATERIALIZED VIEW
TABLE typed
--> poor | 4
SELECT get_state('DROP FUNCTION twice'), get_state('DROP TYPE state')
--> 2BP01 | 2BP01
DROP TYPE state CASCADE
--> DROP TYPE
DROP TABLE purchase CASCADE
--> DROP TABLE
SELECT count(*) FROM pg_class WHERE relkind = 'm'
--> 0
DROP MATERIALIZED VIEW IF EXISTS typed
--> DROP MATERIALIZED VIEW

-- The query runs with the privileges of the owner.
CREATE ROLE analyst
--> CREATE ROLE
CREATE ROLE viewer
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO analyst
--> GRANT
CREATE TABLE secret AS SELECT 1 AS code
--> SELECT 1
SET ROLE analyst
--> SET
CREATE MATERIALIZED VIEW leak AS TABLE secret
--> ERROR 42501: permission denied for table secret
CREATE MATERIALIZED VIEW leak AS SELECT code, current_user::text AS name FROM secret WITH NO DATA
--> CREATE MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW leak
--> ERROR 42501: permission denied for table secret
RESET ROLE
--> RESET
REFRESH MATERIALIZED VIEW leak
--> ERROR 42501: permission denied for table secret
GRANT SELECT ON secret TO analyst
--> GRANT
REFRESH MATERIALIZED VIEW leak
--> REFRESH MATERIALIZED VIEW
TABLE leak
--> 1 | analyst
CREATE UNIQUE INDEX ON leak (code)
--> CREATE INDEX
INSERT INTO secret VALUES (2)
--> INSERT 0 1
REFRESH MATERIALIZED VIEW CONCURRENTLY leak
--> REFRESH MATERIALIZED VIEW
SET ROLE viewer
--> SET
TABLE leak
--> ERROR 42501: permission denied for materialized view leak
RESET ROLE
--> RESET
GRANT SELECT ON ALL TABLES IN SCHEMA public TO viewer
--> GRANT
SET ROLE viewer
--> SET
TABLE leak ORDER BY code
--> 1 | analyst
--> 2 | analyst
SELECT get_state('REFRESH MATERIALIZED VIEW leak'), get_state('REFRESH MATERIALIZED VIEW CONCURRENTLY leak')
--> 42501 | 42501
RESET ROLE
--> RESET
ALTER TABLE secret ENABLE ROW LEVEL SECURITY
--> ALTER TABLE
REFRESH MATERIALIZED VIEW CONCURRENTLY leak
--> REFRESH MATERIALIZED VIEW
TABLE leak
--> SELECT 0
ALTER MATERIALIZED VIEW leak OWNER TO viewer
--> ALTER MATERIALIZED VIEW
DROP OWNED BY viewer
--> DROP OWNED
SELECT to_regclass('leak')
--> NULL
