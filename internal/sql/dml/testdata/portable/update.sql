CREATE TABLE t (id int PRIMARY KEY, a int, b text UNIQUE, doubled int GENERATED ALWAYS AS (a * 2) STORED $LOCALITY;
--> CREATE TABLE
CREATE INDEX ON t (a DESC) INCLUDE (b);
--> CREATE INDEX
CREATE TABLE u (id int, v int $LOCALITY;
--> CREATE TABLE
INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, NULL);
--> INSERT 0 3
INSERT INTO u VALUES (1, 7), (1, 7), (2, 8);
--> INSERT 0 3
UPDATE t SET a = a + 100 WHERE a > 10;
--> UPDATE 2
UPDATE t SET id = id + 10 WHERE id = 3 RETURNING *;
--> 13 | 130 | NULL | 260 | us-west
--> UPDATE 1
UPDATE t SET id = 1 WHERE id = 2;
--> ERROR 23505: duplicate key value violates unique constraint "t_pkey"
--> Key (id)=(1) already exists.
UPDATE t SET b = 'a' WHERE id = 2;
--> ERROR 23505: duplicate key value violates unique constraint "t_b_key"
--> Key (b)=(a) already exists.
UPDATE t SET b = 'c' WHERE id = 2;
--> UPDATE 1
SELECT a, b FROM t WHERE a = 120;
--> 120 | c
UPDATE t SET b = b;
--> UPDATE 3
UPDATE t SET a = t.a + u.v FROM u WHERE u.id = t.id AND t.id = 1 RETURNING t.a, u.v;
--> 17 | 7
--> UPDATE 1
UPDATE t AS x SET (a, b) = (SELECT max(v), 'm' || x.id FROM u WHERE u.id = x.id) WHERE id < 3;
--> UPDATE 2
UPDATE t SET a = 1, a = 2;
--> ERROR 42601: multiple assignments to same column "a"
UPDATE t SET missing = 1;
--> ERROR 42703: column "missing" of relation "t" does not exist
UPDATE t SET doubled = 1;
--> ERROR 428C9: column "doubled" can only be updated to DEFAULT
UPDATE t SET (a, b) = ROW(1);
--> ERROR 42601: number of columns does not match number of values
UPDATE t SET a = DEFAULT, doubled = DEFAULT WHERE id = 13;
--> UPDATE 1
SELECT * FROM t ORDER BY id;
--> 1 | 7 | m1 | 14 | us-west
--> 2 | 8 | m2 | 16 | eu-west
--> 13 | NULL | NULL | NULL | us-west
WITH moved AS (DELETE FROM t WHERE id = 13 RETURNING id) INSERT INTO u SELECT id, 0 FROM moved RETURNING id;
--> 13
--> INSERT 0 1
WITH changed AS (UPDATE t SET a = 0 WHERE id = 1 RETURNING a) SELECT changed.a, t.a FROM changed, t WHERE t.id = 1;
--> 0 | 7
WITH first AS (UPDATE t SET a = 5 WHERE id = 1 RETURNING id) UPDATE t SET a = 6 WHERE id >= (SELECT id FROM first) RETURNING id;
--> 2
--> UPDATE 1
SELECT id, a FROM t WHERE a > 0 ORDER BY a;
--> 1 | 5
--> 2 | 6
DELETE FROM t USING u WHERE u.id = t.id AND u.v = 7 RETURNING t.id, u.v;
--> 1 | 7
--> DELETE 1
DELETE FROM t WHERE id IN (SELECT id FROM u) RETURNING b;
--> m2
--> DELETE 1
SELECT count(*) FROM t WHERE a > 0;
--> 0
ALTER TABLE u ADD list int[];
--> ALTER TABLE
UPDATE u SET list[2] = v WHERE id = 2 RETURNING list;
--> [2:2]={8}
--> UPDATE 1
UPDATE u SET list[4] = '1' WHERE id = 2 RETURNING list;
--> [2:4]={8,NULL,1}
--> UPDATE 1
UPDATE u SET (v, list) = (SELECT 1, u.list WHERE false) WHERE id = 2 RETURNING v, list;
--> NULL | NULL
--> UPDATE 1
CREATE TABLE vectors (id int PRIMARY KEY, items int[], a int, b int $LOCALITY;
--> CREATE TABLE
INSERT INTO vectors VALUES (1, '{1,2}', 0, 0);
--> INSERT 0 1
UPDATE vectors SET items[1] = items[2], a = 7, items[2] = items[1], items[4] = 6 RETURNING items, a;
--> {2,1,NULL,6} | 7
--> UPDATE 1
UPDATE vectors SET items = '{}', items[2] = 6;
--> ERROR 42601: multiple assignments to same column "items"
UPDATE vectors SET items[2] = 6, items = '{}';
--> ERROR 42601: multiple assignments to same column "items"
UPDATE vectors SET (a, b) = ROW(source.*) FROM (SELECT 1, 2) source (x, y) RETURNING a, b;
--> 1 | 2
--> UPDATE 1
UPDATE vectors SET (a, b) = ROW(source.*, 3) FROM (SELECT 1, 2) source (x, y);
--> ERROR 42601: number of columns does not match number of values
UPDATE vectors SET a = 1 / 0 WHERE id = 2;
--> ERROR 22012: division by zero
UPDATE vectors SET (items[1], a) = (SELECT 8, 9), items[2] = 0 RETURNING items, a;
--> {8,0,NULL,6} | 9
--> UPDATE 1
UPDATE vectors SET items[2] = 5, (a, items[1]) = (SELECT 3, 4) RETURNING items, a;
--> {4,5,NULL,6} | 3
--> UPDATE 1
INSERT INTO vectors (id, a) VALUES ((ROW(5, 6)).*) RETURNING id, a;
--> 5 | 6
--> INSERT 0 1
