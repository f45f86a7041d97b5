-- A new child is checked after an earlier cascade has removed its parent, and before that parent's own action.
CREATE TABLE a (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE TABLE b (p int PRIMARY KEY REFERENCES a ON DELETE CASCADE ON UPDATE CASCADE $PARENT_LOCALITY
--> CREATE TABLE
CREATE TABLE c (p int REFERENCES b ON DELETE CASCADE ON UPDATE CASCADE, q int REFERENCES a ON DELETE CASCADE $PARENT_LOCALITY
--> CREATE TABLE
INSERT INTO a SELECT generate_series(1, 9)
--> INSERT 0 9
INSERT INTO b (p) SELECT id FROM a
--> INSERT 0 9
WITH gone AS (DELETE FROM a WHERE id = 1 RETURNING id) INSERT INTO c (p) TABLE gone
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "c_p_fkey"
--> Key (p)=(1) is not present in table "b".
WITH renamed AS (UPDATE a SET id = 11 WHERE id = 1 RETURNING id) INSERT INTO c (p) SELECT id - 10 FROM renamed
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "c_p_fkey"
--> Key (p)=(1) is not present in table "b".
-- It passes if it precedes the cascade, if an earlier action deletes the child, or if a cascade supplies its parent.
WITH gone AS (DELETE FROM a WHERE id = 1) INSERT INTO c (p) VALUES (1)
--> INSERT 0 1
WITH gone AS (DELETE FROM a WHERE id IN (3, 6) RETURNING id) INSERT INTO c (p) SELECT 6 FROM gone WHERE id = 3
--> INSERT 0 1
WITH gone AS (DELETE FROM a WHERE id = 2 RETURNING id) INSERT INTO c (p, q) SELECT id, id FROM gone
--> INSERT 0 1
WITH renamed AS (UPDATE a SET id = 14 WHERE id = 4 RETURNING id) INSERT INTO c (p) TABLE renamed
--> INSERT 0 1
SELECT p, q FROM c
--> 14 | NULL
-- An earlier action skips the check only if it changes that child.
WITH gone AS (DELETE FROM b WHERE p = 5), added AS (INSERT INTO c (p, q) VALUES (5, 7)) DELETE FROM a WHERE id = 8
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "c_p_fkey"
--> Key (p)=(5) is not present in table "b".
WITH gone AS (DELETE FROM b WHERE p = 5), added AS (INSERT INTO c (p, q) VALUES (5, 7)) DELETE FROM a WHERE id = 7
--> DELETE 1
-- The rows of one mutation are checked in their order.
CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON UPDATE CASCADE $LOCALITY
--> CREATE TABLE
INSERT INTO nodes (id) VALUES (3), (6), (9)
--> INSERT 0 3
UPDATE nodes SET parent = CASE id WHEN 3 THEN 6 END, id = CASE id WHEN 6 THEN 12 ELSE id END
--> ERROR 23503: insert or update on table "nodes" violates foreign key constraint "nodes_parent_fkey"
--> Key (parent)=(6) is not present in table "nodes".
INSERT INTO nodes VALUES (1, 6), (6, NULL) ON CONFLICT (id) DO UPDATE SET id = 12
--> ERROR 23503: insert or update on table "nodes" violates foreign key constraint "nodes_parent_fkey"
--> Key (parent)=(6) is not present in table "nodes".
UPDATE nodes SET parent = CASE id WHEN 9 THEN 6 END, id = CASE id WHEN 6 THEN 12 ELSE id END
--> UPDATE 3
UPDATE nodes SET parent = 3, id = 15 WHERE id = 3
--> UPDATE 1
SELECT id, parent FROM nodes ORDER BY id
--> 9 | 12
--> 12 | NULL
--> 15 | 15
UPDATE nodes SET id = id + 30, parent = parent + 30
--> UPDATE 3
-- Of a partly read insert, only the rows that are read precede the reader's action.
CREATE TABLE owners (k int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE pets (p int REFERENCES owners ON UPDATE CASCADE ON DELETE CASCADE)
--> CREATE TABLE
INSERT INTO owners SELECT generate_series(1, 10000)
--> INSERT 0 10000
WITH a AS (INSERT INTO pets VALUES (1), (2) RETURNING p) DELETE FROM owners WHERE k = 1 AND EXISTS (TABLE a)
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(1) is not present in table "owners".
WITH a AS (INSERT INTO pets VALUES (1), (2), (3) RETURNING p) DELETE FROM owners WHERE k = 2 AND EXISTS (SELECT FROM a WHERE p = 2)
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(2) is not present in table "owners".
WITH a AS (INSERT INTO pets VALUES (1), (2), (3) RETURNING p) DELETE FROM owners WHERE k IN (TABLE a LIMIT 2)
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(1) is not present in table "owners".
WITH a AS (INSERT INTO pets VALUES (1), (2), (3) RETURNING p) DELETE FROM owners WHERE k = 3 AND EXISTS (SELECT FROM a WHERE p = 2)
--> DELETE 1
WITH a AS (INSERT INTO pets VALUES (1), (4) RETURNING p) DELETE FROM owners WHERE k = 4 AND 2 >= ANY (TABLE a)
--> DELETE 1
WITH a AS (INSERT INTO pets VALUES (1), (5) RETURNING p), b AS (INSERT INTO nodes (id) TABLE a) DELETE FROM owners WHERE k = 5 AND EXISTS (TABLE a)
--> DELETE 1
SELECT p FROM pets ORDER BY p
--> 1
--> 1
--> 1
--> 2
-- The number of new children does not matter.
WITH a AS (INSERT INTO pets SELECT generate_series(6, 10000) RETURNING p) DELETE FROM owners WHERE k = (SELECT min(p) FROM a)
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(6) is not present in table "owners".
WITH a AS (DELETE FROM owners WHERE k = 6) INSERT INTO pets SELECT generate_series(6, 10000)
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(6) is not present in table "owners".

-- A mutation that streams the rows of a DELETE writes its child before the later ones are deleted.
CREATE TABLE streamed_parents (id int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE streamed_children (parent_id int REFERENCES streamed_parents ON DELETE CASCADE)
--> CREATE TABLE
INSERT INTO streamed_parents VALUES (4), (5), (6)
--> INSERT 0 3
WITH removed AS (DELETE FROM streamed_parents RETURNING id) INSERT INTO streamed_children SELECT 5 FROM removed WHERE id = 4
--> ERROR 23503: insert or update on table "streamed_children" violates foreign key constraint "streamed_children_parent_id_fkey"
--> Key (parent_id)=(5) is not present in table "streamed_parents".
BEGIN
--> BEGIN
WITH removed AS (DELETE FROM streamed_parents RETURNING id) INSERT INTO streamed_children SELECT 5 FROM removed WHERE id = 6
--> INSERT 0 1
ROLLBACK
--> ROLLBACK
WITH removed AS (DELETE FROM streamed_parents RETURNING id) INSERT INTO streamed_children SELECT min(id) + 1 FROM removed
--> INSERT 0 1
-- A query that reads the DELETE first leaves no parent to delete after the child.
INSERT INTO streamed_parents VALUES (4), (5)
--> INSERT 0 2
WITH removed AS (DELETE FROM streamed_parents RETURNING id), added AS (INSERT INTO streamed_children SELECT 5 FROM removed) SELECT count(*) FROM removed
--> 2

-- A search for a constant reads all rows of the insert, and so writes them before the reader's row.
WITH a AS (INSERT INTO pets VALUES (11), (12) RETURNING p) DELETE FROM owners WHERE k = 12 AND 11 IN (TABLE a)
--> ERROR 23503: insert or update on table "pets" violates foreign key constraint "pets_p_fkey"
--> Key (p)=(12) is not present in table "owners".
-- An action that changes another row with the same value does not cancel the check.
INSERT INTO c (p, q) VALUES (9, 8)
--> INSERT 0 1
WITH gone AS (DELETE FROM b WHERE p = 9), added AS (INSERT INTO c (p) VALUES (9)) DELETE FROM a WHERE id = 8
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "c_p_fkey"
--> Key (p)=(9) is not present in table "b".
-- An action that changes another column of a new child moves its check to the end of the queue.
CREATE TABLE pairs (id int PRIMARY KEY, x int REFERENCES owners ON DELETE SET NULL, y int REFERENCES a ON DELETE CASCADE $LOCALITY
--> CREATE TABLE
WITH gone AS (DELETE FROM a WHERE id = 9), added AS (INSERT INTO pairs VALUES (1, 20, 9)) DELETE FROM owners WHERE k = 20
--> DELETE 1
WITH added AS (INSERT INTO pairs VALUES (1, 21, 99)) DELETE FROM owners WHERE k = 21
--> ERROR 23503: insert or update on table "pairs" violates foreign key constraint "pairs_y_fkey"
--> Key (y)=(99) is not present in table "a".
SELECT id FROM pairs
--> SELECT 0
