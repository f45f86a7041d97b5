-- The child's column rounds the new key back to the old one. PostgreSQL 15 commits that, and leaves an orphan.
CREATE TABLE parents (k numeric PRIMARY KEY); CREATE TABLE children (k numeric(10, 0) REFERENCES parents ON UPDATE CASCADE)
--> CREATE TABLE
INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1)
--> INSERT 0 2
UPDATE parents SET k = 1.4 WHERE k = 1
--> ERROR 23503: update or delete on table "parents" violates foreign key constraint "children_k_fkey" on table "children"
--> Key (k)=(1) is still referenced from table "children".
-- As in PostgreSQL, a key that rounds to that of another parent is accepted.
UPDATE parents SET k = 2.2 WHERE k = 1
--> UPDATE 1
TABLE children
--> 2
