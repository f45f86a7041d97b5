-- A key from which the region is generated has one possible home.
CREATE TABLE carts (id text PRIMARY KEY, region text GENERATED ALWAYS AS (split_part(id, '/', 1)) STORED) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
INSERT INTO carts VALUES ('eu-west/a'), ('us-west/a');
--> INSERT 0 2
INSERT INTO carts VALUES ('eu-west/a');
--> ERROR 23505: duplicate key value violates unique constraint "carts_pkey"
--> Key (id)=(eu-west/a) already exists.
EXPLAIN SELECT * FROM carts WHERE id = 'eu-west/a';
--> Get on carts
-->   region: computed from the key
-->   key: 'eu-west/a'
-->   columns: id, region
--> EXPLAIN
SELECT * FROM carts WHERE id IN ('us-west/a', 'mars/a', 'eu-west/a', 'eu-west/b', NULL) ORDER BY id;
--> eu-west/a | eu-west
--> us-west/a | us-west
-- A lookup does not fail for a key on which the expression would.
CREATE TABLE shares (id int PRIMARY KEY, region text GENERATED ALWAYS AS (CASE 2 / id WHEN 1 THEN 'eu-west' ELSE 'us-west' END) STORED) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
INSERT INTO shares VALUES (1), (2);
--> INSERT 0 2
SELECT * FROM shares WHERE id IN (0, 1, 2, 5000000000);
--> 1 | us-west
--> 2 | eu-west
-- Equal numerics can differ in their text, and so in their region.
CREATE TABLE sizes (size numeric PRIMARY KEY, region text GENERATED ALWAYS AS (CASE length(size::text) WHEN 3 THEN 'eu-west' ELSE 'us-west' END) STORED) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
INSERT INTO sizes VALUES (1.50);
--> INSERT 0 1
INSERT INTO sizes VALUES (1.5);
--> ERROR 23505: duplicate key value violates unique constraint "sizes_pkey"
--> Key (size)=(1.5) already exists.
SELECT * FROM sizes WHERE size = 1.5;
--> 1.50 | us-west
-- A key that lacks a column of the expression is checked everywhere.
CREATE TABLE users (email text UNIQUE, home text, region text GENERATED ALWAYS AS (home) STORED) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
INSERT INTO users VALUES ('a', 'us-west');
--> INSERT 0 1
INSERT INTO users VALUES ('a', 'eu-west');
--> ERROR 23505: duplicate key value violates unique constraint "users_email_key"
--> Key (email)=(a) already exists.
