CREATE TABLE products (sku int PRIMARY KEY) WITH (locality = 'global');
--> CREATE TABLE
CREATE TABLE coupons (code int PRIMARY KEY) WITH (home_region = 'eu-west');
--> CREATE TABLE
CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, region text) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
CREATE TABLE items (user_id int REFERENCES users ON DELETE CASCADE, sku int REFERENCES products, code int REFERENCES coupons, region text, PRIMARY KEY (user_id, sku)) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'user_id');
--> CREATE TABLE
EXPLAIN INSERT INTO users (email, region) VALUES ('a', 'eu-west');
--> Insert on users
-->   Unique check: users_pkey, region: that of the row
-->   Unique check: users_email_key, region: all
--> commit: global, because of users_email_key
--> EXPLAIN
EXPLAIN INSERT INTO items VALUES (1, 2);
--> Insert on items
-->   Unique check: items_pkey, region: that of the row
-->   Foreign key check: items_user_id_fkey on users, region: that of the row
-->   Foreign key check: items_sku_fkey on products, region: global table
-->   Foreign key check: items_code_fkey on coupons, region: eu-west
--> commit: local, if the rows that it reads and writes are in one region
--> EXPLAIN
EXPLAIN DELETE FROM users WHERE id = 1;
--> Delete on users
-->   Cascade: items_user_id_fkey on items, region: that of the row
-->   -> Get on users
-->        region: local first
-->        key: 1
-->        columns: id, email, region
-->        lock: wait
--> commit: local, if the rows that it reads and writes are in one region
--> EXPLAIN
EXPLAIN UPDATE users SET region = 'us-west' WHERE id = 1;
--> Update on users
-->   Lock: exclusive, because column "region" is in an index
-->   Cascade: items_user_id_fkey on items, region: that of the row
-->   -> Get on users
-->        region: local first
-->        key: 1
-->        columns: id, email, region
-->        lock: wait
--> commit: local, if the rows that it reads and writes are in one region
--> EXPLAIN
EXPLAIN DELETE FROM products WHERE sku = 1;
--> Delete on products
-->   Child check: items_sku_fkey on items, region: all
-->   -> Get on products
-->        key: 1
-->        columns: sku
-->        lock: wait
--> commit: global, because of items_sku_fkey on items
--> EXPLAIN
CREATE TABLE reviews (user_id int REFERENCES users ON DELETE SET NULL, region text) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
EXPLAIN (FORMAT JSON) DELETE FROM users WHERE id = 1;
--> [
-->   {
-->     "Commit": "global, because of reviews_user_id_fkey on reviews",
-->     "Plan": {
-->       "Node Type": "Delete on users",
-->       "Details": [
-->         "Cascade: items_user_id_fkey on items, region: that of the row",
-->         "Set null: reviews_user_id_fkey on reviews, region: all"
-->       ],
-->       "Plans": [
-->         {
-->           "Node Type": "Get on users",
-->           "Details": [
-->             "region: local first",
-->             "key: 1",
-->             "columns: id, email, region",
-->             "lock: wait"
-->           ]
-->         }
-->       ]
-->     }
-->   }
--> ]
--> EXPLAIN
EXPLAIN (FORMAT XML) SELECT 1;
--> ERROR 0A000: EXPLAIN format xml is not supported
