-- A conversion has the settings and the catalog of its statement.
CREATE TABLE imports (id int PRIMARY KEY, day text, period interval, ratio float8, source regclass, sources regclass[] $LOCALITY;
--> CREATE TABLE
INSERT INTO imports VALUES (1, '01/02/2020', interval '1 day', 0.12345678901234567, 'imports', '{imports}');
--> INSERT 0 1
SET DateStyle = 'ISO, DMY';
--> SET
SET IntervalStyle = iso_8601;
--> SET
SET extra_float_digits = 0;
--> SET
ALTER TABLE imports ALTER day TYPE date USING day::date, ALTER period TYPE text, ALTER ratio TYPE text;
--> ALTER TABLE
ALTER TABLE imports ALTER source TYPE text;
--> ALTER TABLE
ALTER TABLE imports ALTER sources TYPE text;
--> ALTER TABLE
RESET ALL;
--> RESET
SELECT day, period, ratio, source, sources FROM imports;
--> 2020-02-01 | P1D | 0.123456789012346 | imports | {imports}
ALTER TABLE imports ALTER source TYPE regclass USING source::regclass;
--> ALTER TABLE
SELECT source FROM imports;
--> imports

-- A wider type changes the results of index expressions, predicates and checks.
CREATE TABLE shards (id int PRIMARY KEY, number int $LOCALITY;
--> CREATE TABLE
CREATE UNIQUE INDEX shifted ON shards ((number << 16));
--> CREATE INDEX
CREATE INDEX large ON shards (id) WHERE number << 16 > 1000000000;
--> CREATE INDEX
INSERT INTO shards VALUES (1, 70000);
--> INSERT 0 1
ALTER TABLE shards ALTER number TYPE bigint;
--> ALTER TABLE
SELECT id FROM shards WHERE number << 16 = 4587520000;
--> 1
SELECT id FROM shards WHERE number << 16 > 1000000000;
--> 1
INSERT INTO shards VALUES (2, 70000) ON CONFLICT DO NOTHING;
--> INSERT 0 0
CREATE TABLE masks (id int, number int CHECK (number << 16 < 1000000000) $LOCALITY;
--> CREATE TABLE
INSERT INTO masks VALUES (1, 70000);
--> INSERT 0 1
ALTER TABLE masks ALTER number TYPE bigint;
--> ERROR 23514: check constraint "masks_number_check" of relation "masks" is violated by some row
SELECT 1; ALTER TABLE masks ALTER number TYPE bigint;
--> ERROR 23514: check constraint "masks_number_check" of relation "masks" is violated by some row

-- Keys of different regions that were distinct become equal.
CREATE TABLE words (id int PRIMARY KEY, number int $LOCALITY;
--> CREATE TABLE
CREATE UNIQUE INDEX upper_half ON words (abs(number >> 32));
--> CREATE INDEX
INSERT INTO words VALUES (1, 1), (2, 2);
--> INSERT 0 2
ALTER TABLE words ALTER number TYPE bigint;
--> ERROR 23505: could not create unique index "upper_half"
--> Key (abs(number >> 32))=(0) is duplicated.

-- A stored literal keeps its type.
CREATE TABLE limits (id int, code text CHECK (code > '10'), day date CHECK (day <= '2020-01-01 12:00'), ratio real CHECK (ratio <= '0.1'), n int CHECK (n IN ('1', '2')), label varchar(5) CHECK (label IN ('a', 'b')) $LOCALITY;
--> CREATE TABLE
CREATE INDEX ON limits (id) WHERE day > '2019-01-01 12:00';
--> CREATE INDEX
INSERT INTO limits VALUES (1, '9', '2020-01-01', 0.1, 1, 'a');
--> INSERT 0 1
ALTER TABLE limits ALTER code TYPE int USING code::int + 10;
--> ERROR 42883: operator does not exist: integer > text
ALTER TABLE limits ALTER day TYPE timestamp, ALTER ratio TYPE float8, ALTER n TYPE bigint, ALTER label TYPE text;
--> ALTER TABLE
ALTER TABLE limits ALTER day TYPE timestamp USING day + interval '1 hour';
--> ERROR 23514: check constraint "limits_day_check" of relation "limits" is violated by some row
UPDATE limits SET day = '2019-01-01 06:00', n = 2;
--> UPDATE 1
SELECT id FROM limits WHERE day > '2019-01-01'::date;
--> 1

-- A generated column has no other source than its expression.
CREATE TABLE doubles (id int, twice int GENERATED ALWAYS AS (id * 2) STORED $LOCALITY;
--> CREATE TABLE
INSERT INTO doubles VALUES (1);
--> INSERT 0 1
ALTER TABLE doubles ALTER twice TYPE bigint USING 0;
--> ERROR 42611: cannot specify USING when altering type of generated column
ALTER TABLE doubles ALTER twice TYPE text;
--> ALTER TABLE
SELECT twice FROM doubles;
--> 2

-- ON CONFLICT still matches an index with a literal after a change between date and timestamp.
CREATE TABLE prices (id int PRIMARY KEY, sku int, end_date date, end_time timestamp CHECK (end_time <> '2020-01-01 12:00'));
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices (sku) WHERE end_date = '9999-12-31';
--> CREATE INDEX
CREATE UNIQUE INDEX ON prices (sku) WHERE end_time = '9999-12-31';
--> CREATE INDEX
CREATE UNIQUE INDEX ON prices (sku, coalesce(end_date, 'infinity'));
--> CREATE INDEX
ALTER TABLE prices ALTER end_date TYPE timestamp, ALTER end_time TYPE date;
--> ALTER TABLE
INSERT INTO prices VALUES (1, 1, '9999-12-31', '9999-12-31') ON CONFLICT (sku) WHERE end_date = '9999-12-31' DO NOTHING;
--> INSERT 0 1
INSERT INTO prices VALUES (2, 1, NULL, '9999-12-31') ON CONFLICT (sku) WHERE end_time = '9999-12-31' DO NOTHING;
--> INSERT 0 0
INSERT INTO prices VALUES (2, 1, '9999-12-31', '2020-01-01') ON CONFLICT (sku, coalesce(end_date, 'infinity')) DO NOTHING;
--> INSERT 0 0
