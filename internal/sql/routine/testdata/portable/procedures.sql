CREATE TABLE log (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE PROCEDURE divide(a int, b int, OUT quotient int, INOUT note text) LANGUAGE plpgsql AS $$ BEGIN quotient := a / b; note := note || '!'; END $$
--> CREATE PROCEDURE
CALL divide(7, 2, NULL, 'n')
--> 3 | n!
--> CALL
CALL divide(note => 'x', b => 1, a => 3, quotient => NULL)
--> 3 | x!
--> CALL
CALL divide(7, 2, 'n')
--> ERROR 42883: procedure divide(integer, integer, unknown) does not exist
SELECT divide(7, 2, NULL, 'n')
--> ERROR 42883: function divide(integer, integer, unknown, unknown) does not exist
CALL abs(1)
--> ERROR 42809: abs(integer) is not a procedure
CALL divide((SELECT 1), 1, NULL, '')
--> ERROR 0A000: cannot use subquery in CALL argument
DO $$ DECLARE q numeric; t text := 'a'; n int; BEGIN CALL divide(9, 2, n, t); RAISE NOTICE '% %', n, t; CALL divide(9, 2, 1, t); END $$
--> NOTICE: 4 a!
--> ERROR 42601: procedure parameter "quotient" is an output parameter but corresponding argument is not writable
CREATE PROCEDURE add_row(INOUT n int) LANGUAGE sql AS 'INSERT INTO log VALUES (n) RETURNING id + 1'
--> CREATE PROCEDURE
CALL add_row(100)
--> 101
--> CALL
CREATE PROCEDURE bad() LANGUAGE sql STRICT AS ''
--> ERROR 42P13: invalid attribute in procedure definition

-- Transaction control.
CREATE PROCEDURE fill(low int, high int) LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN low..high LOOP INSERT INTO log VALUES (i); IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF; END LOOP; END $$
--> CREATE PROCEDURE
CALL fill(1, 5)
--> CALL
CALL fill(97, 102)
--> ERROR 23505: duplicate key value violates unique constraint "log_pkey"
--> Key (id)=(100) already exists.
DO $$ DECLARE r record; c CURSOR FOR SELECT id FROM log WHERE id < 5 ORDER BY id; BEGIN
  CALL fill(10, 11);
  FOR r IN SELECT id FROM log WHERE id < 5 ORDER BY id LOOP INSERT INTO log VALUES (r.id + 20); RAISE NOTICE '%', r.id; COMMIT AND CHAIN; END LOOP;
  FOR s IN c LOOP INSERT INTO log VALUES (s.id + 30); COMMIT; END LOOP;
  BEGIN INSERT INTO log VALUES (2); EXCEPTION WHEN unique_violation THEN INSERT INTO log VALUES (40); COMMIT; END;
  CREATE TABLE kept (id int); COMMIT; INSERT INTO kept VALUES (1); COMMIT;
  INSERT INTO log VALUES (41); RAISE 'late'; END $$
--> NOTICE: 2
--> NOTICE: 4
--> ERROR P0001: late
SELECT array_agg(id ORDER BY id), (SELECT count(*) FROM kept) FROM log
--> {2,4,10,22,24,32,34,40,98,100} | 1
BEGIN
--> BEGIN
CALL fill(50, 50)
--> ERROR 2D000: invalid transaction termination
ROLLBACK
--> ROLLBACK
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END $$
--> ERROR 2D000: cannot commit while a subtransaction is active
DO $$ BEGIN EXECUTE 'CALL fill(50, 50)'; END $$
--> ERROR 2D000: invalid transaction termination
CREATE FUNCTION calls_fill() RETURNS void LANGUAGE plpgsql AS 'BEGIN CALL fill(50, 50); END'
--> CREATE FUNCTION
SELECT calls_fill()
--> ERROR 2D000: invalid transaction termination
ALTER PROCEDURE fill SET timezone = 'UTC'
--> ALTER PROCEDURE
CALL fill(50, 50)
--> ERROR 2D000: invalid transaction termination
DROP FUNCTION fill(int, int)
--> ERROR 42809: fill(integer, integer) is not a function
DROP PROCEDURE divide(int, int, int, text)
--> DROP PROCEDURE
DROP ROUTINE fill, add_row
--> DROP ROUTINE
