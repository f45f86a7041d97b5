-- A reference keeps its table if another FROM item has the same name.
CREATE SCHEMA archive
--> CREATE SCHEMA
CREATE TYPE archive.mood AS ENUM ('good', 'q"x', 'goodish')
--> CREATE TYPE
CREATE TABLE orders (id int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE archive.orders (id int PRIMARY KEY)
--> CREATE TABLE
INSERT INTO orders VALUES (1), (2)
--> INSERT 0 2
INSERT INTO archive.orders VALUES (1)
--> INSERT 0 1
CREATE VIEW nested AS SELECT id FROM public.orders WHERE EXISTS (SELECT 'good'::archive.mood FROM archive.orders WHERE archive.orders.id = public.orders.id)
--> CREATE VIEW
CREATE VIEW joined AS SELECT public.orders.* FROM public.orders JOIN archive.orders ON archive.orders.id = public.orders.id
--> CREATE VIEW
CREATE VIEW shadowed AS SELECT (orders).id FROM (SELECT orders FROM orders WHERE orders.id > 0 AND EXISTS (SELECT FROM archive.orders orders WHERE orders.id = public.orders.id)) whole
--> CREATE VIEW
CREATE VIEW starred (a, b) AS SELECT * FROM public.orders, archive.orders
--> CREATE VIEW
CREATE VIEW results AS SELECT (TABLE nested) AS a, (TABLE joined) AS b, (TABLE shadowed) AS c, (SELECT sum(a * 10 + b) FROM starred)
--> CREATE VIEW
BEGIN
--> BEGIN
ALTER TABLE orders RENAME TO purchases
--> ALTER TABLE
TABLE results
--> 1 | 1 | 1 | 32
ROLLBACK
--> ROLLBACK
BEGIN
--> BEGIN
ALTER TABLE archive.orders RENAME id TO order_id
--> ALTER TABLE
TABLE results
--> 1 | 1 | 1 | 32
ROLLBACK
--> ROLLBACK
BEGIN
--> BEGIN
ALTER TABLE orders ADD note text, ADD extra int
--> ALTER TABLE
TABLE results
--> 1 | 1 | 1 | 32
ROLLBACK
--> ROLLBACK
BEGIN
--> BEGIN
ALTER SCHEMA archive RENAME TO history
--> ALTER SCHEMA
TABLE results
--> 1 | 1 | 1 | 32
ROLLBACK
--> ROLLBACK

-- An index is no use of a column by a view.
CREATE TABLE users (user_id int PRIMARY KEY, name text, email varchar(50), deleted_at date)
--> CREATE TABLE
CREATE UNIQUE INDEX ON users (lower(email)) WHERE deleted_at IS NULL
--> CREATE INDEX
CREATE VIEW user_names AS SELECT name FROM users
--> CREATE VIEW
ALTER TABLE users ALTER email TYPE varchar(255)
--> ALTER TABLE
ALTER TABLE users DROP deleted_at CASCADE
--> ALTER TABLE
SELECT count(*) FROM user_names
--> 0

-- A new column leaves a view with the table's primary key, its tableoid, and no further dependency.
CREATE TABLE logins (user_id bigint)
--> CREATE TABLE
CREATE TABLE visits (user_id int, page text, junk int)
--> CREATE TABLE
INSERT INTO users VALUES (1, 'a', 'b')
--> INSERT 0 1
INSERT INTO logins VALUES (1), (2)
--> INSERT 0 2
CREATE VIEW login_counts AS SELECT *, count(*), users.tableoid::regclass AS source, ROW(users.*)::text FROM users JOIN (SELECT user_id::int FROM logins) l USING (user_id) GROUP BY users.user_id
--> CREATE VIEW
CREATE VIEW all_logins AS SELECT * FROM users NATURAL FULL JOIN logins
--> CREATE VIEW
CREATE VIEW named_logins AS SELECT j.* FROM (users JOIN logins USING (user_id)) j
--> CREATE VIEW
CREATE VIEW pages AS SELECT j.page FROM (visits JOIN logins USING (user_id)) j
--> CREATE VIEW
ALTER TABLE users ADD note text, ADD extra int
--> ALTER TABLE
ALTER TABLE logins ADD name text, ADD page text, ADD note text
--> ALTER TABLE
ALTER TABLE visits ADD note text
--> ALTER TABLE
ALTER TABLE visits DROP junk
--> ALTER TABLE
TABLE login_counts
--> 1 | a | b | 1 | users | (1,a,b)
TABLE all_logins ORDER BY 1
--> 1 | a | b
--> 2 | NULL | NULL
TABLE named_logins
--> 1 | a | b
SELECT count(page) FROM pages
--> 0

-- Other renamed objects.
CREATE VIEW moods AS SELECT mood::text AS label FROM (SELECT 'good'::archive.mood) q
--> CREATE VIEW
ALTER TYPE archive.mood RENAME TO temper
--> ALTER TYPE
TABLE moods
--> good
CREATE TABLE diaries (id int PRIMARY KEY, moods archive.temper[] DEFAULT '{"q\"x",goodish,NULL}')
--> CREATE TABLE
ALTER TYPE archive.temper RENAME VALUE 'q"x' TO 'z,'
--> ALTER TYPE
ALTER TYPE archive.temper RENAME VALUE 'good' TO 'fine'
--> ALTER TYPE
INSERT INTO diaries VALUES (1) RETURNING moods
--> {"z,",goodish,NULL}
--> INSERT 0 1
CREATE VIEW index_names AS SELECT 'diaries_pkey'::regclass::text AS a, '{diaries_pkey}'::regclass[]::text AS b
--> CREATE VIEW
ALTER INDEX diaries_pkey RENAME TO diary_key
--> ALTER INDEX
TRUNCATE diaries
--> TRUNCATE TABLE
TABLE index_names
--> diary_key | {diary_key}
CREATE TABLE index_notes (id int PRIMARY KEY, subject regclass DEFAULT 'diary_key' CHECK (subject = 'diary_key'::regclass))
--> CREATE TABLE
ALTER INDEX diary_key RENAME TO diaries_pkey
--> ALTER INDEX
INSERT INTO index_notes VALUES (1) RETURNING subject, (SELECT count(*) > 0 FROM pg_depend)
--> diaries_pkey | t
--> INSERT 0 1
DROP TABLE index_notes
--> DROP TABLE
