-- ALTER TYPE converts the stored values of a generated column.
CREATE TABLE products (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE TABLE invoices (id int PRIMARY KEY, net numeric(10,2), note text, product int REFERENCES products ON UPDATE CASCADE, gross numeric(10,2) GENERATED ALWAYS AS (net * 1.19) STORED UNIQUE, code int GENERATED ALWAYS AS (product * 2) STORED $LOCALITY
--> CREATE TABLE
CREATE TABLE payments (id int, gross numeric REFERENCES invoices (gross) $LOCALITY
--> CREATE TABLE
INSERT INTO products VALUES (1)
--> INSERT 0 1
INSERT INTO invoices SELECT n, n + 8.99, '', 1 FROM generate_series(1, 4) n
--> INSERT 0 4
INSERT INTO payments VALUES (1, 11.89)
--> INSERT 0 1
ALTER TABLE invoices ALTER gross TYPE numeric(14,4)
--> ALTER TABLE
SELECT id, gross FROM invoices ORDER BY id
--> 1 | 11.8900
--> 2 | 13.0800
--> 3 | 14.2700
--> 4 | 15.4600

-- Other rewrites keep them, and compute only a new column.
ALTER TABLE invoices ALTER note TYPE varchar(5) USING note || 'a', ADD tax numeric GENERATED ALWAYS AS (net * 0.19) STORED
--> ALTER TABLE
SELECT id, gross, tax FROM invoices ORDER BY id
--> 1 | 11.8900 | 1.8981
--> 2 | 13.0800 | 2.0881
--> 3 | 14.2700 | 2.2781
--> 4 | 15.4600 | 2.4681

-- So does an update that assigns no column of the expression.
UPDATE invoices SET note = 'b'
--> UPDATE 4
UPDATE invoices SET id = 6 WHERE id = 4
--> UPDATE 1
UPDATE invoices SET gross = DEFAULT WHERE id = 2
--> UPDATE 1
UPDATE products SET id = 2
--> UPDATE 1
SELECT id, note, gross, code FROM invoices ORDER BY id
--> 1 | b | 11.8900 | 4
--> 2 | b | 13.0800 | 4
--> 3 | b | 14.2700 | 4
--> 6 | b | 15.4600 | 4
SELECT id FROM invoices WHERE gross = 11.89
--> 1

-- An assignment recomputes the column, even if it changes nothing.
UPDATE invoices SET net = net WHERE id = 1
--> ERROR 23503: update or delete on table "invoices" violates foreign key constraint "payments_gross_fkey" on table "payments"
--> Key (gross)=(11.8900) is still referenced from table "payments".
UPDATE invoices SET net = net WHERE id = 2 RETURNING gross
--> 13.0781
--> UPDATE 1
INSERT INTO invoices (id, net) VALUES (3, 0.99) ON CONFLICT (id) DO UPDATE SET net = excluded.net RETURNING gross, tax
--> 1.1781 | 0.1881
--> INSERT 0 1

-- So does every ON CONFLICT DO UPDATE.
INSERT INTO invoices (id, net) VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET note = 'c'
--> ERROR 23503: update or delete on table "invoices" violates foreign key constraint "payments_gross_fkey" on table "payments"
--> Key (gross)=(11.8900) is still referenced from table "payments".
INSERT INTO invoices (id) VALUES (6) ON CONFLICT (id) DO UPDATE SET note = 'c' RETURNING gross
--> 15.4581
--> INSERT 0 1

-- A conversion rounds the stored value, and constraints see its result.
CREATE TABLE rates (id int, base numeric, rounded numeric(5,1) GENERATED ALWAYS AS (base) STORED CHECK (rounded > 0) $LOCALITY
--> CREATE TABLE
INSERT INTO rates VALUES (1, 0.45)
--> INSERT 0 1
ALTER TABLE rates ALTER rounded TYPE int
--> ALTER TABLE
UPDATE rates SET id = 2 RETURNING rounded
--> 1
--> UPDATE 1
