-- A mutation that only RETURNING reads runs after the first row of the statement.
CREATE TABLE t (id int PRIMARY KEY, v int $LOCALITY
--> CREATE TABLE
INSERT INTO t VALUES (3, 0), (6, 0), (9, 0)
--> INSERT 0 3
BEGIN
--> BEGIN
WITH a AS (UPDATE t SET v = 1 WHERE id = 3 RETURNING v) UPDATE t SET v = 9 WHERE id = 3 RETURNING (SELECT v FROM a)
--> NULL
--> UPDATE 1
SELECT v FROM t WHERE id = 3
--> 9
ROLLBACK
--> ROLLBACK
BEGIN
--> BEGIN
WITH a AS (UPDATE t SET v = 1 WHERE id < 9 RETURNING v) UPDATE t SET v = 2 RETURNING id, (SELECT count(*) FROM a)
--> 3 | 1
--> 9 | 1
--> UPDATE 2
SELECT id, v FROM t ORDER BY id
--> 3 | 2
--> 6 | 1
--> 9 | 2
ROLLBACK
--> ROLLBACK
WITH a AS (UPDATE t SET v = 4 WHERE id = 6 RETURNING v) UPDATE t SET v = v + 10 WHERE id IN (3, 6, 9) RETURNING id, (SELECT v FROM a)
--> 3 | 4
--> 9 | 4
--> UPDATE 2
WITH a AS (UPDATE t SET v = 5 WHERE id = 9 RETURNING v) UPDATE t SET v = 0 WHERE id = 1 RETURNING (SELECT v FROM a)
--> UPDATE 0
WITH a AS (UPDATE t SET v = 6 RETURNING v), b AS (UPDATE t SET v = 7) DELETE FROM t WHERE id = 3 RETURNING v, (SELECT count(*) FROM a)
--> 10 | 2
--> DELETE 1
SELECT id, v FROM t ORDER BY id
--> 6 | 6
--> 9 | 6
WITH a AS (DELETE FROM t WHERE id = 6 RETURNING v) INSERT INTO t VALUES (6, 1) RETURNING (SELECT v FROM a)
--> ERROR 23505: duplicate key value violates unique constraint "t_pkey"
--> Key (id)=(6) already exists.
WITH a AS (DELETE FROM t WHERE id = 6 RETURNING v) INSERT INTO t VALUES (1, 1), (6, 1) RETURNING id, (SELECT v FROM a)
--> 1 | 6
--> 6 | 6
--> INSERT 0 2
WITH a AS (INSERT INTO t VALUES (2, 2), (4, 2) ON CONFLICT DO NOTHING RETURNING v) INSERT INTO t VALUES (1, 3), (2, 3), (4, 3), (5, 3) ON CONFLICT DO NOTHING RETURNING id, (SELECT count(*) FROM a)
--> 2 | 1
--> 5 | 1
--> INSERT 0 2
SELECT id, v FROM t ORDER BY id
--> 1 | 1
--> 2 | 3
--> 4 | 2
--> 5 | 3
--> 6 | 1
--> 9 | 6
CREATE TABLE c (n int PRIMARY KEY, p int REFERENCES t ON DELETE CASCADE $PARENT_LOCALITY
--> CREATE TABLE
WITH a AS (INSERT INTO c (n, p) VALUES (1, 1), (2, 2) RETURNING n) INSERT INTO c (n, p) VALUES (3, 4), (4, 5) RETURNING n, (SELECT count(*) FROM a)
--> 3 | 2
--> 4 | 2
--> INSERT 0 2
-- The first row is also checked before the actions of such a mutation.
WITH a AS (DELETE FROM t WHERE id = 6 RETURNING v) INSERT INTO c (n, p) VALUES (5, 6) RETURNING (SELECT v FROM a)
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "c_p_fkey"
--> Key (p)=(6) is not present in table "t".
WITH a AS (DELETE FROM t WHERE id = 6 RETURNING v) INSERT INTO c (n, p) VALUES (5, 1), (6, 6) RETURNING (SELECT v FROM a)
--> 1
--> 1
--> INSERT 0 2
SELECT n, p FROM c ORDER BY n
--> 1 | 1
--> 2 | 2
--> 3 | 4
--> 4 | 5
--> 5 | 1
-- The same holds for the RETURNING list of a WITH query. A mutation that SET reads changes the row first.
WITH a AS (UPDATE t SET v = 1 WHERE id = 9 RETURNING v), b AS (UPDATE t SET v = 9 WHERE id = 9 RETURNING (SELECT v FROM a)) TABLE b
--> NULL
WITH a AS (UPDATE t SET v = 2 WHERE id = 5 RETURNING v) UPDATE t SET v = (SELECT v + 1 FROM a) WHERE id = 5
--> UPDATE 0
SELECT id, v FROM t WHERE id >= 5 ORDER BY id
--> 5 | 2
--> 9 | 9
