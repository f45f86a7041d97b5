-- The fields of an interval type decide the unit of a literal.
SET TimeZone = 'UTC'
--> SET
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz)
--> CREATE TABLE
INSERT INTO events VALUES (1, now() - interval '1 hour')
--> INSERT 0 1
DELETE FROM events WHERE created_at < now() - '30'::interval day
--> DELETE 0
CREATE TABLE terms (id int PRIMARY KEY, days interval day, duration interval minute to second, list interval day[])
--> CREATE TABLE
INSERT INTO terms VALUES (1, '5', '1:30', '{5}') RETURNING *
--> 1 | 5 days | 00:01:30 | {00:00:00}
--> INSERT 0 1
INSERT INTO terms VALUES (2, '6', '2:30', ARRAY['6']::interval day[]), (3, '7', '3:30', NULL) RETURNING *
--> 2 | 6 days | 00:02:30 | {"6 days"}
--> 3 | 7 days | 00:03:30 | NULL
--> INSERT 0 2
INSERT INTO terms SELECT 4, '8', '4:30' RETURNING *
--> 4 | 8 days | 00:04:30 | NULL
--> INSERT 0 1
UPDATE terms SET days = '9', list[1] = '9' WHERE id = 1 RETURNING *
--> 1 | 9 days | 00:01:30 | {"9 days"}
--> UPDATE 1
UPDATE terms SET (days, duration) = ('10', '5:30') WHERE id = 1 RETURNING *
--> 1 | 10 days | 00:05:30 | {"9 days"}
--> UPDATE 1
INSERT INTO terms VALUES (1) ON CONFLICT (id) DO UPDATE SET days = '11' RETURNING *
--> 1 | 11 days | 00:05:30 | {"9 days"}
--> INSERT 0 1

-- A name that denotes nothing is an error, even if no row needs it.
SELECT count(*) FROM terms WHERE id < 0 AND id::oid = 'absent'::regclass
--> ERROR 42P01: relation "absent" does not exist
DELETE FROM terms WHERE id < 0 AND id::oid = 'absent'::regclass
--> ERROR 42P01: relation "absent" does not exist
SELECT CASE WHEN false THEN 'absent'::regrole END
--> ERROR 42704: role "absent" does not exist

-- Each comparison converts a literal separately.
CREATE TABLE offers (id int PRIMARY KEY, starts_on date, ends_at timestamptz, rate real, other float8)
--> CREATE TABLE
INSERT INTO offers VALUES (1, '2024-01-01', '2024-01-01 10:00+00', 0.1, 0.7)
--> INSERT 0 1
DELETE FROM offers WHERE '2024-01-01 12:00' BETWEEN starts_on AND ends_at
--> DELETE 0
SELECT id FROM offers WHERE '0.7' IN (rate, other)
--> 1

-- The items of IN that read no column of their query have a common type.
SELECT rate IN (0.1, 0.2, other), rate NOT IN (other, 0.1, 0.2), rate IN (0.1, other), id IN ('1.0', 2.5, other) FROM offers
--> t | f | f | t
SELECT (SELECT rate IN (0.1, n) FROM offers) FROM generate_series(1, 1) n
--> t
SELECT max(rate) IN (0.1, count(*)), max(rate) IN (0.1, count(id)) FROM offers
--> t | f
SELECT rate IN (0.1, n) FROM offers, (SELECT 0.2 AS n) s
--> f
SELECT date '500000-01-01' IN (ends_at, now()), date '500000-01-01' IN (now(), now()), ends_at < ANY (ARRAY[date '500000-01-01']) FROM offers
--> f | f | t

-- A prepared statement and a cursor keep the values of their literals.
PREPARE fixed AS SELECT extract(epoch FROM '2024-01-01'::timestamptz)::bigint, '01/02/2024'::date, '01/02/2024'::text::date, $1::date
--> PREPARE
PREPARE started AS SELECT 'now'::timestamptz < now()
--> PREPARE
BEGIN
--> BEGIN
DECLARE lazy CURSOR FOR SELECT '01/02/2024'::date
--> DECLARE CURSOR
SET TimeZone = 'Asia/Tokyo'
--> SET
SET DateStyle = 'ISO, DMY'
--> SET
FETCH lazy
--> 2024-01-02
--> FETCH 1
COMMIT
--> COMMIT
SELECT pg_sleep(0.002)
--> 
EXECUTE fixed('01/02/2024')
--> 1704067200 | 2024-01-02 | 2024-02-01 | 2024-02-01
EXECUTE started
--> t

-- An abbreviation has the offset of its instant, even in a skipped or repeated hour.
SET TimeZone = 'UTC'
--> SET
SELECT timestamptz '2011-03-27 02:20 MSK', timestamptz '2011-03-27 01:59 MSK', timestamptz '2014-10-26 01:30 MSK'
--> 2011-03-26 22:20:00+00 | 2011-03-26 22:59:00+00 | 2014-10-25 22:30:00+00
SELECT timestamp '2011-03-27 02:20' AT TIME ZONE 'MSK', make_timestamptz(2011, 3, 27, 2, 20, 0, 'MSK')
--> 2011-03-26 22:20:00+00 | 2011-03-26 22:20:00+00
SELECT timestamptz '2011-03-27 02:20 Europe/Moscow', timestamptz '2011-03-27 02:20 YEKT'
--> 2011-03-26 23:20:00+00 | 2011-03-26 21:20:00+00
