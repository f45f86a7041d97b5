-- The statements of PL/pgSQL.
CREATE TABLE item (id int PRIMARY KEY, name varchar(5), price numeric(6,2) CHECK (price > 0) $LOCALITY
--> CREATE TABLE
INSERT INTO item VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)
--> INSERT 0 3
DO $$ <<outer_block>> DECLARE a int := 1; b CONSTANT text NOT NULL DEFAULT a + 1; p item.price%TYPE = 1.005; BEGIN
  DECLARE a int := a + 10; BEGIN RAISE NOTICE '% % % % 100%%', a, outer_block.a, b, p; EXIT outer_block; END;
  RAISE NOTICE 'not reached'; END outer_block $$
--> NOTICE: 11 1 2 1.01 100%
--> DO
DO $$ DECLARE i int; t text; b bool; d date; BEGIN
  i := '12'; t := true; b := 'yes'::text; d := 20200102; RAISE NOTICE '% % % % %', i, t, b, d, NULL; i := 2.5; b := 0; RAISE INFO '% %', i, b; END $$
--> NOTICE: 12 true t 2020-01-02 <NULL>
--> INFO: 3 f
--> DO
DO $$ DECLARE n item.name%TYPE; BEGIN n := 'too long'; END $$
--> ERROR 22001: value too long for type character varying(5)
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$
--> ERROR 22004: null value cannot be assigned to variable "n" declared NOT NULL
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$
--> ERROR 22005: variable "n" is declared CONSTANT
DO $$ BEGIN n := 2; END $$
--> ERROR 42601: "n" is not a known variable
DO $$ DECLARE n int; BEGIN n := id FROM item; END $$
--> ERROR 21000: query returned more than one row
DO $$ BEGIN IF true THEN NULL; END; END $$
--> ERROR 42601: syntax error at or near ";"
DO $$ BEGIN EXIT; END $$
--> ERROR 42601: EXIT cannot be used outside a loop, unless it has a label
DO $$ BEGIN RAISE NOTICE '% %', 1; END $$
--> ERROR 42601: too few parameters specified for RAISE
DO $$ BEGIN SELECT 1; END $$
--> ERROR 42601: query has no destination for result data
DO $$ BEGIN RETURN 1; END $$
--> ERROR 42804: RETURN cannot have a parameter in function returning void
DO LANGUAGE sql 'SELECT 1'
--> ERROR 0A000: language "sql" does not support inline code execution

-- Conditions and loops.
DO $$ DECLARE t text := ''; n int := 0; BEGIN
  FOR i IN REVERSE 10..1 BY 3 LOOP t := t || i || ' '; END LOOP;
  FOR i IN 2..1 LOOP NULL; END LOOP; t := t || found;
  <<rows>> FOR i IN 1..4 LOOP FOR j IN 1..4 LOOP CONTINUE rows WHEN j > i; EXIT rows WHEN i = 3; t := t || ' ' || rows.i || j; END LOOP; END LOOP;
  WHILE n < 3 LOOP n := n + 1;
    CASE n WHEN 1, 2 THEN t := t || ' low'; ELSE t := t || ' high'; END CASE;
    IF n = 1 THEN t := t || '1'; ELSIF NULL THEN t := t || '?'; ELSE t := t || 'e'; END IF;
  END LOOP;
  FOR i IN 2147483646..2147483647 LOOP n := i; END LOOP;
  RAISE NOTICE '% %', t, n;
  CASE WHEN n = 0 THEN NULL; END CASE; END $$
--> NOTICE: 10 7 4 1 false 11 21 22 low1 lowe highe 2147483647
--> ERROR 20000: case not found
DO $$ DECLARE x int; s int[]; a int; b text; BEGIN
  FOREACH x IN ARRAY ARRAY[[1, 2], [3, NULL]] LOOP RAISE NOTICE '%', x; END LOOP;
  FOREACH s SLICE 1 IN ARRAY ARRAY[[1, 2], [3, 4]] LOOP RAISE NOTICE '%', s; END LOOP;
  FOREACH a, b IN ARRAY (SELECT array_agg(i ORDER BY id) FROM item i) LOOP RAISE NOTICE '% %', a, b; END LOOP;
  FOREACH x IN ARRAY NULL::int[] LOOP END LOOP; END $$
--> NOTICE: 1
--> NOTICE: 2
--> NOTICE: 3
--> NOTICE: <NULL>
--> NOTICE: {1,2}
--> NOTICE: {3,4}
--> NOTICE: 1 a
--> NOTICE: 2 b
--> NOTICE: 3 c
--> ERROR 22004: FOREACH expression must not be null

-- Records and arrays.
DO $$ DECLARE r record; i item; j item%ROWTYPE; list int[]; items item[]; BEGIN
  RAISE NOTICE '% % %', i, i.id, i IS NULL;
  i.price := 2.555; list[2] := 5; list[4] := '7'; items[1].name := 'x';
  SELECT * INTO j FROM item WHERE id = 2; SELECT 1 AS one, j AS whole INTO r; r.one := r.one + 1; r.whole.name := 'z';
  RAISE NOTICE '% % % % % %', i, j, r, (r.whole).id, list, items;
  SELECT 'text' AS one INTO r; RAISE NOTICE '% %', r.one, to_jsonb(r);
  j := (9, 'n', 9); RAISE NOTICE '% %', j, ROW(j.*) IS DISTINCT FROM ROW(i.*);
  SELECT * INTO r FROM item WHERE false; RAISE NOTICE '% % %', r, r IS NULL, found;
  RAISE NOTICE '%', r.absent; END $$
--> NOTICE: <NULL> <NULL> t
--> NOTICE: (,,2.56,) (2,b,2.00,eu-west) (2,"(2,z,2.00,eu-west)") 2 [2:4]={5,NULL,7} {"(,x,,)"}
--> NOTICE: text {"one": "text"}
--> NOTICE: (9,n,9.00,) t
--> NOTICE: (,,,) t f
--> ERROR 42703: record "r" has no field "absent"
DO $$ DECLARE r record; BEGIN RAISE NOTICE '%', r.a; END $$
--> ERROR 55000: record "r" is not assigned yet
DO $$ DECLARE a int[] := '{1}'; b int[]; c int[]; BEGIN
  FOR i IN 2..5 LOOP a := a || i; END LOOP; b := a; a := array_append(a, 6); b := b || 7; c := a; a[1] := 0; a[7] := 8; c[7] := 9;
  RAISE NOTICE '% % %', a, b, c; END $$
--> NOTICE: {0,2,3,4,5,6,8} {1,2,3,4,5,7} {1,2,3,4,5,6,9}
--> DO

-- Variables in SQL.
DO $$ DECLARE id int := 1; BEGIN PERFORM FROM item WHERE id = 2; END $$
--> ERROR 42702: column reference "id" is ambiguous
DO $$ #variable_conflict use_variable
  DECLARE id int := 1; BEGIN RAISE NOTICE '%', (SELECT count(*) FROM item WHERE id = 1); END $$
--> NOTICE: 3
--> DO
DO $$ #variable_conflict use_column
  DECLARE id int := 1; BEGIN RAISE NOTICE '%', (SELECT count(*) FROM item WHERE id = 1); END $$
--> NOTICE: 1
--> DO
DO $$ DECLARE n int; name text := 'd'; total numeric; r record; BEGIN
  INSERT INTO item (id, name, price) VALUES (4, name, 4) RETURNING price * 2 INTO total;
  UPDATE item SET price = price + total WHERE id > 2; GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '% % %', total, n, found;
  DELETE FROM item WHERE id = 99; RAISE NOTICE '%', found;
  FOR r IN SELECT * FROM item ORDER BY id LOOP INSERT INTO item VALUES (r.id + 10, r.name, r.price); END LOOP;
  FOR n IN DELETE FROM item WHERE id > 10 RETURNING id LOOP total := total + n; END LOOP;
  SELECT INTO n count(*) FROM item; RAISE NOTICE '% % %', n, total, r; END $$
--> NOTICE: 8.00 2 t
--> NOTICE: f
--> NOTICE: 4 58.00 (4,d,12.00,us-west)
--> DO
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM item; END $$
--> ERROR P0003: query returned more than one row
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM item WHERE false; END $$
--> ERROR P0002: query returned no rows
DO $$ DECLARE n int; BEGIN UPDATE item SET price = 1 RETURNING id INTO n; END $$
--> ERROR P0003: query returned more than one row
DO $$ DECLARE n int; t text; r record; BEGIN
  EXECUTE format('SELECT id, name FROM %I WHERE id = $1 + $2', 'item') INTO STRICT n, t USING 1, 1; RAISE NOTICE '% % %', n, t, found;
  FOR r IN EXECUTE 'SELECT name FROM item WHERE id < $1 ORDER BY 1' USING 3 LOOP RAISE NOTICE '%', r.name; END LOOP;
  EXECUTE 'SET LOCAL timezone = ''Asia/Tokyo''; SHOW timezone' INTO t; RAISE NOTICE '%', t;
  EXECUTE NULL; END $$
--> NOTICE: 2 b f
--> NOTICE: a
--> NOTICE: b
--> NOTICE: Asia/Tokyo
--> ERROR 22004: query string argument of EXECUTE is null

-- Exceptions.
DO $$ DECLARE n int := 0; a text; b text; c text; BEGIN
  INSERT INTO item VALUES (5, 'e', 5);
  BEGIN n := 1; INSERT INTO item VALUES (6, 'f', 6); PERFORM set_config('timezone', 'Asia/Tokyo', false); INSERT INTO item VALUES (1, 'x', 1);
  EXCEPTION WHEN division_by_zero THEN RAISE NOTICE 'wrong';
    WHEN check_violation OR integrity_constraint_violation THEN
      GET STACKED DIAGNOSTICS a = CONSTRAINT_NAME, b = TABLE_NAME, c = PG_EXCEPTION_CONTEXT;
      RAISE NOTICE '% % % % % %', n, SQLSTATE, SQLERRM, a, b, c;
  END;
  RAISE NOTICE '% %', (SELECT array_agg(id ORDER BY id) FROM item), current_setting('timezone') = 'Asia/Tokyo'; END $$
--> NOTICE: 1 23505 duplicate key value violates unique constraint "item_pkey" item_pkey item SQL statement "INSERT INTO item VALUES (1, 'x', 1)"
--> PL/pgSQL function inline_code_block line 3 at SQL statement
--> NOTICE: {1,2,3,4,5} f
--> DO
DO $$ BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN SQLSTATE '22012' THEN RAISE WARNING 'again'; RAISE; END; END $$
--> WARNING: again
--> ERROR 22012: division by zero
DO $$ DECLARE d text; h text; BEGIN RAISE 'sold out: %', 7 USING ERRCODE = 'AB123', DETAIL = 'd' || 1, HINT = 'h';
  EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL, h = PG_EXCEPTION_HINT; RAISE NOTICE '% % % %', SQLSTATE, SQLERRM, d, h; END $$
--> NOTICE: AB123 sold out: 7 d1 h
--> DO
DO $$ BEGIN RAISE unique_violation; END $$
--> ERROR 23505: unique_violation
DO $$ BEGIN RAISE SQLSTATE '22012' USING MESSAGE = 'm'; END $$
--> ERROR 22012: m
DO $$ BEGIN RAISE USING ERRCODE = 'no_data_found'; END $$
--> ERROR P0002: no_data_found
DO $$ BEGIN RAISE 'a' USING MESSAGE = 'b'; END $$
--> ERROR 42601: RAISE option already specified: MESSAGE
DO $$ BEGIN RAISE; END $$
--> ERROR 0Z002: RAISE without parameters cannot be used outside an exception handler
DO $$ BEGIN NULL; EXCEPTION WHEN absent THEN NULL; END $$
--> ERROR 42704: unrecognized exception condition "absent"
DO $$ BEGIN ASSERT 1 = 2, 'differs'; EXCEPTION WHEN OTHERS THEN NULL; END $$
--> ERROR P0004: differs
DO $$ BEGIN RAISE serialization_failure; EXCEPTION WHEN serialization_failure THEN RAISE NOTICE 'caught'; END $$
--> NOTICE: caught
--> DO
DO $$ BEGIN RAISE DEBUG 'a'; RAISE LOG 'b'; SET LOCAL client_min_messages = warning; RAISE NOTICE 'c'; RAISE INFO 'd'; END $$
--> INFO: d
--> DO
CREATE FUNCTION no_return() RETURNS int LANGUAGE plpgsql AS 'BEGIN END'
--> CREATE FUNCTION
SELECT no_return()
--> ERROR 2F005: control reached end of function without RETURN
CREATE FUNCTION get_stack(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE t text; BEGIN
  IF n > 0 THEN RETURN get_stack(n - 1); END IF;
  GET DIAGNOSTICS t = PG_CONTEXT; RETURN t; END $$
--> CREATE FUNCTION
SELECT get_stack(1)
--> PL/pgSQL function get_stack(integer) line 3 at GET DIAGNOSTICS
--> PL/pgSQL function get_stack(integer) line 2 at RETURN
CREATE FUNCTION recurse(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(n + 1); END'
--> CREATE FUNCTION
SELECT recurse(1)
--> ERROR 54001: stack depth limit exceeded
CREATE FUNCTION recurse_in_sql(n int) RETURNS int LANGUAGE sql AS 'SELECT recurse_in_sql(n + 1) FROM generate_series(1, 1)'
--> CREATE FUNCTION
DO $$ BEGIN PERFORM recurse_in_sql(1); EXCEPTION WHEN statement_too_complex THEN RAISE NOTICE '%', SQLERRM; END $$
--> NOTICE: stack depth limit exceeded
--> DO

-- Cursors.
DO $$ DECLARE c SCROLL CURSOR (low int, high int) FOR SELECT id FROM item WHERE id BETWEEN low AND high ORDER BY id; n int; t text := ''; u refcursor; BEGIN
  OPEN c(high := 4, low := 1);
  FETCH c INTO n; t := t || n; FETCH LAST FROM c INTO n; t := t || n; FETCH PRIOR FROM c INTO n; t := t || n;
  FETCH RELATIVE -2 FROM c INTO n; t := t || n; MOVE FORWARD 2 IN c; FETCH c INTO n; t := t || n; FETCH c INTO n;
  RAISE NOTICE '% % %', t, n, found;
  MOVE BACKWARD ALL FROM c; GET DIAGNOSTICS n = ROW_COUNT; FETCH ABSOLUTE 2 FROM c INTO t; RAISE NOTICE '% %', n, t; CLOSE c;
  FOR r IN c(2, 3) LOOP RAISE NOTICE '%', r.id; END LOOP;
  OPEN u NO SCROLL FOR EXECUTE 'SELECT $1' USING 5; FETCH u INTO n; RAISE NOTICE '%', n; FETCH PRIOR FROM u INTO n; END $$
--> NOTICE: 14314 <NULL> f
--> NOTICE: 4 2
--> NOTICE: 2
--> NOTICE: 3
--> NOTICE: 5
--> ERROR 55000: cursor can only scan forward
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$
--> ERROR 42P03: cursor "c" already in use
DO $$ DECLARE c refcursor; BEGIN CLOSE c; END $$
--> ERROR 22004: cursor variable "c" is null
CREATE FUNCTION open_items(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT id FROM item ORDER BY id; RETURN c; END'
--> CREATE FUNCTION
BEGIN
--> BEGIN
SELECT open_items('first')
--> first
FETCH 2 FROM first
--> 1
--> 2
--> FETCH 2
SAVEPOINT s
--> SAVEPOINT
SELECT open_items('second')
--> second
MOVE first
--> MOVE 1
ROLLBACK TO s
--> ROLLBACK
FETCH ALL FROM first
--> 4
--> 5
--> FETCH 2
CLOSE first
--> CLOSE CURSOR
FETCH second
--> ERROR 34000: cursor "second" does not exist
ROLLBACK
--> ROLLBACK

-- Schema changes.
DO $$ DECLARE minimum int := 2; BEGIN
  IF NOT EXISTS (SELECT FROM pg_type WHERE typname = 'mood') THEN CREATE TYPE mood AS ENUM ('good'); END IF;
  BEGIN CREATE TYPE mood AS ENUM ('bad'); EXCEPTION WHEN duplicate_object THEN RAISE NOTICE '%', SQLERRM; END;
  CREATE TABLE note (id serial PRIMARY KEY, m mood); INSERT INTO note (m) VALUES ('good');
  ALTER TABLE note ADD body text DEFAULT 'b'; CREATE UNIQUE INDEX ON note (body);
  BEGIN DROP TABLE note; CREATE TABLE undone (id serial); INSERT INTO undone DEFAULT VALUES; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END;
  CREATE TABLE copied AS SELECT id FROM item WHERE id > minimum;
  CREATE FUNCTION inner_function() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END;
  RAISE NOTICE '% % % %', (SELECT n FROM note n WHERE body = 'b'), to_regclass('undone'), (SELECT count(*) FROM copied), inner_function();
  IF false THEN CREATE PUBLICATION p; PERFORM absent(); END IF; END $$
--> NOTICE: type "mood" already exists
--> NOTICE: (1,good,b) <NULL> 3 1
--> DO
BEGIN
--> BEGIN
CREATE TABLE pending (id int)
--> CREATE TABLE
DO $$ BEGIN INSERT INTO pending VALUES (1); BEGIN ALTER TABLE pending ADD a int; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN ALTER TABLE pending ADD b int DEFAULT 2; END; END $$
--> DO
ALTER TABLE pending ADD c int DEFAULT 3
--> ALTER TABLE
COMMIT
--> COMMIT
SELECT * FROM pending
--> 1 | 2 | 3
DO $$ DECLARE r record; BEGIN FOR r IN SELECT tablename FROM pg_tables WHERE tablename IN ('pending', 'copied') LOOP EXECUTE format('DROP TABLE %I', r.tablename); END LOOP; END $$
--> DO
SELECT to_regclass('pending'), to_regclass('copied')
--> NULL | NULL
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM note LOOP ALTER TABLE note DROP body; END LOOP; END $$
--> ERROR 55006: cannot ALTER TABLE "note" because it is being used by active queries in this session
CREATE FUNCTION truncate_notes() RETURNS text LANGUAGE plpgsql AS $$ BEGIN TRUNCATE note; RETURN 't'; END $$
--> CREATE FUNCTION
INSERT INTO note (body) VALUES (truncate_notes())
--> ERROR 55006: cannot TRUNCATE "note" because it is being used by active queries in this session
-- Arrays that were appended to the same array do not share their last elements.
DO $$ DECLARE a int[]; b int[]; c int[]; BEGIN FOR i IN 0..39 LOOP a[i] := i; b := a || -i; c := array_append(a, NULL); END LOOP; a[3] := 100; RAISE NOTICE '% % %', a, b, c; END $$
--> NOTICE: [0:39]={0,1,2,100,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39} [0:40]={0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,-39} [0:40]={0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,NULL}
--> DO
