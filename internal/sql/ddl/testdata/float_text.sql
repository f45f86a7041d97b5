-- No result depends on whether an index on the text of a float exists. PostgreSQL's do.
CREATE TABLE samples (id int PRIMARY KEY, f float8);
--> CREATE TABLE
CREATE INDEX ON samples ((f::text));
--> CREATE INDEX
CREATE INDEX ON samples (('x' || f));
--> CREATE INDEX
CREATE INDEX ON samples (f) WHERE length(f::text) > 5;
--> CREATE INDEX
INSERT INTO samples VALUES (1, 0.30000000000000004), (2, 0.30000000000000004);
--> INSERT 0 2
PREPARE find (text) AS SELECT id FROM samples WHERE f::text = $1 ORDER BY id;
--> PREPARE
EXECUTE find ('0.30000000000000004');
--> 1
--> 2
SET extra_float_digits = 0;
--> SET
INSERT INTO samples VALUES (3, 0.30000000000000004) RETURNING f::text;
--> 0.3
--> INSERT 0 1
DELETE FROM samples WHERE id = 1;
--> DELETE 1
EXECUTE find ('0.3');
--> 2
--> 3
RESET extra_float_digits;
--> RESET
EXECUTE find ('0.30000000000000004');
--> 2
--> 3
EXECUTE find ('0.3');
--> SELECT 0
SELECT id FROM samples WHERE 'x' || f = 'x0.30000000000000004' ORDER BY id;
--> 2
--> 3
SELECT id FROM samples WHERE f = 0.30000000000000004 AND length(f::text) > 5 ORDER BY id;
--> 2
--> 3

-- Each update computes a generated column again, so its value must not depend on the writer either.
CREATE TABLE labels (f float8, n int, label text GENERATED ALWAYS AS (f::text) STORED);
--> CREATE TABLE
INSERT INTO labels VALUES (0.30000000000000004);
--> INSERT 0 1
SET extra_float_digits = 0;
--> SET
UPDATE labels SET n = 1 RETURNING label, f::text;
--> 0.30000000000000004 | 0.3
--> UPDATE 1
