-- A referential action evaluates the expressions of a child table as that table's owner.
CREATE ROLE tenant;
--> CREATE ROLE
CREATE TABLE products (id int PRIMARY KEY $LOCALITY;
--> CREATE TABLE
INSERT INTO products (id) VALUES (1), (2), (3), (4);
--> INSERT 0 4
CREATE SEQUENCE invoice_numbers START 100;
--> CREATE SEQUENCE
GRANT CREATE ON SCHEMA public TO tenant;
--> GRANT
GRANT REFERENCES ON products TO tenant;
--> GRANT
SET ROLE tenant;
--> SET
CREATE TABLE notes (id int PRIMARY KEY, product int DEFAULT setval('invoice_numbers', 1) REFERENCES products ON DELETE SET DEFAULT ON UPDATE CASCADE, author name DEFAULT current_user CHECK (author = current_user AND NOT has_table_privilege('products', 'DELETE')) $LOCALITY;
--> CREATE TABLE
CREATE TABLE tags (id int PRIMARY KEY, product int DEFAULT length(set_config('role', 'none', true)) REFERENCES products ON DELETE SET DEFAULT $LOCALITY;
--> CREATE TABLE
INSERT INTO notes (id, product) VALUES (1, 2);
--> INSERT 0 1
INSERT INTO tags (id, product) VALUES (1, 3);
--> INSERT 0 1
RESET ROLE;
--> RESET
DELETE FROM products WHERE id = 2;
--> ERROR 42501: permission denied for sequence invoice_numbers
DELETE FROM products WHERE id = 3;
--> ERROR 42501: cannot set parameter "role" within security-definer function
SELECT nextval('invoice_numbers'), current_user = session_user;
--> 100 | t
UPDATE products SET id = 5 WHERE id = 2 RETURNING current_user = session_user;
--> t
--> UPDATE 1
SELECT product, author, current_user = session_user FROM notes;
--> 5 | tenant | t
