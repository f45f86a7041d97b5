-- A literal keeps its meaning as a default.
CREATE TABLE delays (id int PRIMARY KEY, delay interval minute DEFAULT '30', timeout interval DEFAULT '2'::interval hour)
--> CREATE TABLE
INSERT INTO delays (id) VALUES (1)
--> INSERT 0 1
ALTER TABLE delays ADD COLUMN grace interval hour DEFAULT '2'
--> ALTER TABLE
ALTER TABLE delays ALTER delay SET DEFAULT '45'
--> ALTER TABLE
INSERT INTO delays (id) VALUES (2)
--> INSERT 0 1
SELECT * FROM delays ORDER BY id
--> 1 | 00:30:00 | 02:00:00 | 02:00:00
--> 2 | 00:45:00 | 02:00:00 | 02:00:00
SET extra_float_digits = 0
--> SET
CREATE TABLE ratios (id int PRIMARY KEY, ratio float8 DEFAULT '0.12345678901234567', list real[] DEFAULT '{0.12345678}')
--> CREATE TABLE
RESET extra_float_digits
--> RESET
INSERT INTO ratios (id) VALUES (1) RETURNING *
--> 1 | 0.12345678901234566 | {0.12345678}
--> INSERT 0 1
CREATE TABLE audit (id int PRIMARY KEY, source regclass DEFAULT 'ratios' CHECK (source IN ('ratios', 'delays')))
--> CREATE TABLE
CREATE VIEW ratio_audit AS SELECT id FROM audit WHERE source IN ('ratios', 'delays')
--> CREATE VIEW
ALTER TABLE ratios RENAME TO rates
--> ALTER TABLE
INSERT INTO audit (id) VALUES (1) RETURNING source
--> rates
--> INSERT 0 1
SELECT * FROM ratio_audit
--> 1
SELECT column_default FROM information_schema.columns WHERE table_name = 'audit' AND column_name = 'source'
--> 'rates'::regclass

-- A stored literal that is compared with several types keeps its value in each.
CREATE TABLE offers (id int PRIMARY KEY, start_date date, end_time timestamp CHECK ('01/02/2020 12:00' NOT IN (start_date + 1, end_time)))
--> CREATE TABLE
INSERT INTO offers VALUES (1, '2020-01-02', '2020-01-02 00:00'), (2, '2020-01-02', '2020-01-02 15:00'), (3, '2020-01-03', '2020-01-02 14:00')
--> INSERT 0 3
CREATE VIEW offer_states AS SELECT id, '01/02/2020 14:00' BETWEEN start_date AND end_time AS a, '01/02/2020 14:00' NOT BETWEEN SYMMETRIC start_date - 1 AND end_time AS b, '01/02/2020 14:00' IN (start_date + 1, end_time, 'x') AS c FROM offers
--> CREATE VIEW
SELECT * FROM offer_states ORDER BY id
--> 1 | f | t | f
--> 2 | t | f | f
--> 3 | f | f | t

-- Uncorrelated subqueries in the list get a common type. Correlated ones keep their own.
CREATE VIEW offer_bounds AS SELECT '01/02/2020 14:00' IN ((SELECT min(start_date) FROM offers), (SELECT min(end_time) FROM offers)) AS a, '01/02/2020 14:00' IN ((SELECT start_date), (SELECT end_time)) AS b FROM offers WHERE id = 3
--> CREATE VIEW
SELECT * FROM offer_bounds
--> f | t

-- GROUP BY and ORDER BY may repeat such a list.
CREATE VIEW offer_groups AS SELECT '01/02/2020' IN (start_date, date '2020-01-03', date '2020-01-02') AS a, count(*) FROM offers GROUP BY '01/02/2020' IN (start_date, date '2020-01-03', date '2020-01-02')
--> CREATE VIEW
SELECT * FROM offer_groups
--> t | 3
CREATE VIEW offer_matches AS SELECT DISTINCT '01/02/2020' IN (start_date, date '2020-01-03', date '2020-01-02') AS a FROM offers ORDER BY '01/02/2020' IN (start_date, date '2020-01-03', date '2020-01-02')
--> CREATE VIEW
SELECT * FROM offer_matches
--> t

-- The elements of a regclass[] literal follow a rename.
CREATE TABLE feeds (id int PRIMARY KEY, sources regclass[] DEFAULT '{offers,NULL,pg_class}', targets regclass[] DEFAULT '{offers}'::regclass[], others regclass[] DEFAULT '{}')
--> CREATE TABLE
ALTER TABLE offers RENAME TO deals
--> ALTER TABLE
INSERT INTO feeds (id) VALUES (1) RETURNING *
--> 1 | {deals,NULL,pg_class} | {deals} | {}
--> INSERT 0 1
SELECT column_default FROM information_schema.columns WHERE table_name = 'feeds' AND column_name = 'others'
--> '{}'::regclass[]

-- They do so in any shape, and are no dependencies.
CREATE TABLE "watched, 'one'" (id int)
--> CREATE TABLE
CREATE SEQUENCE watched_ids
--> CREATE SEQUENCE
CREATE VIEW watchers AS SELECT '{"\"watched, ''one''\""}'::regclass[] AS tables, '[0:0][1:2]={{deals,watched_ids}}'::regclass[] AS grid, ARRAY['deals'::regclass] = '{deals}' AS is_listed
--> CREATE VIEW
CREATE TABLE watches (id int PRIMARY KEY, targets regclass[] DEFAULT '{{watched_ids},{deals}}' CHECK (targets <> '{watched_ids}'))
--> CREATE TABLE
ALTER TABLE deals RENAME TO bargains
--> ALTER TABLE
TABLE watchers
--> {"\"watched, 'one'\""} | [0:0][1:2]={{bargains,watched_ids}} | t
SELECT column_default FROM information_schema.columns WHERE table_name = 'watches' AND column_name = 'targets'
--> '{{watched_ids},{bargains}}'::regclass[]
SELECT substring(pg_get_viewdef('watchers') FROM '\{".*"\}'), pg_get_viewdef('watchers') LIKE '%''{bargains}''::regclass[]%'
--> {"\"watched, ''one''\""} | t
DROP TABLE "watched, 'one'"
--> DROP TABLE
DROP SEQUENCE watched_ids
--> DROP SEQUENCE
SELECT tables::text ~ '^\{\d+\}$', grid[0][1] FROM watchers
--> t | bargains
INSERT INTO watches (id) VALUES (1) RETURNING targets[2][1]
--> bargains
--> INSERT 0 1
