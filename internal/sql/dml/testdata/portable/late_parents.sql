-- One statement writes both a parent and a child that takes its region from it.
CREATE TABLE users (id int PRIMARY KEY, code int UNIQUE $LOCALITY;
--> CREATE TABLE
CREATE TABLE profiles (p int PRIMARY KEY REFERENCES users (code), language text $PARENT_LOCALITY;
--> CREATE TABLE
CREATE TABLE badges (p int PRIMARY KEY REFERENCES profiles $PARENT_LOCALITY;
--> CREATE TABLE
WITH child AS (INSERT INTO profiles (p) VALUES (1), (2), (3) RETURNING p) INSERT INTO users SELECT p, p FROM child;
--> INSERT 0 3
WITH child AS (INSERT INTO profiles (p) VALUES (5) ON CONFLICT DO NOTHING RETURNING p) INSERT INTO users SELECT p, p FROM child;
--> INSERT 0 1
WITH a AS (INSERT INTO badges (p) VALUES (6) RETURNING p), b AS (INSERT INTO profiles (p) TABLE a RETURNING p) INSERT INTO users SELECT p, p FROM b;
--> INSERT 0 1
WITH deleted AS (DELETE FROM users WHERE code = 6 RETURNING code) INSERT INTO users SELECT 8, code FROM deleted;
--> INSERT 0 1
WITH moved AS (UPDATE users SET id = 9 WHERE code = 1 RETURNING code) INSERT INTO profiles (p, language) SELECT code, 'fr' FROM moved ON CONFLICT (p) DO UPDATE SET language = excluded.language;
--> INSERT 0 1
WITH moved AS (UPDATE users SET id = 10 WHERE code = 2 RETURNING code) INSERT INTO profiles (p, language) SELECT code, 'de' FROM moved ON CONFLICT DO NOTHING;
--> INSERT 0 0
WITH deleted AS (DELETE FROM users WHERE code = 3 RETURNING code), added AS (INSERT INTO users SELECT 11, code FROM deleted RETURNING code) INSERT INTO profiles (p) TABLE added;
--> ERROR 23505: duplicate key value violates unique constraint "profiles_pkey"
--> Key (p)=(3) already exists.
SELECT code, language, b.p FROM users JOIN profiles ON p = code LEFT JOIN badges b ON b.p = code ORDER BY code;
--> 1 | fr | NULL
--> 2 | NULL | NULL
--> 3 | NULL | NULL
--> 5 | NULL | NULL
--> 6 | NULL | 6
SELECT p FROM badges WHERE p = 6;
--> 6
-- A new child is a duplicate of one in the region of its deleted parent, although a cascade would remove both.
CREATE TABLE avatars (p int PRIMARY KEY REFERENCES users ON DELETE CASCADE $PARENT_LOCALITY;
--> CREATE TABLE
INSERT INTO users VALUES (20); INSERT INTO avatars (p) VALUES (20);
--> INSERT 0 1
WITH deleted AS (DELETE FROM users WHERE id = 20 RETURNING id) INSERT INTO avatars (p) TABLE deleted;
--> ERROR 23505: duplicate key value violates unique constraint "avatars_pkey"
--> Key (p)=(20) already exists.
