-- A row that two actions change takes its children through both changes.
CREATE TABLE users (id int PRIMARY KEY $LOCALITY;
--> CREATE TABLE
CREATE TABLE chats (id int, a int REFERENCES users ON UPDATE CASCADE, b int REFERENCES users ON UPDATE CASCADE, PRIMARY KEY (a, b) $LOCALITY;
--> CREATE TABLE
CREATE TABLE messages (id int PRIMARY KEY, a int, b int, FOREIGN KEY (a, b) REFERENCES chats ON UPDATE CASCADE $LOCALITY;
--> CREATE TABLE
INSERT INTO users (id) VALUES (6), (9), (12);
--> INSERT 0 3
INSERT INTO chats (id, a, b) VALUES (1, 6, 9), (2, 6, 12);
--> INSERT 0 2
INSERT INTO messages (id, a, b) VALUES (1, 6, 9), (2, 6, 12);
--> INSERT 0 2
UPDATE users SET id = id - 3;
--> UPDATE 3
SELECT id, a, b FROM messages ORDER BY id;
--> 1 | 3 | 6
--> 2 | 3 | 9
UPDATE users SET id = id + 300;
--> UPDATE 3
SELECT id, a, b FROM messages ORDER BY id;
--> 1 | 303 | 306
--> 2 | 303 | 309

-- The keys of a row are checked before the cascades of the rows that it changes.
CREATE TABLE customers (id int PRIMARY KEY $LOCALITY;
--> CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, p int REFERENCES customers ON DELETE CASCADE $PARENT_LOCALITY;
--> CREATE TABLE
CREATE TABLE invoices (id int PRIMARY KEY, restricted int REFERENCES customers ON DELETE RESTRICT, plain int REFERENCES customers, deferred int REFERENCES customers INITIALLY DEFERRED, p int REFERENCES orders ON DELETE CASCADE $PARENT_LOCALITY;
--> CREATE TABLE
INSERT INTO customers (id) VALUES (1), (2), (3), (4), (5);
--> INSERT 0 5
INSERT INTO orders (id, p) VALUES (1, 1), (2, 2), (3, 3);
--> INSERT 0 3
INSERT INTO invoices (id, restricted, plain, deferred, p) VALUES (1, 1, NULL, NULL, 1), (2, NULL, 2, NULL, 2), (3, NULL, NULL, 3, 3);
--> INSERT 0 3
DELETE FROM customers WHERE id = 1;
--> ERROR 23503: update or delete on table "customers" violates foreign key constraint "invoices_restricted_fkey" on table "invoices"
--> Key (id)=(1) is still referenced from table "invoices".
DELETE FROM customers WHERE id = 2;
--> ERROR 23503: update or delete on table "customers" violates foreign key constraint "invoices_plain_fkey" on table "invoices"
--> Key (id)=(2) is still referenced from table "invoices".
DELETE FROM customers WHERE id = 3;
--> DELETE 1
SELECT id FROM invoices ORDER BY id;
--> 1
--> 2

-- The keys of one row act in the order of their creation.
CREATE TABLE notes (id int PRIMARY KEY, earlier int REFERENCES customers ON DELETE RESTRICT, p int REFERENCES customers ON DELETE CASCADE, later int REFERENCES customers ON DELETE RESTRICT $PARENT_LOCALITY;
--> CREATE TABLE
INSERT INTO notes (id, earlier, p, later) VALUES (4, 4, 4, NULL), (5, NULL, 5, 5);
--> INSERT 0 2
DELETE FROM customers WHERE id = 4;
--> ERROR 23503: update or delete on table "customers" violates foreign key constraint "notes_earlier_fkey" on table "notes"
--> Key (id)=(4) is still referenced from table "notes".
DELETE FROM customers WHERE id = 5;
--> DELETE 1
SELECT id FROM notes;
--> 4

-- All actions of a row precede those of the next row.
CREATE TABLE codes (id int PRIMARY KEY, alias int UNIQUE $LOCALITY;
--> CREATE TABLE
CREATE TABLE uses (id int PRIMARY KEY, code int DEFAULT 9 REFERENCES codes ON DELETE CASCADE REFERENCES codes (alias) ON DELETE SET DEFAULT $LOCALITY;
--> CREATE TABLE
INSERT INTO codes (id, alias) VALUES (3, 6), (6, 3), (9, 9);
--> INSERT 0 3
INSERT INTO uses (id, code) VALUES (1, 3), (2, 6);
--> INSERT 0 2
DELETE FROM codes WHERE id < 9;
--> DELETE 2
SELECT id, code FROM uses;
--> 2 | 9

-- The key order of the parents does not fail a statement, whether it or a cascade deletes them.
CREATE TABLE teams (id int PRIMARY KEY $LOCALITY;
--> CREATE TABLE
CREATE TABLE members (id int PRIMARY KEY, team int REFERENCES teams ON DELETE CASCADE $LOCALITY;
--> CREATE TABLE
CREATE TABLE documents (id int PRIMARY KEY, reviewer int REFERENCES members, approver int REFERENCES members ON DELETE RESTRICT, owner int REFERENCES members ON DELETE CASCADE, reader int REFERENCES members ON DELETE SET NULL $LOCALITY;
--> CREATE TABLE
INSERT INTO teams (id) VALUES (1);
--> INSERT 0 1
INSERT INTO members (id, team) VALUES (6, NULL), (5, NULL), (4, 1), (3, 1), (2, NULL), (1, NULL);
--> INSERT 0 6
INSERT INTO documents (id, reviewer, approver, owner, reader) VALUES (1, 1, 1, 2, NULL), (2, 3, 3, 4, NULL), (3, 5, NULL, NULL, 6);
--> INSERT 0 3
DELETE FROM members WHERE id + 0 < 3;
--> DELETE 2
DELETE FROM teams;
--> DELETE 1
DELETE FROM members;
--> ERROR 23503: update or delete on table "members" violates foreign key constraint "documents_reviewer_fkey" on table "documents"
--> Key (id)=(5) is still referenced from table "documents".

-- The actions of a WITH query that the statement does not read follow those of the statement, the last query first.
WITH deleted AS (DELETE FROM orders WHERE id = 1) DELETE FROM customers WHERE id = 1;
--> ERROR 23503: update or delete on table "customers" violates foreign key constraint "invoices_restricted_fkey" on table "invoices"
--> Key (id)=(1) is still referenced from table "invoices".
WITH a AS (DELETE FROM orders WHERE id = 1), b AS (DELETE FROM customers WHERE id = 1) SELECT 1;
--> ERROR 23503: update or delete on table "customers" violates foreign key constraint "invoices_restricted_fkey" on table "invoices"
--> Key (id)=(1) is still referenced from table "invoices".
WITH deleted AS (DELETE FROM customers WHERE id = 2) DELETE FROM orders WHERE id = 2;
--> DELETE 1
WITH deleted AS (DELETE FROM orders WHERE id = 1 RETURNING p) DELETE FROM customers WHERE id IN (TABLE deleted);
--> DELETE 1

-- One order of the parents must satisfy all checks.
CREATE TABLE players (id int PRIMARY KEY, team int REFERENCES teams ON DELETE CASCADE $LOCALITY;
--> CREATE TABLE
CREATE TABLE games (id int PRIMARY KEY, host int REFERENCES players ON DELETE CASCADE, guest int REFERENCES players ON DELETE CASCADE, referee int REFERENCES players ON DELETE RESTRICT, scorer int REFERENCES players $LOCALITY;
--> CREATE TABLE
INSERT INTO teams (id) VALUES (1), (2);
--> INSERT 0 2
INSERT INTO players (id, team) VALUES (3, 1), (1, 1), (2, 1), (4, 2), (5, 2);
--> INSERT 0 5
INSERT INTO games (id, host, referee) VALUES (1, 1, 2), (2, 2, 1);
--> INSERT 0 2
DELETE FROM players;
--> ERROR 23503: update or delete on table "players" violates foreign key constraint "games_referee_fkey" on table "games"
--> Key (id)=(1) is still referenced from table "games".
DELETE FROM teams;
--> ERROR 23503: update or delete on table "players" violates foreign key constraint "games_referee_fkey" on table "games"
--> Key (id)=(1) is still referenced from table "games".
UPDATE games SET scorer = referee, referee = NULL;
--> UPDATE 2
DELETE FROM players;
--> ERROR 23503: update or delete on table "players" violates foreign key constraint "games_scorer_fkey" on table "games"
--> Key (id)=(1) is still referenced from table "games".
UPDATE games SET referee = scorer, guest = nullif(id + 1, 2);
--> UPDATE 2
BEGIN;
--> BEGIN
DELETE FROM players;
--> DELETE 5
ROLLBACK;
--> ROLLBACK
-- Some order of the players would do, but no order of their teams.
DELETE FROM games;
--> DELETE 2
INSERT INTO games (id, host, referee) VALUES (1, 1, 4), (2, 5, 2);
--> INSERT 0 2
DELETE FROM teams;
--> ERROR 23503: update or delete on table "players" violates foreign key constraint "games_referee_fkey" on table "games"
--> Key (id)=(2) is still referenced from table "games".
