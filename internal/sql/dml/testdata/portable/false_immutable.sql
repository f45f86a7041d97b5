-- A row takes its index entries with it, although a function that is declared immutable now gives other results.
CREATE FUNCTION shift(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + current_setting(''test.shift'')::int; END'
--> CREATE FUNCTION
CREATE TABLE days (id int PRIMARY KEY, day int, note text $LOCALITY
--> CREATE TABLE
CREATE UNIQUE INDEX ON days (shift(day)) INCLUDE (note)
--> CREATE INDEX
SET test.shift = 0
--> SET
INSERT INTO days (id, day) SELECT n, n FROM generate_series(1, 12) n
--> INSERT 0 12
-- The computed key of the row is absent, or belongs to another row.
SET test.shift = 100
--> SET
DELETE FROM days WHERE id IN (1, 2)
--> DELETE 2
SET test.shift = 3
--> SET
DELETE FROM days WHERE id IN (3, 4, 7)
--> DELETE 3
-- The function fails.
SET test.shift = 'x'
--> SET
DELETE FROM days WHERE id = 12
--> DELETE 1
SET test.shift = 0
--> SET
SELECT array_agg(id ORDER BY id) FROM days WHERE shift(day) > 0
--> {5,6,8,9,10,11}
INSERT INTO days (id, day) VALUES (1, 1), (2, 2), (3, 3), (4, 4), (7, 7), (12, 12) ON CONFLICT (shift(day)) DO NOTHING
--> INSERT 0 6
INSERT INTO days (id, day) VALUES (13, 6)
--> ERROR 23505: duplicate key value violates unique constraint "days_shift_note_idx"
--> Key (shift(day))=(6) already exists.
-- Updates leave one entry, with the new values.
SET test.shift = 3
--> SET
UPDATE days SET day = 50 WHERE id = 5
--> UPDATE 1
UPDATE days SET day = 3 WHERE id = 3
--> UPDATE 1
UPDATE days SET day = 60, id = 31 WHERE id = 1
--> UPDATE 1
SET test.shift = 0
--> SET
SELECT array_agg(id ORDER BY id) FROM days WHERE shift(day) > 0
--> {2,3,4,5,6,7,8,9,10,11,12,31}
INSERT INTO days (id, day) VALUES (14, 5), (15, 1)
--> INSERT 0 2
INSERT INTO days (id, day) VALUES (16, 8)
--> ERROR 23505: duplicate key value violates unique constraint "days_shift_note_idx"
--> Key (shift(day))=(8) already exists.

-- Likewise for a predicate, an index that is not unique, and an inverted one.
CREATE TABLE names (id int PRIMARY KEY, name text, rank int $LOCALITY
--> CREATE TABLE
CREATE UNIQUE INDEX ON names (lower(name)) WHERE shift(rank) > 0
--> CREATE INDEX
CREATE INDEX ON names (shift(rank))
--> CREATE INDEX
CREATE INDEX ON names USING gin ((ARRAY[shift(id)]))
--> CREATE INDEX
INSERT INTO names (id, name, rank) VALUES (1, 'a', 1), (4, 'b', 1), (7, 'b', -1)
--> INSERT 0 3
SET test.shift = -5
--> SET
DELETE FROM names WHERE id = 1
--> DELETE 1
SET test.shift = 5
--> SET
DELETE FROM names WHERE id = 7
--> DELETE 1
SET test.shift = 0
--> SET
SELECT id FROM names WHERE ARRAY[shift(id)] && '{1,4,7}'
--> 4
INSERT INTO names (id, name, rank) VALUES (1, 'a', 2)
--> INSERT 0 1
INSERT INTO names (id, name, rank) VALUES (10, 'b', 2)
--> ERROR 23505: duplicate key value violates unique constraint "names_lower_idx"
--> Key (lower(name))=(b) already exists.
SELECT id FROM names WHERE shift(rank) > -9 ORDER BY id
--> 1
--> 4

-- A constraint that a domain gets later does not keep a row from being deleted.
CREATE DOMAIN quantity AS int
--> CREATE DOMAIN
CREATE TABLE lines (id int PRIMARY KEY, amount int $LOCALITY
--> CREATE TABLE
CREATE UNIQUE INDEX ON lines ((amount::quantity))
--> CREATE INDEX
INSERT INTO lines (id, amount) VALUES (1, -1), (2, -2)
--> INSERT 0 2
ALTER DOMAIN quantity ADD CONSTRAINT positive CHECK (VALUE > 0)
--> ALTER DOMAIN
DELETE FROM lines WHERE id = 1
--> DELETE 1
UPDATE lines SET amount = 2 WHERE id = 2
--> UPDATE 1
ALTER DOMAIN quantity DROP CONSTRAINT positive
--> ALTER DOMAIN
INSERT INTO lines (id, amount) VALUES (3, -1), (4, -2)
--> INSERT 0 2

-- The computed key of the second row is the new key of the first, and is not free for the third.
TRUNCATE days; INSERT INTO days (id, day) VALUES (1, 0), (4, 5), (7, 10)
--> TRUNCATE TABLE
SET test.shift = 1
--> SET
DO $$ BEGIN UPDATE days SET day = CASE id WHEN 4 THEN 20 ELSE 5 END; EXCEPTION WHEN unique_violation THEN RAISE NOTICE 'duplicate'; END $$
--> NOTICE: duplicate
--> DO

-- The key of a row that the predicate excludes may fail with any SQLSTATE.
CREATE FUNCTION is_word(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT $1 ~ '^\w+$' $$
--> CREATE FUNCTION
CREATE TABLE searches (id int PRIMARY KEY, query text, hit_count int)
--> CREATE TABLE
CREATE INDEX ON searches (to_tsquery('simple', query)) WHERE is_word(query)
--> CREATE INDEX
INSERT INTO searches VALUES (1, 'shoe', 0), (2, 'red shoe', 0)
--> INSERT 0 2
UPDATE searches SET hit_count = 1
--> UPDATE 2
DELETE FROM searches WHERE id = 2
--> DELETE 1

-- So may a key that depends on a setting.
CREATE FUNCTION extend_query(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT to_tsquery('simple', $1 || current_setting('test.suffix'))::text $$
--> CREATE FUNCTION
SET test.suffix = 's'
--> SET
TRUNCATE searches
--> TRUNCATE TABLE
CREATE UNIQUE INDEX ON searches (extend_query(query))
--> CREATE INDEX
INSERT INTO searches VALUES (1, 'shoe', 0)
--> INSERT 0 1
SET test.suffix = ' &'
--> SET
DELETE FROM searches
--> DELETE 1
SET test.suffix = 's'
--> SET
INSERT INTO searches VALUES (3, 'shoe', 0)
--> INSERT 0 1
