-- A permanent object may have a regtype literal of a temporary table, and is dropped with that.
CREATE TEMP TABLE scratch (id int)
--> CREATE TABLE
CREATE VIEW named AS SELECT 'scratch'::regtype AS type, 'scratch[]'::regtype AS array_type
--> CREATE VIEW
CREATE TEMP VIEW temporary_named AS SELECT 'scratch'::regtype AS type
--> CREATE VIEW
CREATE FUNCTION get_type() RETURNS regtype RETURN 'scratch'::regtype
--> CREATE FUNCTION
SELECT relpersistence FROM pg_class WHERE relname = 'named'
--> p
ALTER TABLE scratch RENAME TO renamed
--> ALTER TABLE
SELECT *, get_type() FROM named
--> renamed | renamed[] | renamed
DROP TABLE renamed
--> ERROR 2BP01: cannot drop table renamed because other objects depend on it
DISCARD TEMP
--> DISCARD TEMP
SELECT to_regclass('named'), to_regproc('get_type')
--> NULL | NULL
BEGIN; CREATE TEMP TABLE scratch (id int) ON COMMIT DROP; CREATE VIEW named AS SELECT 'scratch'::regtype AS type
--> BEGIN
TABLE named
--> scratch
COMMIT
--> COMMIT
SELECT to_regclass('named')
--> NULL
