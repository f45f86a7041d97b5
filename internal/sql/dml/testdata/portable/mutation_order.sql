-- A WITH query that nothing reads changes its table after the statement, the last query first.
CREATE TABLE tags (id int PRIMARY KEY, v int $LOCALITY
--> CREATE TABLE
INSERT INTO tags VALUES (1), (2)
--> INSERT 0 2
WITH added AS (INSERT INTO tags VALUES (2), (3) ON CONFLICT DO NOTHING) DELETE FROM tags
--> DELETE 2
SELECT id FROM tags ORDER BY id
--> 2
--> 3
WITH changed AS (UPDATE tags SET v = 1) UPDATE tags SET v = 2 WHERE id = 2 RETURNING id
--> 2
--> UPDATE 1
SELECT id, v FROM tags ORDER BY id
--> 2 | 2
--> 3 | 1
WITH a AS (UPDATE tags SET v = 3), b AS (UPDATE tags SET v = 4 WHERE id = 2) SELECT 1
--> 1
SELECT id, v FROM tags ORDER BY id
--> 2 | 4
--> 3 | 3
WITH deleted AS (DELETE FROM tags WHERE id = 2) INSERT INTO tags VALUES (2, 5) ON CONFLICT DO NOTHING
--> INSERT 0 0
SELECT id, v FROM tags ORDER BY id
--> 3 | 3
WITH deleted AS (DELETE FROM tags RETURNING id), tags_copy AS (INSERT INTO tags SELECT id + 1, 6 FROM deleted) UPDATE tags SET v = 7
--> UPDATE 1
SELECT id, v FROM tags ORDER BY id
--> 3 | 7
-- A query still follows those that it reads, and a name of a later query means a table.
CREATE TABLE log (id int)
--> CREATE TABLE
INSERT INTO log VALUES (8)
--> INSERT 0 1
WITH a AS (INSERT INTO tags SELECT id FROM log RETURNING id), log AS (INSERT INTO tags SELECT id + 1 FROM a) SELECT id FROM a
--> 8
WITH a AS (DELETE FROM tags WHERE id = 8 RETURNING id), b AS (INSERT INTO log TABLE a RETURNING id), c AS (INSERT INTO log SELECT id + 10 FROM b) DELETE FROM tags WHERE id = 3
--> DELETE 1
SELECT id FROM tags UNION ALL SELECT -id FROM log ORDER BY id
--> -18
--> -8
--> -8
--> 9
WITH RECURSIVE a AS (INSERT INTO tags SELECT id + 1 FROM b), b AS (DELETE FROM tags RETURNING id) INSERT INTO tags VALUES (20) RETURNING id
--> 20
--> INSERT 0 1
SELECT id FROM tags ORDER BY id
--> 10
--> 20
-- Queries start in the order of evaluation: an uncorrelated WHERE, FROM, the rest of WHERE, then the select list.
WITH old AS (DELETE FROM tags WHERE id = 10 RETURNING id), new AS (INSERT INTO tags VALUES (10, 1) RETURNING v) SELECT id, (SELECT v FROM new) FROM old
--> 10 | 1
WITH old AS (DELETE FROM tags WHERE id = 10 RETURNING id), new AS (INSERT INTO tags VALUES (10, 2) RETURNING v) SELECT v FROM new WHERE v > 0 AND EXISTS (SELECT FROM old)
--> 2
WITH new AS (INSERT INTO tags VALUES (10, 3) RETURNING id), old AS (DELETE FROM tags WHERE id = 10 RETURNING id) SELECT id FROM old WHERE NOT EXISTS (SELECT FROM new WHERE new.id <> old.id)
--> 10
-- Neither a hidden name nor an unread query reads a mutation.
WITH a AS (UPDATE tags SET v = 7 RETURNING id) UPDATE tags SET v = (WITH a AS (SELECT 8 x) SELECT x FROM a) RETURNING v
--> 8
--> 8
--> UPDATE 2
WITH a AS (UPDATE tags SET v = 1 RETURNING id), b AS (UPDATE tags SET v = 2), c AS (TABLE a) SELECT 1
--> 1
SELECT DISTINCT v FROM tags
--> 2
