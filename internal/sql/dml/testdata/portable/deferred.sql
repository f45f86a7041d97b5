CREATE TABLE p (id int PRIMARY KEY $LOCALITY;
--> CREATE TABLE
CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p DEFERRABLE INITIALLY DEFERRED, q int, CONSTRAINT late FOREIGN KEY (q) REFERENCES p DEFERRABLE $LOCALITY;
--> CREATE TABLE
SELECT pg_get_constraintdef(oid), condeferrable, condeferred FROM pg_constraint WHERE conrelid = 'c'::regclass AND contype = 'f' ORDER BY 1;
--> FOREIGN KEY (p) REFERENCES p(id) DEFERRABLE INITIALLY DEFERRED | t | t
--> FOREIGN KEY (q) REFERENCES p(id) DEFERRABLE | t | f
INSERT INTO c (id, p) VALUES (1, 1);
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "c_p_fkey"
--> Key (p)=(1) is not present in table "p".
BEGIN;
--> BEGIN
INSERT INTO c (id, p) VALUES (1, 1), (2, 2), (3, 3);
--> INSERT 0 3
INSERT INTO p (id) VALUES (1);
--> INSERT 0 1
DELETE FROM c WHERE id = 2;
--> DELETE 1
UPDATE c SET p = 1 WHERE id = 3;
--> UPDATE 1
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
DELETE FROM p;
--> DELETE 1
INSERT INTO p (id) VALUES (1);
--> INSERT 0 1
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
DELETE FROM p;
--> DELETE 1
SAVEPOINT s;
--> SAVEPOINT
INSERT INTO p (id) VALUES (1);
--> INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE;
--> SET CONSTRAINTS
ROLLBACK TO s;
--> ROLLBACK
COMMIT;
--> ERROR 23503: update or delete on table "p" violates foreign key constraint "c_p_fkey" on table "c"
--> Key (id)=(1) is still referenced from table "c".
BEGIN;
--> BEGIN
SET CONSTRAINTS late DEFERRED;
--> SET CONSTRAINTS
SET application_name = 'other';
--> SET
INSERT INTO c (id, q) VALUES (4, 4);
--> INSERT 0 1
SET CONSTRAINTS c_p_fkey IMMEDIATE;
--> SET CONSTRAINTS
SET CONSTRAINTS ALL IMMEDIATE;
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "late"
--> Key (q)=(4) is not present in table "p".
ROLLBACK;
--> ROLLBACK
BEGIN;
--> BEGIN
SET CONSTRAINTS ALL DEFERRED;
--> SET CONSTRAINTS
SET application_name = 'other';
--> SET
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
INSERT INTO c (id, q) VALUES (4, 4);
--> ERROR 23503: insert or update on table "c" violates foreign key constraint "late"
--> Key (q)=(4) is not present in table "p".
ROLLBACK;
--> ROLLBACK
SET CONSTRAINTS absent DEFERRED;
--> ERROR 42704: constraint "absent" does not exist
SELECT id, p FROM c ORDER BY id;
--> 1 | 1
--> 3 | 1

-- A key that no parent can have is deferred like any other.
CREATE TABLE pairs (id int, b int, PRIMARY KEY (id, b), UNIQUE (id, region) $LOCALITY;
--> CREATE TABLE
CREATE TABLE pair_uses (id int, a int, b int, c int, home text, FOREIGN KEY (a, b) REFERENCES pairs MATCH FULL INITIALLY DEFERRED, FOREIGN KEY (c, home) REFERENCES pairs (id, region) INITIALLY DEFERRED $LOCALITY;
--> CREATE TABLE
INSERT INTO pairs (id, b) VALUES (3, 3);
--> INSERT 0 1
BEGIN; INSERT INTO pair_uses (id, a, b, c, home) VALUES (1, 3, NULL, 3, 'nowhere');
--> BEGIN
UPDATE pair_uses SET b = 3, home = 'us-east';
--> UPDATE 1
COMMIT;
--> COMMIT
INSERT INTO pair_uses (id, a) VALUES (2, 3);
--> ERROR 23503: insert or update on table "pair_uses" violates foreign key constraint "pair_uses_a_b_fkey"
--> MATCH FULL does not allow mixing of null and nonnull key values.
INSERT INTO pair_uses (id, c, home) VALUES (2, 3, 'nowhere');
--> ERROR 23503: insert or update on table "pair_uses" violates foreign key constraint "pair_uses_c_home_fkey"
--> Key (c, home)=(3, nowhere) is not present in table "pairs".

-- The mutations of CREATE TABLE AS are checked like others.
CREATE TABLE archived AS WITH deleted AS (DELETE FROM pairs RETURNING id) TABLE deleted;
--> ERROR 23503: update or delete on table "pairs" violates foreign key constraint "pair_uses_a_b_fkey" on table "pair_uses"
--> Key (id, b)=(3, 3) is still referenced from table "pair_uses".
SELECT id FROM pairs;
--> 3
CREATE TABLE tickets (id serial PRIMARY KEY $LOCALITY;
--> CREATE TABLE
CREATE TABLE issued AS WITH inserted AS (INSERT INTO tickets DEFAULT VALUES RETURNING id) TABLE inserted;
--> SELECT 1

-- A row that NOT VALID exempts does not fail the check of another row with its key.
CREATE TABLE authors (id int PRIMARY KEY $LOCALITY;
--> CREATE TABLE
CREATE TABLE books (id int PRIMARY KEY, author int $LOCALITY;
--> CREATE TABLE
CREATE INDEX ON books (author);
--> CREATE INDEX
INSERT INTO books VALUES (1, 5);
--> INSERT 0 1
ALTER TABLE books ADD FOREIGN KEY (author) REFERENCES authors DEFERRABLE INITIALLY DEFERRED NOT VALID;
--> ALTER TABLE
BEGIN;
--> BEGIN
SAVEPOINT a;
--> SAVEPOINT
INSERT INTO books VALUES (2, 5);
--> INSERT 0 1
ROLLBACK TO a;
--> ROLLBACK
INSERT INTO books VALUES (3, 5);
--> INSERT 0 1
DELETE FROM books WHERE id = 3;
--> DELETE 1
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
INSERT INTO books VALUES (2, 5);
--> INSERT 0 1
UPDATE books SET id = 3 WHERE id = 2;
--> UPDATE 1
COMMIT;
--> ERROR 23503: insert or update on table "books" violates foreign key constraint "books_author_fkey"
--> Key (author)=(5) is not present in table "authors".
BEGIN;
--> BEGIN
INSERT INTO authors VALUES (5);
--> INSERT 0 1
DELETE FROM authors;
--> DELETE 1
COMMIT;
--> ERROR 23503: update or delete on table "authors" violates foreign key constraint "books_author_fkey" on table "books"
--> Key (id)=(5) is still referenced from table "books".
SELECT id FROM books;
--> 1

-- A proposed row that is not inserted needs no parent.
CREATE TABLE counters (id int PRIMARY KEY, author int REFERENCES authors DEFERRABLE INITIALLY DEFERRED, hits int $LOCALITY;
--> CREATE TABLE
INSERT INTO counters VALUES (1, NULL, 0);
--> INSERT 0 1
INSERT INTO counters VALUES (1, 99) ON CONFLICT DO NOTHING;
--> INSERT 0 0
INSERT INTO counters VALUES (1, 99) ON CONFLICT (id) DO UPDATE SET hits = counters.hits + 1;
--> INSERT 0 1
INSERT INTO counters VALUES (1, 99);
--> ERROR 23505: duplicate key value violates unique constraint "counters_pkey"
--> Key (id)=(1) already exists.
INSERT INTO counters VALUES (2, 99) ON CONFLICT DO NOTHING;
--> ERROR 23503: insert or update on table "counters" violates foreign key constraint "counters_author_fkey"
--> Key (author)=(99) is not present in table "authors".

-- Neither an update of another column nor a removal that was rolled back ends that exemption.
ALTER TABLE books ADD title text;
--> ALTER TABLE
BEGIN;
--> BEGIN
INSERT INTO books (id, author) VALUES (2, 5);
--> INSERT 0 1
DELETE FROM books WHERE id = 2;
--> DELETE 1
UPDATE books SET title = 'a', author = author;
--> UPDATE 1
SAVEPOINT a;
--> SAVEPOINT
INSERT INTO authors VALUES (5);
--> INSERT 0 1
DELETE FROM authors;
--> DELETE 1
ROLLBACK TO a;
--> ROLLBACK
COMMIT;
--> COMMIT
BEGIN;
--> BEGIN
UPDATE books SET author = NULL;
--> UPDATE 1
UPDATE books SET author = 5;
--> UPDATE 1
UPDATE books SET title = 'b';
--> UPDATE 1
COMMIT;
--> ERROR 23503: insert or update on table "books" violates foreign key constraint "books_author_fkey"
--> Key (author)=(5) is not present in table "authors".
BEGIN;
--> BEGIN
INSERT INTO books (id, author) VALUES (2, 6);
--> INSERT 0 1
SAVEPOINT a;
--> SAVEPOINT
UPDATE books SET author = NULL;
--> UPDATE 2
SET CONSTRAINTS ALL IMMEDIATE;
--> SET CONSTRAINTS
ROLLBACK TO a;
--> ROLLBACK
UPDATE books SET title = 'c';
--> UPDATE 2
COMMIT;
--> ERROR 23503: insert or update on table "books" violates foreign key constraint "books_author_fkey"
--> Key (author)=(6) is not present in table "authors".
SELECT id, title FROM books;
--> 1 | a
