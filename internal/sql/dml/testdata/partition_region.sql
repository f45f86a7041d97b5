-- A row that moves to another partition follows its new parent's region.
CREATE TABLE customers (id bigint PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region')
--> CREATE TABLE
CREATE TABLE carts (id bigint, state text, customer_id bigint REFERENCES customers, region text, PRIMARY KEY (id, state))
  PARTITION BY LIST (state) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id')
--> CREATE TABLE
CREATE TABLE open_carts PARTITION OF carts FOR VALUES IN ('open')
--> CREATE TABLE
CREATE TABLE closed_carts PARTITION OF carts FOR VALUES IN ('closed')
--> CREATE TABLE
INSERT INTO customers VALUES (1, 'us-east'), (2, 'eu-west')
--> INSERT 0 2
INSERT INTO carts (id, state, customer_id) VALUES (1, 'open', 1), (2, 'open', 1), (3, 'open', 2), (4, 'open', 1)
--> INSERT 0 4
UPDATE carts SET state = 'closed', customer_id = 2 WHERE id = 1 RETURNING region
--> eu-west
--> UPDATE 1
MERGE INTO carts USING (SELECT 2 AS cart) source ON id = cart WHEN MATCHED THEN UPDATE SET state = 'closed', customer_id = 2
--> MERGE 1
-- Without a parent it keeps its region, and an explicit region must be the parent's.
UPDATE carts SET state = 'closed', customer_id = NULL WHERE id = 3 RETURNING region
--> eu-west
--> UPDATE 1
UPDATE carts SET state = 'closed', customer_id = 2, region = 'us-west' WHERE id = 4
--> ERROR 23503: insert or update on table "closed_carts" violates foreign key constraint "carts_customer_id_fkey"
--> Key (customer_id)=(2) is not present in table "customers".
SELECT id, state, region FROM carts ORDER BY id
--> 1 | closed | eu-west
--> 2 | closed | eu-west
--> 3 | closed | eu-west
--> 4 | open | us-east
