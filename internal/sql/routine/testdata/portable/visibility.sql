-- A stable function sees what its volatile caller has written, from every position of that.
CREATE TABLE bookings (id int PRIMARY KEY, is_pinned bool NOT NULL DEFAULT false $LOCALITY
--> CREATE TABLE
CREATE FUNCTION count_stable() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM bookings'
--> CREATE FUNCTION
CREATE FUNCTION count_indirectly() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count_stable(); END'
--> CREATE FUNCTION
CREATE FUNCTION add_booking() RETURNS bigint LANGUAGE sql AS $$
  INSERT INTO bookings (id) SELECT coalesce(max(id), 0) + 1 FROM bookings; SELECT count_stable() $$
--> CREATE FUNCTION
CREATE PROCEDURE get_one(OUT one int) LANGUAGE plpgsql AS 'BEGIN one := 1; END'
--> CREATE PROCEDURE
SELECT add_booking(), count_stable(), add_booking(), count_indirectly()
--> 1 | 0 | 2 | 0
DO $$ DECLARE n bigint; i int; BEGIN
  PERFORM add_booking(); n := count_stable(); RAISE NOTICE 'assignment %', n;
  PERFORM add_booking(); RAISE NOTICE 'indirect %', count_indirectly();
  RAISE NOTICE 'one expression %', ARRAY[count_stable(), add_booking(), count_stable()];
  WHILE count_stable() < 7 AND n < 100 LOOP n := n + 1; PERFORM add_booking(); END LOOP;
  FOR n IN SELECT count_stable() FROM bookings LIMIT 2 LOOP PERFORM add_booking(); RAISE NOTICE 'loop % %', n, count_stable(); END LOOP;
  CALL get_one(i); PERFORM add_booking(); RAISE NOTICE 'after a call %', count_stable();
  BEGIN PERFORM add_booking(); n := 1 / (count_stable() - 11); EXCEPTION WHEN division_by_zero THEN RAISE NOTICE 'handler %', count_stable(); END;
  END $$
--> NOTICE: assignment 3
--> NOTICE: indirect 4
--> NOTICE: one expression {4,5,4}
--> NOTICE: loop 7 8
--> NOTICE: loop 7 9
--> NOTICE: after a call 10
--> NOTICE: handler 10
--> DO
CREATE FUNCTION check_capacity() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF count_stable() > 12 THEN RAISE 'bookings has % rows', count_stable(); END IF; RETURN NEW; END $$
--> CREATE FUNCTION
CREATE TRIGGER check_capacity AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION check_capacity()
--> CREATE TRIGGER
INSERT INTO bookings (id) SELECT generate_series(11, 15)
--> ERROR P0001: bookings has 15 rows
CREATE OR REPLACE TRIGGER check_capacity BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION check_capacity()
--> CREATE TRIGGER
INSERT INTO bookings (id) SELECT generate_series(11, 15)
--> ERROR P0001: bookings has 13 rows
-- So does one that first runs a query on no table, from within that query, its loop, a cursor or a handler.
CREATE VIEW all_bookings AS TABLE bookings
--> CREATE VIEW
CREATE FUNCTION count_within_query(form int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$ DECLARE n bigint; rows refcursor; BEGIN
  IF form = 0 THEN RETURN (SELECT max(count_stable()) FROM generate_series(1, 2)); END IF;
  IF form = 1 THEN OPEN rows FOR SELECT count_stable() FROM generate_series(1, 2); FETCH rows INTO n; CLOSE rows; RETURN n; END IF;
  FOR n IN SELECT generate_series(1, 2) LOOP
    IF form = 2 THEN OPEN rows FOR SELECT count(*) FROM bookings; FETCH rows INTO n; CLOSE rows; RETURN n; END IF;
    IF form = 3 THEN BEGIN n := 1 / (count_stable() * 0); EXCEPTION WHEN division_by_zero THEN END; END IF;
    SELECT count(*) INTO n FROM all_bookings;
  END LOOP;
  RETURN n; END $$
--> CREATE FUNCTION
CREATE OR REPLACE FUNCTION check_capacity() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RAISE NOTICE '%', count_within_query(NEW.id % 5); RETURN NEW; END $$
--> CREATE FUNCTION
INSERT INTO bookings (id) SELECT generate_series(14, 20)
--> NOTICE: 10
--> NOTICE: 11
--> NOTICE: 12
--> NOTICE: 13
--> NOTICE: 14
--> NOTICE: 15
--> NOTICE: 16
--> INSERT 0 7
-- Beside a volatile call it sees the earlier rows of the outer statement, but not the row of that call.
CREATE FUNCTION count_in_volatile() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count_within_query(0); END';
  CREATE FUNCTION insert_booking(int) RETURNS bigint LANGUAGE sql AS 'INSERT INTO bookings (id) VALUES ($1) RETURNING 0';
  CREATE OR REPLACE FUNCTION check_capacity() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.id < 33 THEN RAISE NOTICE '%', ARRAY[count_in_volatile(), count_stable()];
    ELSIF NEW.id < 99 THEN RAISE NOTICE '%', ARRAY[insert_booking(NEW.id + 99), count_stable(), count_in_volatile(), count_stable()]; END IF;
    RETURN NEW; END $$
--> CREATE FUNCTION
INSERT INTO bookings (id) SELECT generate_series(31, 34)
--> NOTICE: {17,17}
--> NOTICE: {18,18}
--> NOTICE: {0,19,20,19}
--> NOTICE: {0,21,22,21}
--> INSERT 0 4
DELETE FROM bookings WHERE id > 10
--> DELETE 13
DROP VIEW all_bookings
--> DROP VIEW
DROP TRIGGER check_capacity ON bookings
--> DROP TRIGGER

-- A volatile function in a filter sees the rows that its statement has changed so far.
CREATE FUNCTION count_volatile() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM bookings'
--> CREATE FUNCTION
CREATE FUNCTION count_pinned() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM bookings WHERE is_pinned'
--> CREATE FUNCTION
UPDATE bookings SET is_pinned = true WHERE count_pinned() < 3
--> UPDATE 3
WITH pinned AS (UPDATE bookings SET is_pinned = true WHERE NOT is_pinned AND count_pinned() < 5 RETURNING id) SELECT count(*) FROM pinned
--> 2
DELETE FROM bookings WHERE count_volatile() > 6
--> DELETE 4
DELETE FROM bookings WHERE id > 0 AND (SELECT count_volatile() + 0 * id) > 4
--> DELETE 2
INSERT INTO bookings (id) SELECT id + 100 FROM bookings WHERE count_volatile() < 6
--> INSERT 0 2
INSERT INTO bookings (id) SELECT id FROM generate_series(201, 210) id WHERE count_volatile() < 8
--> INSERT 0 2

-- That holds if the function reaches the table only through a callee, a later body, EXECUTE, a default or a domain.
CREATE TABLE seats (id int PRIMARY KEY, is_taken bool DEFAULT false); INSERT INTO seats SELECT generate_series(1, 20)
--> CREATE TABLE
CREATE FUNCTION count_taken() RETURNS bigint LANGUAGE sql AS 'SELECT 0';
  CREATE FUNCTION count_by_callee() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count_taken(); END';
  CREATE FUNCTION count_by_text() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count_taken()' INTO n; RETURN n; END $$;
  CREATE FUNCTION get_argument(n bigint DEFAULT count_taken()) RETURNS bigint LANGUAGE sql AS 'SELECT n';
  CREATE FUNCTION count_by_default() RETURNS bigint LANGUAGE sql AS 'SELECT get_argument()'
--> CREATE FUNCTION
UPDATE seats SET is_taken = false WHERE NOT is_taken AND count_by_callee() < 2
--> UPDATE 20
CREATE OR REPLACE FUNCTION count_taken() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seats WHERE is_taken'
--> CREATE FUNCTION
UPDATE seats SET is_taken = true WHERE NOT is_taken AND count_by_callee() < 2
--> UPDATE 2
UPDATE seats SET is_taken = true WHERE NOT is_taken AND count_by_text() < 4
--> UPDATE 2
UPDATE seats SET is_taken = true WHERE NOT is_taken AND count_by_default() < 6
--> UPDATE 2
CREATE DOMAIN seat_limit AS int CHECK (count_taken() < VALUE);
  CREATE FUNCTION is_below(n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN n::seat_limit > 0; EXCEPTION WHEN check_violation THEN RETURN false; END'
--> CREATE DOMAIN
UPDATE seats SET is_taken = true WHERE NOT is_taken AND is_below(8)
--> UPDATE 2

-- A function is called for each row for which PostgreSQL calls it.
CREATE SEQUENCE calls
--> CREATE SEQUENCE
DO $$ DECLARE drawn int; row_count int; BEGIN
  EXECUTE 'SELECT nextval(''calls'') FROM bookings' INTO drawn; GET DIAGNOSTICS row_count = ROW_COUNT;
  RAISE NOTICE '% % %', drawn, row_count, currval('calls'); END $$
--> NOTICE: 1 8 8
--> DO
SELECT nextval('calls') FROM bookings ORDER BY id LIMIT 2 OFFSET 1
--> 10
--> 11
SELECT id, nextval('calls') FROM generate_series(1, 5) id ORDER BY id DESC OFFSET 3
--> 2 | 15
--> 1 | 16
SELECT n, drawn FROM generate_series(1, 3) n, ROWS FROM (nextval('calls'), abs(n)) AS f (drawn, magnitude)
--> 1 | 17
--> 2 | 17
--> 3 | 17
SELECT n, (SELECT drawn + n * 100 FROM nextval('calls') drawn) FROM generate_series(1, 3) n
--> 1 | 118
--> 2 | 218
--> 3 | 318
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM generate_series(1, 3 + 0 * nextval('calls')) m WHERE m = n) ORDER BY n
--> 1
--> 2
--> 3
SELECT n, sum FROM generate_series(1, 3) n, LATERAL (SELECT drawn + n * 100 AS sum FROM nextval('calls') drawn) s
--> 1 | 120
--> 2 | 220
--> 3 | 320
SELECT n, drawn FROM generate_series(1, 3) n, nextval('calls') drawn
--> 1 | 21
--> 2 | 21
--> 3 | 21
SELECT n, drawn FROM generate_series(1, 3) n LEFT JOIN nextval('calls') drawn ON drawn > n
--> 1 | 22
--> 2 | 22
--> 3 | 22
WITH RECURSIVE r (n, drawn) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, d FROM r, nextval('calls') d WHERE n < 4) TABLE r
--> 1 | 0
--> 2 | 23
--> 3 | 23
--> 4 | 23
SELECT n, (SELECT drawn FROM abs(nextval('calls') + 0 * n) drawn) FROM generate_series(1, 3) n
--> 1 | 24
--> 2 | 25
--> 3 | 26
SELECT n, (SELECT drawn FROM abs(nextval('calls') + (SELECT 0 * n)) drawn) FROM generate_series(1, 3) n
--> 1 | 27
--> 2 | 28
--> 3 | 29

-- RETURN NEXT expands a NULL of a composite type.
CREATE TYPE pair AS (a int, b int)
--> CREATE TYPE
CREATE FUNCTION list_pairs() RETURNS SETOF pair LANGUAGE plpgsql AS $$ DECLARE item pair; BEGIN RETURN NEXT item; END $$
--> CREATE FUNCTION
SELECT to_jsonb(list_pairs())
--> {"a": null, "b": null}

-- No BEFORE UPDATE trigger sees what an earlier one has assigned to a generated column.
CREATE TABLE prices (id int, gross int GENERATED ALWAYS AS (id * 2) STORED, observed int)
--> CREATE TABLE
CREATE FUNCTION assign_gross() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.gross := 99; RETURN NEW; END $$
--> CREATE FUNCTION
CREATE FUNCTION copy_gross() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.observed := NEW.gross; RETURN NEW; END $$
--> CREATE FUNCTION
CREATE TRIGGER assign_gross BEFORE INSERT OR UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION assign_gross()
--> CREATE TRIGGER
CREATE TRIGGER copy_gross BEFORE INSERT OR UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION copy_gross()
--> CREATE TRIGGER
INSERT INTO prices (id) VALUES (1) RETURNING *
--> 1 | 2 | 99
--> INSERT 0 1
UPDATE prices SET id = 2 RETURNING *
--> 2 | 4 | NULL
--> UPDATE 1

-- ROW_COUNT has the rows of CREATE TABLE AS.
DO $$ DECLARE n int; BEGIN
  CREATE TABLE copied AS SELECT generate_series(1, 3); GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '%', n;
  EXECUTE 'CREATE TEMPORARY TABLE copied_again AS TABLE copied LIMIT 2'; GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '%', n;
  DROP TABLE copied; GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '%', n; END $$
--> NOTICE: 3
--> NOTICE: 2
--> NOTICE: 0
--> DO

-- The statement of EXECUTE sees what its arguments write only if it writes too.
TRUNCATE bookings
--> TRUNCATE TABLE
PREPARE count_with(bigint) AS SELECT $1, count(*), count_stable(), count_volatile() FROM bookings
--> PREPARE
EXECUTE count_with(add_booking())
--> 1 | 0 | 0 | 1
PREPARE count_plain(bigint) AS SELECT $1, count(*) FROM bookings
--> PREPARE
EXECUTE count_plain(add_booking())
--> 2 | 1
PREPARE pin_all(bigint) AS UPDATE bookings SET is_pinned = $1 > 0 RETURNING is_pinned
--> PREPARE
EXECUTE pin_all(add_booking())
--> t
--> t
--> t
--> UPDATE 3
CREATE FUNCTION unpin_all() RETURNS bigint LANGUAGE sql AS 'UPDATE bookings SET is_pinned = false; SELECT 1'
--> CREATE FUNCTION
PREPARE delete_all(bigint) AS DELETE FROM bookings WHERE $1 > 0
--> PREPARE
EXECUTE pin_all(unpin_all())
--> t
--> t
--> t
--> UPDATE 3
EXECUTE delete_all(unpin_all())
--> DELETE 3
SELECT count(*), count_pinned() FROM bookings
--> 0 | 0
