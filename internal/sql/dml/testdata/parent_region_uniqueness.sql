-- A key with the columns of region_from is checked in one region, so only the foreign key rules out duplicates.
CREATE TABLE customers (id int PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region');
--> CREATE TABLE
CREATE TABLE notes (customer_id int REFERENCES customers DEFERRABLE INITIALLY DEFERRED, n int, region text, PRIMARY KEY (customer_id, n)) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id');
--> CREATE TABLE
INSERT INTO customers VALUES (1, 'eu-west');
--> INSERT 0 1
INSERT INTO notes VALUES (1, 1);
--> INSERT 0 1

-- No schema change discards a deferred violation of that key.
BEGIN;
--> BEGIN
INSERT INTO notes VALUES (9, 1);
--> INSERT 0 1
ALTER TABLE notes RESET (region_from);
--> ERROR 55006: cannot ALTER TABLE "notes" because it has pending trigger events
COMMIT;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO notes VALUES (1, 1, 'us-east');
--> INSERT 0 1
ALTER TABLE notes DROP CONSTRAINT notes_customer_id_fkey;
--> ERROR 55006: cannot ALTER TABLE "notes" because it has pending trigger events
COMMIT;
--> ROLLBACK
BEGIN;
--> BEGIN
INSERT INTO notes VALUES (1, 1, 'us-west');
--> INSERT 0 1
DROP TABLE customers CASCADE;
--> ERROR 55006: cannot ALTER TABLE "notes" because it has pending trigger events
COMMIT;
--> ROLLBACK
SELECT * FROM notes;
--> 1 | 1 | eu-west

-- Other changes are allowed, and so is any change once the violation has ended.
BEGIN;
--> BEGIN
INSERT INTO notes VALUES (2, 1);
--> INSERT 0 1
ALTER TABLE notes ADD body text;
--> ALTER TABLE
INSERT INTO customers VALUES (2, 'us-east');
--> INSERT 0 1
ALTER TABLE notes RESET (region_from);
--> ALTER TABLE
COMMIT;
--> COMMIT

-- Tables that take their regions from each other could both have a duplicate.
CREATE TABLE users (id int PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'id');
--> CREATE TABLE
CREATE TABLE profiles (id int PRIMARY KEY REFERENCES users, region text) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'id');
--> CREATE TABLE
ALTER TABLE users ADD FOREIGN KEY (id) REFERENCES profiles;
--> ALTER TABLE
WITH created AS (INSERT INTO users VALUES (1, 'eu-west') RETURNING id) INSERT INTO profiles SELECT id FROM created;
--> INSERT 0 1
WITH created AS (INSERT INTO users VALUES (1, 'us-east') RETURNING id) INSERT INTO profiles SELECT id FROM created;
--> ERROR 23505: duplicate key value violates unique constraint "users_pkey"
--> Key (id)=(1) already exists.
CREATE TABLE friends (a int, b int, region text, PRIMARY KEY (a, b), FOREIGN KEY (b, a) REFERENCES friends) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'a, b');
--> CREATE TABLE
INSERT INTO friends VALUES (1, 2, 'eu-west'), (2, 1, 'eu-west');
--> INSERT 0 2
INSERT INTO friends VALUES (1, 2, 'us-east'), (2, 1, 'us-east');
--> ERROR 23505: duplicate key value violates unique constraint "friends_pkey"
--> Key (a, b)=(1, 2) already exists.
