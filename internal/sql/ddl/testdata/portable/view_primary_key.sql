-- A view depends on the primary key through which it groups a column.
CREATE TABLE sellers (id int PRIMARY KEY, name text $LOCALITY;
--> CREATE TABLE
CREATE VIEW by_key AS SELECT id, name FROM sellers WHERE region IN ('us-west', 'eu-west') GROUP BY id;
--> CREATE VIEW
CREATE VIEW by_both AS SELECT id, name FROM sellers GROUP BY id, name;
--> CREATE VIEW
SELECT r.ev_class::regclass, c.conname FROM pg_depend d JOIN pg_rewrite r ON r.oid = objid JOIN pg_constraint c ON c.oid = refobjid WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_constraint'::regclass;
--> by_key | sellers_pkey
ALTER TABLE sellers DROP CONSTRAINT sellers_pkey;
--> ERROR 2BP01: cannot drop constraint sellers_pkey on table sellers because other objects depend on it
INSERT INTO sellers VALUES (1, 'a');
--> INSERT 0 1
ALTER TABLE sellers DROP CONSTRAINT sellers_pkey CASCADE;
--> ALTER TABLE
SELECT viewname FROM pg_views WHERE schemaname = 'public';
--> by_both
