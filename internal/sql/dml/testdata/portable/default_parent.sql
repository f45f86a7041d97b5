-- A child that SET DEFAULT gives to a removed parent gets that parent's action, in whichever region that was.
CREATE TABLE roots (id int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE parents (k int PRIMARY KEY, id int, root int REFERENCES roots ON DELETE CASCADE $LOCALITY
--> CREATE TABLE
CREATE TABLE children (p int DEFAULT 5 REFERENCES parents ON DELETE CASCADE ON UPDATE SET DEFAULT $PARENT_LOCALITY
--> CREATE TABLE
CREATE TABLE followers (p int DEFAULT 6 REFERENCES parents ON DELETE SET DEFAULT ON UPDATE CASCADE $PARENT_LOCALITY
--> CREATE TABLE
INSERT INTO roots VALUES (1)
--> INSERT 0 1
INSERT INTO parents (k, id, root) VALUES (2, 0, NULL), (3, 0, NULL), (5, 1, 1), (6, 2, NULL)
--> INSERT 0 4
INSERT INTO children (p) VALUES (2)
--> INSERT 0 1
INSERT INTO followers (p) VALUES (3)
--> INSERT 0 1
BEGIN
--> BEGIN
WITH a AS (UPDATE parents SET k = 7 WHERE k = 2 RETURNING k) DELETE FROM parents WHERE k = 5 AND (SELECT count(*) FROM a) = 1
--> DELETE 1
SELECT p FROM children
--> SELECT 0
ROLLBACK
--> ROLLBACK
-- The default parent is deleted by a cascade, which must precede SET DEFAULT to reach the child before its check.
WITH a AS (DELETE FROM roots) UPDATE parents SET k = 7 WHERE k = 2
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_p_fkey"
--> Key (p)=(5) is not present in table "parents".
WITH a AS (UPDATE parents SET k = 7 WHERE k = 2) DELETE FROM roots
--> DELETE 1
SELECT p FROM children
--> SELECT 0
WITH a AS (UPDATE parents SET k = 8 WHERE k = 6) DELETE FROM parents WHERE k = 3
--> DELETE 1
SELECT p FROM followers
--> 8
