CREATE TABLE stock (id int PRIMARY KEY, n int NOT NULL DEFAULT 7 CHECK (n < 100), code text UNIQUE, twice int GENERATED ALWAYS AS (2 * n) STORED $LOCALITY
--> CREATE TABLE
CREATE TABLE delivery (id int, n int)
--> CREATE TABLE
INSERT INTO stock VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c'), (4, 40, 'd')
--> INSERT 0 4
INSERT INTO delivery VALUES (1, 5), (2, -20), (3, 0), (5, 50), (6, -1), (NULL, NULL)
--> INSERT 0 6

-- The first clause that applies decides.
MERGE INTO stock t USING delivery d ON t.id = d.id
  WHEN MATCHED AND d.n = 0 THEN DO NOTHING
  WHEN NOT MATCHED AND d.n > 0 THEN INSERT VALUES (id, n)
  WHEN MATCHED AND t.n + d.n > 0 THEN UPDATE SET n = t.n + d.n
  WHEN MATCHED THEN DELETE
  WHEN NOT MATCHED THEN DO NOTHING
--> MERGE 3
SELECT id, n, code, twice FROM stock ORDER BY id
--> 1 | 15 | a | 30
--> 3 | 30 | c | 60
--> 4 | 40 | d | 80
--> 5 | 50 | NULL | 100
MERGE INTO stock USING delivery ON stock.id = delivery.id WHEN MATCHED THEN DO NOTHING
--> MERGE 0
MERGE INTO stock USING (VALUES (8)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT (id, n) VALUES (v.id, DEFAULT)
--> MERGE 1
MERGE INTO stock USING (SELECT 8 AS k, 'h' AS code) v ON id = k WHEN MATCHED THEN UPDATE SET (n, code) = (n + 1, v.code)
--> MERGE 1
MERGE INTO ONLY stock USING (SELECT 1) v ON id = 8 WHEN MATCHED THEN UPDATE SET (n, code) = (SELECT max(n) + stock.n, 'i' FROM delivery)
--> MERGE 1
MERGE INTO stock USING generate_series(3, 4) g ON id = g WHEN MATCHED AND stock IS NOT NULL AND g = 3 THEN UPDATE SET id = 30, n = DEFAULT
--> MERGE 1
WITH w AS (SELECT id FROM delivery WHERE n < 0) MERGE INTO stock USING w ON stock.id = w.id WHEN NOT MATCHED THEN INSERT VALUES (w.id)
--> MERGE 2
MERGE INTO stock s USING delivery d JOIN stock o ON o.id = d.id ON s.id = o.id + 1 AND d.n > 0
  WHEN MATCHED AND EXISTS (SELECT FROM delivery WHERE id = s.id) THEN UPDATE SET n = o.n + (SELECT count(*) FROM delivery WHERE n < d.n)
--> MERGE 2
SELECT id, n, code, twice FROM stock ORDER BY id
--> 1 | 15 | a | 30
--> 2 | 18 | NULL | 36
--> 4 | 40 | d | 80
--> 5 | 50 | NULL | 100
--> 6 | 54 | NULL | 108
--> 8 | 58 | i | 116
--> 30 | 7 | c | 14

-- A statement reads none of its own writes.
MERGE INTO stock t USING stock s ON t.id = s.id + 100 WHEN NOT MATCHED THEN INSERT VALUES (s.id + 100, (SELECT count(*) FROM stock))
--> MERGE 7
SELECT count(*), max(n) FROM stock WHERE id > 100
--> 7 | 7
WITH removed AS (DELETE FROM delivery WHERE id = 6 RETURNING id) MERGE INTO stock USING removed r ON stock.id IN (r.id + 100, r.id + 102) WHEN MATCHED THEN DELETE
--> MERGE 2
MERGE INTO stock USING (SELECT) s ON id > 100 WHEN MATCHED THEN DELETE
--> MERGE 5
MERGE INTO stock USING (SELECT WHERE false) s ON true WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (9)
--> MERGE 0

-- One row changes once.
MERGE INTO stock USING (VALUES (1), (1)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET n = n
--> ERROR 21000: MERGE command cannot affect row a second time
MERGE INTO stock USING (VALUES (1), (1)) v (k) ON id = k WHEN MATCHED THEN DELETE
--> ERROR 21000: MERGE command cannot affect row a second time
MERGE INTO stock USING (VALUES (1, 1), (1, 2)) v (k, i) ON id = k WHEN MATCHED AND i = 1 THEN UPDATE SET n = 1 WHEN MATCHED THEN DELETE
--> ERROR 21000: MERGE command cannot affect row a second time
MERGE INTO stock USING (VALUES (1, 1), (1, 2)) v (k, i) ON id = k WHEN MATCHED AND i = 2 THEN UPDATE SET n = i
--> MERGE 1
WITH changed AS (UPDATE stock SET n = 3 WHERE id = 1 RETURNING id) MERGE INTO stock USING changed c ON stock.id = c.id WHEN MATCHED THEN DELETE
--> ERROR 21000: MERGE command cannot affect row a second time
MERGE INTO stock USING (VALUES (9), (9)) v (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k)
--> ERROR 23505: duplicate key value violates unique constraint "stock_pkey"
--> Key (id)=(9) already exists.
MERGE INTO stock USING (VALUES (9)) v (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 1, 'a')
--> ERROR 23505: duplicate key value violates unique constraint "stock_code_key"
--> Key (code)=(a) already exists.
MERGE INTO stock USING (VALUES (9)) v (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (1)
--> ERROR 23505: duplicate key value violates unique constraint "stock_pkey"
--> Key (id)=(1) already exists.
DO $$ BEGIN MERGE INTO stock USING (VALUES (1)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET n = 100; EXCEPTION WHEN check_violation THEN RAISE NOTICE '%', SQLERRM; END $$
--> NOTICE: new row for relation "stock" violates check constraint "stock_n_check"
--> DO
SELECT id, n, code, twice FROM stock ORDER BY id
--> 1 | 2 | a | 4
--> 2 | 18 | NULL | 36
--> 4 | 40 | d | 80
--> 5 | 50 | NULL | 100
--> 6 | 54 | NULL | 108
--> 8 | 58 | i | 116
--> 30 | 7 | c | 14

-- Invalid statements.
MERGE INTO stock USING delivery d ON true WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DO NOTHING
--> ERROR 42601: unreachable WHEN clause specified after unconditional WHEN clause
MERGE INTO stock USING delivery d ON true WHEN NOT MATCHED THEN INSERT VALUES (twice)
--> ERROR 42703: column "twice" does not exist
MERGE INTO stock USING delivery d ON n = 1 WHEN MATCHED THEN DELETE
--> ERROR 42702: column reference "n" is ambiguous
MERGE INTO stock USING delivery d ON true WHEN MATCHED AND count(*) > 0 THEN DELETE
--> ERROR 42803: aggregate functions are not allowed in MERGE WHEN conditions
MERGE INTO stock USING delivery d ON true WHEN MATCHED AND d.n THEN DELETE
--> ERROR 42804: argument of WHEN must be type boolean, not type integer
MERGE INTO stock USING delivery d ON true WHEN MATCHED THEN UPDATE SET absent = 1
--> ERROR 42703: column "absent" of relation "stock" does not exist
MERGE INTO stock USING delivery d ON true WHEN MATCHED THEN UPDATE SET twice = 1
--> ERROR 428C9: column "twice" can only be updated to DEFAULT
MERGE INTO stock USING delivery d ON true WHEN NOT MATCHED THEN INSERT (id, n) VALUES (1)
--> ERROR 42601: INSERT has more target columns than expressions
WITH RECURSIVE w AS (SELECT 1) MERGE INTO stock USING w ON true WHEN MATCHED THEN DELETE
--> ERROR 42601: WITH RECURSIVE is not supported for MERGE statement
BEGIN READ ONLY
--> BEGIN
MERGE INTO stock USING delivery ON true WHEN MATCHED THEN DELETE
--> ERROR 25006: cannot execute MERGE in a read-only transaction
ROLLBACK
--> ROLLBACK

-- Identity columns, and a table without a primary key.
CREATE TABLE event (id int GENERATED ALWAYS AS IDENTITY, name text DEFAULT 'none' $LOCALITY
--> CREATE TABLE
MERGE INTO event USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
--> MERGE 1
MERGE INTO event USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (5, 'a')
--> ERROR 428C9: cannot insert a non-DEFAULT value into column "id"
MERGE INTO event USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (5, 'none')
--> MERGE 1
MERGE INTO event USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT OVERRIDING USER VALUE VALUES (5, NULL)
--> MERGE 1
MERGE INTO event USING (VALUES ('none'), ('new')) s (k) ON name = k WHEN MATCHED THEN UPDATE SET name = k || id WHEN NOT MATCHED THEN INSERT (name) VALUES (k)
--> MERGE 3
SELECT id, name FROM event ORDER BY id
--> 1 | none1
--> 2 | NULL
--> 3 | new
--> 5 | none5

-- Prepared statements and functions.
PREPARE restock AS MERGE INTO stock USING (SELECT $1::int AS k) s ON id = k WHEN MATCHED THEN UPDATE SET n = n + $2 WHEN NOT MATCHED THEN INSERT VALUES (k, $2)
--> PREPARE
EXECUTE restock(11, 1)
--> MERGE 1
EXECUTE restock(11, 2)
--> MERGE 1
CREATE FUNCTION restock(k int, amount int) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE row_count int;
  BEGIN
    MERGE INTO stock USING (SELECT) s ON id = k WHEN MATCHED AND amount > 0 THEN UPDATE SET n = n + amount;
    GET DIAGNOSTICS row_count = ROW_COUNT;
    RETURN FOUND || ' ' || row_count;
  END $$
--> CREATE FUNCTION
SELECT restock(11, 4), restock(11, 0), restock(12, 1)
--> true 1 | false 0 | false 0
CREATE FUNCTION add_one(k int) RETURNS void LANGUAGE sql BEGIN ATOMIC MERGE INTO stock USING delivery d ON stock.id = k AND d.id = 1 WHEN MATCHED THEN UPDATE SET n = stock.n + 1; END
--> CREATE FUNCTION
SELECT count(add_one(11))
--> 0
SELECT n FROM stock WHERE id = 11
--> 8
DROP FUNCTION add_one
--> DROP FUNCTION

-- Foreign keys.
CREATE TABLE line (id int PRIMARY KEY, p int REFERENCES stock ON UPDATE CASCADE ON DELETE SET NULL, parent int REFERENCES line $LOCALITY
--> CREATE TABLE
MERGE INTO line USING (VALUES (1, 1, 2), (2, 4, NULL), (3, 5, 1)) v (i, k, p) ON id = i WHEN NOT MATCHED THEN INSERT VALUES (i, k, p)
--> MERGE 3
MERGE INTO line USING (VALUES (4, 99)) v (i, k) ON id = i WHEN NOT MATCHED THEN INSERT VALUES (i, k)
--> ERROR 23503: insert or update on table "line" violates foreign key constraint "line_p_fkey"
--> Key (p)=(99) is not present in table "stock".
MERGE INTO line USING (VALUES (2)) v (i) ON id = i WHEN MATCHED THEN DELETE
--> ERROR 23503: update or delete on table "line" violates foreign key constraint "line_parent_fkey" on table "line"
--> Key (id)=(2) is still referenced from table "line".
MERGE INTO line USING (VALUES (2), (7)) v (i) ON id = i WHEN MATCHED THEN UPDATE SET id = 20 WHEN NOT MATCHED THEN INSERT VALUES (i)
--> ERROR 23503: update or delete on table "line" violates foreign key constraint "line_parent_fkey" on table "line"
--> Key (id)=(2) is still referenced from table "line".
MERGE INTO stock USING (VALUES (1), (4)) v (k) ON id = k WHEN MATCHED AND k = 1 THEN UPDATE SET id = 21 WHEN MATCHED THEN DELETE
--> MERGE 2
SELECT id, p, parent FROM line ORDER BY id
--> 1 | 21 | 2
--> 2 | NULL | NULL
--> 3 | 5 | 1

-- Triggers.
CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    RAISE NOTICE '% % % on %: % > %', TG_NAME, TG_OP, TG_LEVEL, TG_TABLE_NAME, to_jsonb(OLD) - 'region', to_jsonb(NEW) - 'region';
    RETURN CASE WHEN coalesce(NEW.n, OLD.n) IS DISTINCT FROM 0 THEN coalesce(NEW, OLD) END;
  END $$
--> CREATE FUNCTION
CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% of %', TG_OP, (SELECT array_agg(id ORDER BY id) FROM changed); RETURN NULL; END $$
--> CREATE FUNCTION
CREATE TABLE item (id int PRIMARY KEY, n int, note text $LOCALITY
--> CREATE TABLE
INSERT INTO item VALUES (1, 1), (2, 2), (3, 3), (4, 4)
--> INSERT 0 4
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OF note OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER before_all BEFORE INSERT OR UPDATE OR DELETE ON item EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER inserted AFTER INSERT ON item REFERENCING NEW TABLE changed EXECUTE FUNCTION count_rows()
--> CREATE TRIGGER
CREATE TRIGGER updated AFTER UPDATE ON item REFERENCING NEW TABLE changed EXECUTE FUNCTION count_rows()
--> CREATE TRIGGER
CREATE TRIGGER deleted AFTER DELETE ON item REFERENCING OLD TABLE changed EXECUTE FUNCTION count_rows()
--> CREATE TRIGGER
MERGE INTO item USING (VALUES (1), (2), (3), (4), (5), (6)) v (k) ON id = k
  WHEN MATCHED AND k = 1 THEN DELETE
  WHEN MATCHED AND k = 2 THEN UPDATE SET note = 'x'
  WHEN MATCHED THEN UPDATE SET n = 4 - k
  WHEN NOT MATCHED THEN INSERT VALUES (k, 6 - k)
--> NOTICE: before_all INSERT STATEMENT on item: <NULL> > <NULL>
--> NOTICE: before_all UPDATE STATEMENT on item: <NULL> > <NULL>
--> NOTICE: before_all DELETE STATEMENT on item: <NULL> > <NULL>
--> NOTICE: before_row DELETE ROW on item: {"n": 1, "id": 1, "note": null} > <NULL>
--> NOTICE: before_row UPDATE ROW on item: {"n": 2, "id": 2, "note": null} > {"n": 2, "id": 2, "note": "x"}
--> NOTICE: before_row UPDATE ROW on item: {"n": 3, "id": 3, "note": null} > {"n": 1, "id": 3, "note": null}
--> NOTICE: before_row UPDATE ROW on item: {"n": 4, "id": 4, "note": null} > {"n": 0, "id": 4, "note": null}
--> NOTICE: before_row INSERT ROW on item: <NULL> > {"n": 1, "id": 5, "note": null}
--> NOTICE: before_row INSERT ROW on item: <NULL> > {"n": 0, "id": 6, "note": null}
--> NOTICE: after_row DELETE ROW on item: {"n": 1, "id": 1, "note": null} > <NULL>
--> NOTICE: after_row UPDATE ROW on item: {"n": 2, "id": 2, "note": null} > {"n": 2, "id": 2, "note": "x"}
--> NOTICE: after_row UPDATE ROW on item: {"n": 3, "id": 3, "note": null} > {"n": 1, "id": 3, "note": null}
--> NOTICE: after_row INSERT ROW on item: <NULL> > {"n": 1, "id": 5, "note": null}
--> NOTICE: DELETE of {1}
--> NOTICE: UPDATE of {2,3}
--> NOTICE: INSERT of {5}
--> MERGE 4
MERGE INTO item USING (VALUES (9)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET n = 1
--> NOTICE: before_all UPDATE STATEMENT on item: <NULL> > <NULL>
--> NOTICE: UPDATE of <NULL>
--> MERGE 0
CREATE FUNCTION change_next() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE delivery SET n = 0 WHERE id <> OLD.id; RETURN OLD; END $$
--> CREATE FUNCTION
CREATE TRIGGER change_next BEFORE DELETE ON delivery FOR EACH ROW EXECUTE FUNCTION change_next()
--> CREATE TRIGGER
DO $$ BEGIN MERGE INTO delivery USING (VALUES (1), (2)) v (k) ON id = k WHEN MATCHED THEN DELETE; EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLSTATE; END $$
--> NOTICE: 27000
--> DO

-- Partitions.
CREATE TABLE reading (id int PRIMARY KEY, n int, note text) PARTITION BY RANGE (id)
--> CREATE TABLE
CREATE TABLE low PARTITION OF reading FOR VALUES FROM (0) TO (10)
--> CREATE TABLE
CREATE TABLE high (note text, n int, id int PRIMARY KEY)
--> CREATE TABLE
ALTER TABLE reading ATTACH PARTITION high FOR VALUES FROM (10) TO (20)
--> ALTER TABLE
INSERT INTO reading VALUES (1, 1), (2, 2), (11, 3), (12, 4)
--> INSERT 0 4
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OF note OR DELETE ON reading FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
MERGE INTO reading USING (VALUES (1), (2), (3), (11), (12), (13)) v (k) ON id = k
  WHEN MATCHED AND n = 1 THEN UPDATE SET id = id + 14
  WHEN MATCHED AND n = 3 THEN DELETE
  WHEN MATCHED THEN UPDATE SET note = n + k
  WHEN NOT MATCHED THEN INSERT VALUES (k, -k)
--> NOTICE: after_row DELETE ROW on low: {"n": 1, "id": 1, "note": null} > <NULL>
--> NOTICE: after_row INSERT ROW on high: <NULL> > {"n": 1, "id": 15, "note": null}
--> NOTICE: after_row UPDATE ROW on low: {"n": 2, "id": 2, "note": null} > {"n": 2, "id": 2, "note": "4"}
--> NOTICE: after_row INSERT ROW on low: <NULL> > {"n": -3, "id": 3, "note": null}
--> NOTICE: after_row DELETE ROW on high: {"n": 3, "id": 11, "note": null} > <NULL>
--> NOTICE: after_row UPDATE ROW on high: {"n": 4, "id": 12, "note": null} > {"n": 4, "id": 12, "note": "16"}
--> NOTICE: after_row INSERT ROW on high: <NULL> > {"n": -13, "id": 13, "note": null}
--> MERGE 6
SELECT tableoid::regclass, * FROM reading ORDER BY id
--> low | 2 | 2 | 4
--> low | 3 | -3 | NULL
--> high | 12 | 4 | 16
--> high | 13 | -13 | NULL
--> high | 15 | 1 | NULL
MERGE INTO reading USING (VALUES (12), (12)) v (k) ON id = k WHEN MATCHED THEN DELETE
--> ERROR 21000: MERGE command cannot affect row a second time
MERGE INTO reading USING (VALUES (20)) v (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k)
--> ERROR 23514: no partition of relation "reading" found for row
--> Partition key of the failing row contains (id) = (20).
MERGE INTO reading USING (VALUES (4)) v (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (2)
--> ERROR 23505: duplicate key value violates unique constraint "low_pkey"
--> Key (id)=(2) already exists.

-- Privileges.
CREATE ROLE merger
--> CREATE ROLE
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO merger', current_schema); END $$
--> DO
GRANT UPDATE ON event TO merger
--> GRANT
SET ROLE merger
--> SET
MERGE INTO event USING (SELECT) s ON false WHEN MATCHED THEN UPDATE SET name = 'x'
--> MERGE 0
MERGE INTO event USING (SELECT) s ON id = 1 WHEN MATCHED THEN UPDATE SET name = 'x'
--> ERROR 42501: permission denied for table event
MERGE INTO event USING (SELECT) s ON false WHEN MATCHED THEN UPDATE SET name = name
--> ERROR 42501: permission denied for table event
MERGE INTO event USING (SELECT) s ON false WHEN MATCHED AND id = 1 THEN UPDATE SET name = 'x'
--> ERROR 42501: permission denied for table event
MERGE INTO event USING (SELECT) s ON false WHEN MATCHED THEN DO NOTHING
--> ERROR 42501: permission denied for table event
MERGE INTO event USING (SELECT) s ON false WHEN MATCHED AND true THEN UPDATE SET name = 'x' WHEN MATCHED THEN DELETE
--> ERROR 42501: permission denied for table event
MERGE INTO event USING (SELECT) s ON false WHEN MATCHED THEN UPDATE SET name = 'x' WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
--> ERROR 42501: permission denied for table event
MERGE INTO event USING stock ON false WHEN MATCHED THEN UPDATE SET name = 'x'
--> ERROR 42501: permission denied for table stock
RESET ROLE
--> RESET
GRANT ALL ON event TO merger
--> GRANT
ALTER TABLE event ENABLE ROW LEVEL SECURITY
--> ALTER TABLE
SET ROLE merger
--> SET
MERGE INTO event USING (SELECT) s ON id > 0 WHEN MATCHED THEN DELETE
--> MERGE 0
MERGE INTO event USING (SELECT) s ON id > 0 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
--> ERROR 42501: new row violates row-level security policy for table "event"
RESET ROLE
--> RESET
DROP OWNED BY merger
--> DROP OWNED
DROP ROLE merger
--> DROP ROLE
