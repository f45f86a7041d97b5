-- One statement gives a parent a new key, and writes a child that takes its region from it.
CREATE TABLE orders (k int PRIMARY KEY, id int, total int $LOCALITY
--> CREATE TABLE
CREATE TABLE lines (p int PRIMARY KEY REFERENCES orders $PARENT_LOCALITY
--> CREATE TABLE
INSERT INTO orders (k, id) SELECT k, k FROM generate_series(1, 9) k
--> INSERT 0 9
WITH a AS (UPDATE orders SET k = k + 10 WHERE k < 4), b AS (INSERT INTO lines (p) VALUES (11), (12), (13)) UPDATE orders SET total = 5 WHERE k = 4
--> UPDATE 1
WITH a AS (INSERT INTO lines (p) VALUES (14), (15), (16)) UPDATE orders SET k = k + 10 WHERE k IN (4, 5, 6)
--> UPDATE 3
WITH a AS (UPDATE lines SET p = p + 6 WHERE p < 14) UPDATE orders SET k = k + 10 WHERE k IN (7, 8, 9)
--> UPDATE 3
WITH a AS (INSERT INTO lines (p) VALUES (22)) UPDATE orders SET k = 21 WHERE k = 11
--> ERROR 23503: insert or update on table "lines" violates foreign key constraint "lines_p_fkey"
--> Key (p)=(22) is not present in table "orders".
SELECT p FROM lines ORDER BY p
--> 14
--> 15
--> 16
--> 17
--> 18
--> 19
-- Under NO ACTION, the children pass to the row that takes their parent's key.
WITH a AS (UPDATE orders SET k = 30 WHERE k = 14 RETURNING k) UPDATE orders SET k = 14 FROM a WHERE orders.k = 12
--> UPDATE 1
-- An action reaches a new child, in whichever region that was written.
CREATE TABLE notes (n int PRIMARY KEY, p int REFERENCES orders ON DELETE CASCADE $PARENT_LOCALITY
--> CREATE TABLE
WITH a AS (DELETE FROM orders WHERE k = 11 RETURNING k), b AS (UPDATE orders SET k = 11 FROM a WHERE orders.k = 13 RETURNING orders.k) INSERT INTO notes (n, p) SELECT 1, k FROM b
--> INSERT 0 1
WITH a AS (DELETE FROM orders WHERE k = 11 RETURNING k) INSERT INTO notes (n, p) SELECT 2, k FROM a
--> INSERT 0 1
SELECT count(*) FROM notes
--> 0
-- The check of a new child precedes the action of a later mutation.
WITH a AS (DELETE FROM orders WHERE k = 30) INSERT INTO notes (n, p) VALUES (3, 30)
--> ERROR 23503: insert or update on table "notes" violates foreign key constraint "notes_p_fkey"
--> Key (p)=(30) is not present in table "orders".
WITH a AS (INSERT INTO notes (n, p) VALUES (3, 30)) DELETE FROM orders WHERE k = 30
--> DELETE 1
-- A partly read mutation writes its other rows after the statement's action is queued.
CREATE TABLE owners (k int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE pets (p int REFERENCES owners ON UPDATE CASCADE)
--> CREATE TABLE
INSERT INTO owners VALUES (1), (2), (3), (4)
--> INSERT 0 4
WITH a AS (INSERT INTO pets VALUES (1), (2) RETURNING p) UPDATE owners SET k = 12 WHERE k = 2 AND EXISTS (TABLE a)
--> UPDATE 1
WITH a AS (INSERT INTO pets VALUES (1), (3) RETURNING p) UPDATE owners SET k = 13 WHERE k = 3 AND (TABLE a LIMIT 1) = 1
--> UPDATE 1
WITH a AS (INSERT INTO pets VALUES (1), (4) RETURNING p) UPDATE owners SET k = 14 WHERE k = 4 AND (SELECT count(*) FROM a) > 0
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(4) is not present in table "owners".
WITH a AS (INSERT INTO pets VALUES (4) RETURNING p) UPDATE owners SET k = 14 WHERE k = 4 RETURNING (SELECT count(*) FROM a)
--> 1
--> UPDATE 1
SELECT p FROM pets ORDER BY p
--> 1
--> 1
--> 12
--> 13
--> 14
-- An earlier action for another key does not postpone a check.
INSERT INTO orders (k, id) VALUES (41, 1), (42, 2)
--> INSERT 0 2
WITH a AS (DELETE FROM orders WHERE k = 41), b AS (INSERT INTO notes (n, p) VALUES (4, 41)) DELETE FROM orders WHERE k = 42
--> ERROR 23503: insert or update on table "notes" violates foreign key constraint "notes_p_fkey"
--> Key (p)=(41) is not present in table "orders".
