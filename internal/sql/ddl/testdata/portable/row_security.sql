CREATE ROLE keeper;
--> CREATE ROLE
CREATE ROLE visitor;
--> CREATE ROLE
CREATE ROLE auditor BYPASSRLS;
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO keeper, visitor;
--> GRANT
SET ROLE keeper;
--> SET
CREATE TABLE secrets (id int PRIMARY KEY, amount int CHECK (amount >= 0), body text UNIQUE $LOCALITY;
--> CREATE TABLE
INSERT INTO secrets VALUES (1, 5, 'a'), (2, 5, 'b');
--> INSERT 0 2
CREATE VIEW published AS SELECT id FROM secrets;
--> CREATE VIEW
GRANT ALL ON secrets, published TO PUBLIC;
--> GRANT
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
SELECT count(*), row_security_active('secrets') FROM secrets;
--> 2 | f
SET ROLE visitor;
--> SET
ALTER TABLE secrets DISABLE ROW LEVEL SECURITY;
--> ERROR 42501: must be owner of table secrets
SELECT count(*), max(id), row_security_active('secrets') FROM secrets;
--> 0 | NULL | t
SELECT id FROM secrets WHERE id = 1 FOR UPDATE;
--> SELECT 0
SELECT id FROM secrets WHERE body::int = 0;
--> SELECT 0
SELECT n, s.id, s, EXISTS (SELECT FROM secrets WHERE id = n) FROM generate_series(1, 2) n LEFT JOIN secrets s ON id = n;
--> 1 | NULL | NULL | f
--> 2 | NULL | NULL | f
SELECT id, body FROM secrets GROUP BY id;
--> SELECT 0
UPDATE secrets SET amount = amount - 1 WHERE id = 1;
--> UPDATE 0
UPDATE secrets SET amount = amount - 1 FROM (VALUES (1), (2)) v (n) WHERE id = n RETURNING body;
--> UPDATE 0
DELETE FROM secrets RETURNING body;
--> DELETE 0
INSERT INTO secrets VALUES (3, 1, 'c');
--> ERROR 42501: new row violates row-level security policy for table "secrets"
INSERT INTO secrets VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING body;
--> ERROR 42501: new row violates row-level security policy for table "secrets"
INSERT INTO secrets SELECT 3 WHERE false;
--> INSERT 0 0
SELECT count(*) FROM published;
--> 2
CREATE VIEW own AS SELECT id FROM secrets;
--> CREATE VIEW
CREATE TABLE copied AS SELECT id FROM secrets;
--> SELECT 0
CREATE TABLE children (parent int REFERENCES secrets ON DELETE CASCADE);
--> CREATE TABLE
INSERT INTO children VALUES (1);
--> INSERT 0 1
ALTER TABLE children ENABLE ROW LEVEL SECURITY;
--> ALTER TABLE
SET row_security = false;
--> SET
SELECT id FROM secrets;
--> ERROR 42501: query would be affected by row-level security policy for table "secrets"
RESET row_security;
--> RESET
SET ROLE auditor;
--> SET
SELECT count(*), (SELECT count(*) FROM own) FROM secrets;
--> ERROR 42501: permission denied for view own
SET ROLE keeper;
--> SET
DELETE FROM secrets WHERE id = 1;
--> DELETE 1
ALTER TABLE secrets FORCE ROW LEVEL SECURITY;
--> ALTER TABLE
SELECT count(*), (SELECT count(*) FROM published) FROM secrets;
--> 0 | 0
RESET ROLE;
--> RESET
SELECT id, amount, (SELECT count(*) FROM children) FROM secrets;
--> 2 | 5 | 0
SELECT relrowsecurity, relforcerowsecurity FROM pg_class WHERE relname = 'secrets';
--> t | t
SELECT rolname FROM pg_roles WHERE rolbypassrls AND NOT rolsuper;
--> auditor
ALTER TABLE secrets NO FORCE ROW LEVEL SECURITY, DISABLE ROW LEVEL SECURITY;
--> ALTER TABLE
SET ROLE visitor;
--> SET
SELECT count(*) FROM secrets;
--> 1
