-- A stored expression keeps its parentheses.
CREATE TABLE flags (id int PRIMARY KEY, a bool, b bool, c bool, unknown bool GENERATED ALWAYS AS ((a OR b) IS NULL) STORED, d bool DEFAULT ((true OR NULL) IS NULL));
--> CREATE TABLE
ALTER TABLE flags ADD CONSTRAINT consistent CHECK ((a OR b) IS NOT DISTINCT FROM c);
--> ALTER TABLE
CREATE UNIQUE INDEX one_unknown ON flags (((a AND b) IS NULL)) WHERE (a OR b) IS NULL;
--> CREATE INDEX
CREATE VIEW unknown_flags AS SELECT id, (a OR b) IS NULL AS unknown, (NOT a) IN (b, c) AS listed FROM flags;
--> CREATE VIEW
INSERT INTO flags VALUES (1, true, false, false);
--> ERROR 23514: new row for relation "flags" violates check constraint "consistent"
--> Failing row contains (1, t, f, f, f, f).
INSERT INTO flags VALUES (1, true, false, true), (2, true, false, true), (3, NULL, false, NULL) RETURNING *;
--> 1 | t | f | t | f | f
--> 2 | t | f | t | f | f
--> 3 | NULL | f | NULL | t | f
--> INSERT 0 3
INSERT INTO flags VALUES (4, false, NULL, NULL) ON CONFLICT DO NOTHING;
--> INSERT 0 0
ALTER TABLE flags RENAME a TO renamed;
--> ALTER TABLE
INSERT INTO flags VALUES (5, true, false, false);
--> ERROR 23514: new row for relation "flags" violates check constraint "consistent"
--> Failing row contains (5, t, f, f, f, f).
SELECT * FROM unknown_flags ORDER BY id;
--> 1 | f | t
--> 2 | f | t
--> 3 | t | NULL
CREATE TABLE visits (id int PRIMARY KEY, at timestamp, shift text $LOCALITY;
--> CREATE TABLE
INSERT INTO visits VALUES (1, '2024-01-01 12:00', '+3');
--> INSERT 0 1
ALTER TABLE visits ALTER at TYPE text USING (at AT TIME ZONE ('Etc/GMT' || shift)) AT TIME ZONE 'UTC';
--> ALTER TABLE
SELECT at FROM visits;
--> 2024-01-01 15:00:00
CREATE VIEW spellings AS SELECT 'abc'::text::pg_catalog.bpchar, 't'::boolean, count(*) OVER "W" WINDOW "W" AS ();
--> CREATE VIEW
SELECT bpchar, bool, count FROM spellings;
--> abc | t | 1

-- Expressions that print alike are different expressions.
SELECT bool_or((SELECT (renamed OR b) IS NULL)), bool_or((SELECT renamed OR b IS NULL)) FROM flags WHERE id = 1;
--> f | t
SELECT sum(x.v), sum(y.v) FROM (WITH c AS (SELECT 1 n) SELECT (SELECT n FROM c) v) x, (WITH c AS (SELECT 2 n) SELECT (SELECT n FROM c) v) y;
--> 1 | 2
SELECT sum(x.v), sum(y.v) FROM (VALUES (5, 2), (6, 1)) t (a, b), LATERAL (SELECT (SELECT p - q) v FROM (SELECT a p, b q) s) x, LATERAL (SELECT (SELECT p - q) v FROM (SELECT b p, a q) s) y;
--> 8 | -8
SELECT jsonb_agg(x), jsonb_agg(y) FROM visits, LATERAL (SELECT id AS a) x, LATERAL (SELECT id AS b) y;
--> [{"a": 1}] | [{"b": 1}]

-- Relations that literals name are bound at creation.
CREATE SEQUENCE numbers;
--> CREATE SEQUENCE
CREATE VIEW numbered AS SELECT nextval('numbers'), 'flags'::regclass, 'pg_class'::regclass AS catalog;
--> CREATE VIEW
ALTER SEQUENCE numbers RENAME TO old_numbers;
--> ALTER SEQUENCE
ALTER TABLE flags RENAME TO old_flags;
--> ALTER TABLE
CREATE SEQUENCE numbers START 100;
--> CREATE SEQUENCE
SELECT * FROM numbered;
--> 1 | old_flags | pg_class
DROP SEQUENCE old_numbers;
--> ERROR 2BP01: cannot drop sequence old_numbers because other objects depend on it

-- A literal has no type to index.
CREATE INDEX ON visits (('a' COLLATE "C"));
--> ERROR 42804: collations are not supported by type unknown

-- Names that the deparser would print with another meaning.
CREATE VIEW record_fields AS SELECT * FROM json_to_record('{"a": "xyz", "b": ["uv"]}') AS r (a pg_catalog.bpchar, b pg_catalog.bpchar[])
--> CREATE VIEW
TABLE record_fields
--> xyz | {uv}
CREATE VIEW frame_sums AS SELECT (SELECT sum(n) OVER (ORDER BY n ROWS BETWEEN "unbounded" PRECEDING AND "unbounded" FOLLOWING) FROM generate_series(1, 4) n ORDER BY n LIMIT 1) FROM (SELECT 1 AS unbounded) offsets
--> CREATE VIEW
TABLE frame_sums
--> 3
