-- A row that predates a NOT VALID foreign key stays exempt when its primary key or region changes.
CREATE TABLE parents (id int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE children (id int PRIMARY KEY, parent int $LOCALITY
--> CREATE TABLE
INSERT INTO children VALUES (1, 5)
--> INSERT 0 1
ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES parents DEFERRABLE INITIALLY DEFERRED NOT VALID
--> ALTER TABLE
BEGIN
--> BEGIN
INSERT INTO children VALUES (2, 5)
--> INSERT 0 1
DELETE FROM children WHERE id = 2
--> DELETE 1
UPDATE children SET id = 3
--> UPDATE 1
COMMIT
--> COMMIT
BEGIN
--> BEGIN
UPDATE children SET id = 1
--> UPDATE 1
INSERT INTO children VALUES (2, 5)
--> INSERT 0 1
DELETE FROM children WHERE id = 2
--> DELETE 1
COMMIT
--> COMMIT
-- No other row inherits the exemption.
BEGIN
--> BEGIN
INSERT INTO children VALUES (2, 5)
--> INSERT 0 1
UPDATE children SET id = id + 10
--> UPDATE 2
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(5) is not present in table "parents".
BEGIN
--> BEGIN
UPDATE children SET id = 3
--> UPDATE 1
DELETE FROM children
--> DELETE 1
INSERT INTO children VALUES (3, 5)
--> INSERT 0 1
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(5) is not present in table "parents".
BEGIN
--> BEGIN
UPDATE children SET id = 3
--> UPDATE 1
INSERT INTO children VALUES (1, 5)
--> INSERT 0 1
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(5) is not present in table "parents".
BEGIN
--> BEGIN
UPDATE children SET id = 3
--> UPDATE 1
UPDATE children SET parent = 6
--> UPDATE 1
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(6) is not present in table "parents".
BEGIN
--> BEGIN
UPDATE children SET id = 3
--> UPDATE 1
DELETE FROM children
--> DELETE 1
INSERT INTO children VALUES (2, 5)
--> INSERT 0 1
UPDATE children SET id = 3
--> UPDATE 1
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(5) is not present in table "parents".
BEGIN
--> BEGIN
SAVEPOINT a
--> SAVEPOINT
UPDATE children SET id = 3
--> UPDATE 1
ROLLBACK TO a
--> ROLLBACK
INSERT INTO children VALUES (3, 5)
--> INSERT 0 1
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(5) is not present in table "parents".
BEGIN
--> BEGIN
INSERT INTO children VALUES (3, 5)
--> INSERT 0 1
SAVEPOINT a
--> SAVEPOINT
DELETE FROM children WHERE id = 3
--> DELETE 1
UPDATE children SET id = 3
--> UPDATE 1
ROLLBACK TO a
--> ROLLBACK
COMMIT
--> ERROR 23503: insert or update on table "children" violates foreign key constraint "children_parent_fkey"
--> Key (parent)=(5) is not present in table "parents".
SELECT id, parent FROM children
--> 1 | 5
-- The row also stays exempt at the primary key of a violating row that is gone, or if an action moves it.
BEGIN; INSERT INTO children VALUES (2, 5); DELETE FROM children WHERE id = 2; UPDATE children SET id = 2
--> BEGIN
COMMIT
--> COMMIT
CREATE TABLE numbers (id int PRIMARY KEY); INSERT INTO numbers VALUES (2), (3)
--> CREATE TABLE
ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES numbers ON UPDATE CASCADE
--> ALTER TABLE
BEGIN; INSERT INTO children VALUES (3, 5); DELETE FROM children WHERE id = 3; UPDATE numbers SET id = 4 WHERE id = 2
--> BEGIN
COMMIT
--> COMMIT
SELECT id, parent FROM children
--> 4 | 5
