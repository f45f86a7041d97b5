-- A new column captures no parameter, outer column or star of an unquoted body.
CREATE TABLE orders (id int PRIMARY KEY, total int)
--> CREATE TABLE
CREATE TABLE copies (id int, total int, state int DEFAULT 7)
--> CREATE TABLE
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30)
--> INSERT 0 3
CREATE PROCEDURE delete_order(number int) BEGIN ATOMIC DELETE FROM orders WHERE id = number RETURNING *; END
--> CREATE PROCEDURE
CREATE PROCEDURE copy_orders() BEGIN ATOMIC INSERT INTO copies SELECT * FROM orders WHERE id = 2; END
--> CREATE PROCEDURE
CREATE FUNCTION add_total(number int, state int[]) RETURNS int BEGIN ATOMIC
  INSERT INTO orders AS o VALUES (number, state[1]) ON CONFLICT (id) DO UPDATE SET total = o.total + state[1];
  MERGE INTO orders USING (SELECT number) s (key) ON id = key WHEN MATCHED THEN UPDATE SET total = total + state[2];
  UPDATE orders SET total = total + number WHERE id = number RETURNING total; END
--> CREATE FUNCTION
CREATE FUNCTION count_outer() RETURNS bigint BEGIN ATOMIC SELECT (SELECT count(*) FROM orders WHERE state = 5) FROM (VALUES (5)) v (state); END
--> CREATE FUNCTION
CREATE FUNCTION count_natural() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM orders NATURAL JOIN copies; END
--> CREATE FUNCTION
CREATE FUNCTION count_product() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM orders NATURAL LEFT JOIN (VALUES (1), (2)) v (number) WHERE number > 0; END
--> CREATE FUNCTION
CREATE FUNCTION list_orders(number int) RETURNS TABLE (id int, total int) BEGIN ATOMIC SELECT * FROM orders WHERE id >= number ORDER BY id; END
--> CREATE FUNCTION
CREATE FUNCTION format_order(given orders) RETURNS text BEGIN ATOMIC
  SELECT concat(ROW(o.*), ROW(given.*), ROW((o).*), to_json(o), to_json(s)) FROM orders o, (SELECT * FROM orders WHERE id = 3) s WHERE o.id = 3; END
--> CREATE FUNCTION
CREATE FUNCTION sum_states() RETURNS bigint BEGIN ATOMIC SELECT sum(state) FROM orders JOIN copies USING (id) GROUP BY id; END
--> CREATE FUNCTION
ALTER TABLE orders ADD number int DEFAULT 3, ADD state int DEFAULT 9
--> ALTER TABLE
CALL delete_order(1)
--> CALL
CALL copy_orders()
--> CALL
SELECT * FROM copies
--> 2 | 20 | 7
SELECT count_outer(), count_natural(), count_product(), sum_states()
--> 2 | 1 | 4 | 7
SELECT add_total(2, '{100,1000}')
--> 1122
SELECT * FROM list_orders(2)
--> 2 | 1122
--> 3 | 30
SELECT format_order((1, 2, 3, 4))
--> (3,30)(1,2)(3,30){"id":3,"total":30,"number":3,"state":9}{"id":3,"total":30}

-- So does one of an online change, a view or a composite type.
CREATE FUNCTION get_ticket(ticket int) RETURNS int BEGIN ATOMIC SELECT ticket FROM orders LIMIT 1; END
--> CREATE FUNCTION
ALTER TABLE orders ADD ticket serial
--> ALTER TABLE
CREATE VIEW one_row AS SELECT 1 AS a
--> CREATE VIEW
CREATE FUNCTION read_view(b int) RETURNS int BEGIN ATOMIC SELECT b FROM one_row; END
--> CREATE FUNCTION
CREATE OR REPLACE VIEW one_row AS SELECT 1 AS a, 2 AS b
--> CREATE VIEW
CREATE TYPE pair AS (a int)
--> CREATE TYPE
CREATE FUNCTION list_values() RETURNS SETOF pair LANGUAGE sql AS 'SELECT (NULL::pair).*'
--> CREATE FUNCTION
CREATE FUNCTION read_function(b int) RETURNS int BEGIN ATOMIC SELECT b FROM list_values(); END
--> CREATE FUNCTION
CREATE VIEW outer_value AS SELECT (SELECT b FROM list_values()) FROM (VALUES (5)) v (b)
--> CREATE VIEW
CREATE VIEW inner_star AS SELECT to_json(s) FROM (SELECT * FROM list_values()) s
--> CREATE VIEW
ALTER TYPE pair ADD ATTRIBUTE b int
--> ALTER TYPE
SELECT get_ticket(50), read_view(5), read_function(5), * FROM outer_value, inner_star
--> 50 | 5 | 5 | 5 | {"a":null}

-- A view may read a table both directly and through a function.
CREATE TABLE items (a int, b int)
--> CREATE TABLE
INSERT INTO items VALUES (1, 2)
--> INSERT 0 1
CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items'
--> CREATE FUNCTION
CREATE VIEW twice AS SELECT x, ROW(f.*)::text FROM list_items() f, items i (x)
--> CREATE VIEW
CREATE VIEW product AS SELECT v.* FROM list_items() NATURAL LEFT JOIN (VALUES (7)) v (d)
--> CREATE VIEW
ALTER TABLE items ADD x int DEFAULT 9
--> ALTER TABLE
ALTER TABLE items RENAME x TO d
--> ALTER TABLE
SELECT * FROM twice, product
--> 1 | (1,2) | 7

-- A parameter keeps its meaning when its routine is renamed.
CREATE FUNCTION increment(n int) RETURNS int RETURN increment.n + 1
--> CREATE FUNCTION
ALTER FUNCTION increment RENAME TO add_one
--> ALTER FUNCTION
SELECT add_one(1)
--> 2

-- A body may precede the index of its conflict target.
CREATE TABLE stock (id int)
--> CREATE TABLE
CREATE PROCEDURE restock(item int) BEGIN ATOMIC INSERT INTO stock VALUES (item) ON CONFLICT (id) DO UPDATE SET id = item + 1; END
--> CREATE PROCEDURE
ALTER TABLE stock ADD PRIMARY KEY (id)
--> ALTER TABLE
CALL restock(1)
--> CALL
CALL restock(1)
--> CALL
SELECT id FROM stock
--> 2

-- A generation expression may name a later column.
CREATE FUNCTION add_tax(net int) RETURNS int IMMUTABLE RETURN net + 1
--> CREATE FUNCTION
CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN 'own'
--> CREATE FUNCTION
SET DateStyle = 'ISO, DMY'
--> SET
CREATE TABLE prices (gross int GENERATED ALWAYS AS (add_tax(net)) STORED, folded text GENERATED ALWAYS AS (lower(name)) STORED,
  is_early bool GENERATED ALWAYS AS (day < '01/02/2024') STORED, net int, name varchar, day date)
--> CREATE TABLE
RESET DateStyle
--> RESET
INSERT INTO prices (net, name, day) VALUES (1, 'AB', '2024-01-15') RETURNING gross, folded, is_early
--> 2 | own | t
--> INSERT 0 1

-- A new column does not capture the rows of a trigger's condition.
CREATE TABLE changes (id int)
--> CREATE TABLE
INSERT INTO changes VALUES (1)
--> INSERT 0 1
CREATE FUNCTION double_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.id * 2; RETURN NEW; END'
--> CREATE FUNCTION
CREATE TRIGGER changed BEFORE UPDATE ON changes FOR EACH ROW WHEN (old IS DISTINCT FROM new) EXECUTE FUNCTION double_id()
--> CREATE TRIGGER
ALTER TABLE changes ADD old int, ADD new int
--> ALTER TABLE
UPDATE changes SET id = 1 RETURNING id
--> 1
--> UPDATE 1
UPDATE changes SET id = 2 RETURNING id
--> 4
--> UPDATE 1
