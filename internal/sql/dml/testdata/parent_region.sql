-- A child takes the region of its parent.
CREATE TABLE customers (id int PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE SET NULL, region text DEFAULT 'us-west') WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id');
--> CREATE TABLE
CREATE INDEX ON orders (customer_id DESC);
--> CREATE INDEX
CREATE TABLE lines (order_id bigint REFERENCES orders MATCH FULL ON DELETE CASCADE ON UPDATE CASCADE, line int, region text, PRIMARY KEY (order_id, line)) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'order_id');
--> CREATE TABLE
INSERT INTO customers VALUES (1, 'us-east'), (2, 'eu-west');
--> INSERT 0 2
INSERT INTO orders (id, customer_id) VALUES (10, 1), (20, 2), (21, 2), (30, NULL) RETURNING *;
--> 10 | 1 | us-east
--> 20 | 2 | eu-west
--> 21 | 2 | eu-west
--> 30 | NULL | us-west
--> INSERT 0 4
INSERT INTO lines SELECT id, n FROM orders, generate_series(1, 2) n WHERE id <= 20 ORDER BY 1, 2 RETURNING *;
--> 10 | 1 | us-east
--> 10 | 2 | us-east
--> 20 | 1 | eu-west
--> 20 | 2 | eu-west
--> INSERT 0 4
WITH created AS (INSERT INTO orders VALUES (22, 2) RETURNING id) INSERT INTO lines SELECT id, 1 FROM created RETURNING *;
--> 22 | 1 | eu-west
--> INSERT 0 1
INSERT INTO lines VALUES (99, 1);
--> ERROR 23503: insert or update on table "lines" violates foreign key constraint "lines_order_id_fkey"
--> Key (order_id)=(99) is not present in table "orders".
INSERT INTO lines VALUES (20, 3, 'us-east');
--> ERROR 23503: insert or update on table "lines" violates foreign key constraint "lines_order_id_fkey"
--> Key (order_id)=(20) is not present in table "orders".
INSERT INTO lines VALUES (20, 2);
--> ERROR 23505: duplicate key value violates unique constraint "lines_pkey"
--> Key (order_id, line)=(20, 2) already exists.
INSERT INTO lines VALUES (20, 2) ON CONFLICT (order_id, line) DO UPDATE SET line = 3 RETURNING *;
--> 20 | 3 | eu-west
--> INSERT 0 1
UPDATE lines SET region = 'us-west' WHERE order_id = 10;
--> ERROR 23503: insert or update on table "lines" violates foreign key constraint "lines_order_id_fkey"
--> Key (order_id)=(10) is not present in table "orders".
-- Lookups by the foreign key read one region.
EXPLAIN SELECT line FROM lines WHERE order_id = 20;
--> Scan on lines
-->   region: that of the row of orders
-->   key: 20
-->   columns: line
--> EXPLAIN
SELECT * FROM lines WHERE order_id IN (99, 20, 21, 10) ORDER BY order_id DESC, line DESC;
--> 20 | 3 | eu-west
--> 20 | 1 | eu-west
--> 10 | 2 | us-east
--> 10 | 1 | us-east
SELECT * FROM lines WHERE order_id = 20 AND line IN (2, 3) FOR UPDATE;
--> 20 | 3 | eu-west
SELECT * FROM orders WHERE customer_id IS NULL;
--> 30 | NULL | us-west
SELECT o.id, (SELECT count(*) FROM lines WHERE order_id = o.id) FROM orders o WHERE customer_id = 2 ORDER BY 1;
--> 20 | 2
--> 21 | 0
--> 22 | 1
-- A parent that moves takes its descendants, and a child follows its new parent.
UPDATE customers SET region = 'us-west' WHERE id = 2;
--> UPDATE 1
UPDATE orders SET customer_id = 1 WHERE id = 22;
--> UPDATE 1
UPDATE orders SET id = 11, customer_id = 2, region = region WHERE id = 10;
--> UPDATE 1
SELECT * FROM lines ORDER BY 1, 2;
--> 11 | 1 | us-west
--> 11 | 2 | us-west
--> 20 | 1 | us-west
--> 20 | 3 | us-west
--> 22 | 1 | us-east
UPDATE customers SET id = 3, region = 'eu-west' WHERE id = 2;
--> ERROR 23503: update or delete on table "customers" violates foreign key constraint "orders_customer_id_fkey" on table "orders"
--> Key (id)=(2) is still referenced from table "orders".
DELETE FROM orders WHERE id = 20;
--> DELETE 1
DELETE FROM customers WHERE id = 1;
--> DELETE 1
SELECT * FROM orders LEFT JOIN lines ON order_id = id ORDER BY id, line;
--> 11 | 2 | us-west | 11 | 1 | us-west
--> 11 | 2 | us-west | 11 | 2 | us-west
--> 21 | 2 | us-west | NULL | NULL | NULL
--> 22 | NULL | us-east | 22 | 1 | us-east
--> 30 | NULL | us-west | NULL | NULL | NULL

-- A tree in one table.
CREATE TABLE comments (id int PRIMARY KEY, parent int REFERENCES comments, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'parent');
--> CREATE TABLE
INSERT INTO comments VALUES (1, NULL);
--> ERROR 23502: null value in column "region" of relation "comments" violates not-null constraint
--> Failing row contains (1, null, null).
INSERT INTO comments VALUES (1, NULL, 'eu-west'), (2, 1, DEFAULT), (3, 2, DEFAULT) RETURNING *;
--> 1 | NULL | eu-west
--> 2 | 1 | eu-west
--> 3 | 2 | eu-west
--> INSERT 0 3
UPDATE comments SET region = 'us-west' WHERE id = 1;
--> UPDATE 1
SELECT * FROM comments ORDER BY id;
--> 1 | NULL | us-west
--> 2 | 1 | us-west
--> 3 | 2 | us-west

-- Until the commit, a child with a deferred key may be in another region than its parent.
CREATE TABLE notes (customer_id int REFERENCES customers DEFERRABLE INITIALLY DEFERRED, n int, region text, PRIMARY KEY (customer_id, n)) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id');
--> CREATE TABLE
BEGIN;
--> BEGIN
INSERT INTO notes VALUES (5, 1), (6, 1);
--> INSERT 0 2
INSERT INTO customers VALUES (5, 'us-east'), (6, 'eu-west');
--> INSERT 0 2
SELECT * FROM notes WHERE customer_id IN (5, 6);
--> 5 | 1 | us-east
--> 6 | 1 | us-east
COMMIT;
--> ERROR 23503: insert or update on table "notes" violates foreign key constraint "notes_customer_id_fkey"
--> Key (customer_id)=(6) is not present in table "customers".

-- Existing rows are validated.
CREATE TABLE reviews (id int PRIMARY KEY, customer_id int REFERENCES customers, region text);
--> CREATE TABLE
INSERT INTO reviews VALUES (1, 2, 'us-east');
--> INSERT 0 1
ALTER TABLE reviews SET (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id');
--> ERROR 23503: insert or update on table "reviews" violates foreign key constraint "reviews_customer_id_fkey"
--> Key (customer_id)=(2) is not present in table "customers".
UPDATE reviews SET region = c.region FROM customers c WHERE c.id = customer_id;
--> UPDATE 1
ALTER TABLE reviews SET (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id');
--> ALTER TABLE
ALTER TABLE reviews RENAME customer_id TO author_id;
--> ALTER TABLE
INSERT INTO reviews VALUES (2, 2) RETURNING *;
--> 2 | 2 | us-west
--> INSERT 0 1
SELECT reloptions FROM pg_class WHERE relname = 'reviews';
--> {locality=regional_by_row,region_column=region,region_from=author_id}
-- The parameter applies only while a validated foreign key has its columns.
ALTER TABLE reviews DROP CONSTRAINT reviews_customer_id_fkey;
--> ALTER TABLE
ALTER TABLE reviews ADD CONSTRAINT author FOREIGN KEY (author_id) REFERENCES customers NOT VALID;
--> ALTER TABLE
INSERT INTO reviews VALUES (3, 2, 'eu-west');
--> INSERT 0 1
ALTER TABLE reviews VALIDATE CONSTRAINT author;
--> ERROR 23503: insert or update on table "reviews" violates foreign key constraint "author"
--> Key (author_id)=(2) is not present in table "customers".
DELETE FROM reviews WHERE id = 3;
--> DELETE 1
ALTER TABLE reviews VALIDATE CONSTRAINT author;
--> ALTER TABLE
ALTER TABLE reviews ALTER region TYPE text USING 'eu-west';
--> ERROR 23503: insert or update on table "reviews" violates foreign key constraint "author"
--> Key (author_id)=(2) is not present in table "customers".
ALTER TABLE reviews RESET (region_from);
--> ALTER TABLE
INSERT INTO reviews VALUES (3, 2, 'eu-west');
--> INSERT 0 1
ALTER TABLE reviews SET (region_from = 'missing');
--> ERROR 42703: column "missing" of relation "reviews" does not exist
ALTER TABLE reviews SET (region_from = 'region');
--> ERROR 22023: region_from cannot list the region column "region"
ALTER TABLE customers SET (locality = 'global');
--> ERROR 2BP01: cannot change the regions of table "customers" because table "orders" takes its regions from it
ALTER TABLE customers ALTER region TYPE text USING 'us-east';
--> ERROR 2BP01: cannot change the regions of table "customers" because table "orders" takes its regions from it
ALTER TABLE notes DROP COLUMN customer_id;
--> ALTER TABLE
CREATE TABLE products (id int PRIMARY KEY) WITH (locality = 'global');
--> CREATE TABLE
CREATE TABLE offers (product int REFERENCES products, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'product');
--> ERROR 22023: region_from requires the referenced table "products" to have the locality "regional_by_row"

-- Another foreign key to the same parent row does not stand in for that of region_from.
CREATE TABLE members (id int PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
CREATE TABLE documents (creator int REFERENCES members, owner int PRIMARY KEY REFERENCES members, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'owner');
--> CREATE TABLE
INSERT INTO members VALUES (1, 'eu-west');
--> INSERT 0 1
INSERT INTO documents VALUES (1, 1, 'us-west');
--> ERROR 23503: insert or update on table "documents" violates foreign key constraint "documents_owner_fkey"
--> Key (owner)=(1) is not present in table "members".

-- Rows of two regions that become each other's ancestors settle in one.
CREATE TABLE rings (id int PRIMARY KEY, parent int REFERENCES rings, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'parent');
--> CREATE TABLE
INSERT INTO rings VALUES (1, NULL, 'us-east'), (2, NULL, 'eu-west'), (3, 1, NULL), (4, 2, NULL), (5, 3, NULL), (6, 5, NULL);
--> INSERT 0 6
SET statement_timeout = '20s';
--> SET
UPDATE rings SET parent = 5 - id WHERE id IN (1, 2);
--> UPDATE 2
SELECT count(*), count(DISTINCT region) FROM rings;
--> 6 | 1

-- A grouped view over a table and its parent depends on the parent's key only if it reads a column through that.
CREATE TABLE buyers (id int PRIMARY KEY, email text, region text) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
CREATE TABLE purchases (id int PRIMARY KEY, buyer int REFERENCES buyers, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'buyer');
--> CREATE TABLE
CREATE VIEW purchases_by_email AS SELECT b.email, count(*) FROM buyers b JOIN purchases p ON p.buyer = b.id GROUP BY b.email;
--> CREATE VIEW
CREATE VIEW purchases_by_buyer AS SELECT b.email, count(*) FROM buyers b JOIN purchases p ON p.buyer = b.id GROUP BY b.id;
--> CREATE VIEW
SELECT r.ev_class::regclass FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid JOIN pg_constraint c ON c.oid = d.refobjid WHERE c.conname = 'buyers_pkey';
--> purchases_by_buyer
