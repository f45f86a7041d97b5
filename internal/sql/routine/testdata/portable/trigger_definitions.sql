CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''%'', TG_NAME; RETURN coalesce(NEW, OLD); END'
--> CREATE FUNCTION
CREATE FUNCTION is_large(int) RETURNS bool RETURN $1 > 10
--> CREATE FUNCTION
CREATE TYPE pair AS (first int, second int)
--> CREATE TYPE
CREATE TABLE t (id int PRIMARY KEY, a int, b text, c pair, g int GENERATED ALWAYS AS (a + 1) STORED)
--> CREATE TABLE
CREATE TABLE other (id int)
--> CREATE TABLE
CREATE SEQUENCE numbers
--> CREATE SEQUENCE

-- Invalid definitions.
CREATE TRIGGER x AFTER INSERT ON missing EXECUTE FUNCTION pass()
--> ERROR 42P01: relation "missing" does not exist
CREATE TRIGGER x AFTER INSERT ON numbers EXECUTE FUNCTION pass()
--> ERROR 42809: relation "numbers" cannot have triggers
CREATE TRIGGER x INSTEAD OF INSERT ON t FOR EACH ROW EXECUTE FUNCTION pass()
--> ERROR 42809: "t" is a table
CREATE TRIGGER x AFTER INSERT ON t EXECUTE FUNCTION missing()
--> ERROR 42883: function missing() does not exist
CREATE TRIGGER x AFTER INSERT ON t EXECUTE FUNCTION now()
--> ERROR 42P17: function now must return type trigger
CREATE TRIGGER x AFTER UPDATE OF a, a ON t EXECUTE FUNCTION pass()
--> ERROR 42701: column "a" specified more than once
CREATE TRIGGER x AFTER UPDATE OF missing ON t EXECUTE FUNCTION pass()
--> ERROR 42703: column "missing" of relation "t" does not exist
CREATE TRIGGER x AFTER UPDATE ON t WHEN (NEW.a > 0) EXECUTE FUNCTION pass()
--> ERROR 42P17: statement trigger's WHEN condition cannot reference column values
CREATE TRIGGER x AFTER INSERT OR UPDATE ON t FOR EACH ROW WHEN (OLD.a > 0) EXECUTE FUNCTION pass()
--> ERROR 42P17: INSERT trigger's WHEN condition cannot reference OLD values
CREATE TRIGGER x AFTER DELETE ON t FOR EACH ROW WHEN (NEW IS NULL) EXECUTE FUNCTION pass()
--> ERROR 42P17: DELETE trigger's WHEN condition cannot reference NEW values
CREATE TRIGGER x BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.g > 0) EXECUTE FUNCTION pass()
--> ERROR 42P17: BEFORE trigger's WHEN condition cannot reference NEW generated columns
CREATE TRIGGER x AFTER UPDATE ON t FOR EACH ROW WHEN (a > 0) EXECUTE FUNCTION pass()
--> ERROR 42702: column reference "a" is ambiguous
CREATE TRIGGER x AFTER UPDATE ON t FOR EACH ROW WHEN (NEW.a) EXECUTE FUNCTION pass()
--> ERROR 42804: argument of WHEN must be type boolean, not type integer
CREATE TRIGGER x AFTER UPDATE ON t FOR EACH ROW WHEN (EXISTS (SELECT)) EXECUTE FUNCTION pass()
--> ERROR 0A000: cannot use subquery in trigger WHEN condition
CREATE TRIGGER x BEFORE INSERT ON t REFERENCING NEW TABLE n EXECUTE FUNCTION pass()
--> ERROR 42P17: transition table name can only be specified for an AFTER trigger
CREATE TRIGGER x AFTER UPDATE ON t REFERENCING NEW TABLE n OLD TABLE n EXECUTE FUNCTION pass()
--> ERROR 42P17: OLD TABLE name and NEW TABLE name cannot be the same
CREATE TRIGGER x AFTER UPDATE ON t REFERENCING NEW TABLE n NEW TABLE m EXECUTE FUNCTION pass()
--> ERROR 42P17: NEW TABLE cannot be specified multiple times
DO $$ DECLARE clause text; BEGIN
  FOREACH clause IN ARRAY ARRAY['TRUNCATE ON t FOR EACH ROW', 'INSERT ON t REFERENCING OLD TABLE o', 'DELETE ON t REFERENCING NEW TABLE n',
    'INSERT OR UPDATE ON t REFERENCING NEW TABLE n', 'UPDATE OF a ON t REFERENCING NEW TABLE n', 'UPDATE ON t REFERENCING NEW ROW n',
    'TRUNCATE ON t REFERENCING OLD TABLE o'] LOOP
    BEGIN EXECUTE 'CREATE TRIGGER x AFTER ' || clause || ' EXECUTE FUNCTION pass()';
    EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLSTATE; END;
  END LOOP; END $$
--> NOTICE: 0A000
--> NOTICE: 42P17
--> NOTICE: 42P17
--> NOTICE: 0A000
--> NOTICE: 0A000
--> NOTICE: 0A000
--> NOTICE: 0A000
--> DO

-- The catalogs.
CREATE TRIGGER "First" BEFORE UPDATE OF a, b OR INSERT OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION pass('it''s', 2)
--> CREATE TRIGGER
CREATE TRIGGER "First" AFTER INSERT ON t EXECUTE FUNCTION pass()
--> ERROR 42710: trigger "First" for relation "t" already exists
CREATE TRIGGER second AFTER UPDATE ON t REFERENCING NEW TABLE n OLD TABLE "O" FOR EACH ROW WHEN (is_large(NEW.a)) EXECUTE FUNCTION pass()
--> CREATE TRIGGER
CREATE TRIGGER third AFTER TRUNCATE ON t EXECUTE FUNCTION pass()
--> CREATE TRIGGER
CREATE CONSTRAINT TRIGGER fourth AFTER UPDATE ON t FROM other DEFERRABLE FOR EACH ROW WHEN (NEW.id <> OLD.id) EXECUTE FUNCTION pass()
--> CREATE TRIGGER
CREATE TRIGGER fifth BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
--> CREATE TRIGGER
CREATE OR REPLACE TRIGGER fourth AFTER INSERT ON t EXECUTE FUNCTION pass()
--> ERROR 42710: trigger "fourth" for relation "t" is a constraint trigger
COMMENT ON TRIGGER third ON t IS 'empties'
--> COMMENT
SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger ORDER BY tgname
--> CREATE TRIGGER "First" BEFORE INSERT OR DELETE OR UPDATE OF a, b ON public.t FOR EACH ROW EXECUTE FUNCTION pass('it''s', '2') | CREATE TRIGGER "First" BEFORE INSERT OR DELETE OR UPDATE OF a, b ON t FOR EACH ROW EXECUTE FUNCTION pass('it''s', '2')
--> CREATE TRIGGER fifth BEFORE UPDATE ON public.t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger() | CREATE TRIGGER fifth BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
--> CREATE CONSTRAINT TRIGGER fourth AFTER UPDATE ON public.t FROM other DEFERRABLE INITIALLY IMMEDIATE FOR EACH ROW WHEN ((new.id <> old.id)) EXECUTE FUNCTION pass() | CREATE CONSTRAINT TRIGGER fourth AFTER UPDATE ON t FROM other DEFERRABLE INITIALLY IMMEDIATE FOR EACH ROW WHEN (new.id <> old.id) EXECUTE FUNCTION pass()
--> CREATE TRIGGER second AFTER UPDATE ON public.t REFERENCING OLD TABLE AS "O" NEW TABLE AS n FOR EACH ROW WHEN (is_large(new.a)) EXECUTE FUNCTION pass() | CREATE TRIGGER second AFTER UPDATE ON t REFERENCING OLD TABLE AS "O" NEW TABLE AS n FOR EACH ROW WHEN (is_large(new.a)) EXECUTE FUNCTION pass()
--> CREATE TRIGGER third AFTER TRUNCATE ON public.t FOR EACH STATEMENT EXECUTE FUNCTION pass() | CREATE TRIGGER third AFTER TRUNCATE ON t FOR EACH STATEMENT EXECUTE FUNCTION pass()
SELECT tgname, tgrelid::regclass, tgfoid::regproc, tgtype, tgenabled, tgisinternal, tgconstrrelid::regclass, tgdeferrable, tginitdeferred,
  tgnargs, tgattr, tgargs, tgoldtable, tgnewtable, obj_description(oid, 'pg_trigger') FROM pg_trigger ORDER BY tgname
--> First | t | pass | 31 | O | f | - | f | f | 2 | 2 3 | \x69742773003200 | NULL | NULL | NULL
--> fifth | t | suppress_redundant_updates_trigger | 19 | O | f | - | f | f | 0 |  | \x | NULL | NULL | NULL
--> fourth | t | pass | 17 | O | f | other | t | f | 0 |  | \x | NULL | NULL | NULL
--> second | t | pass | 17 | O | f | - | f | f | 0 |  | \x | O | n | NULL
--> third | t | pass | 32 | O | f | - | f | f | 0 |  | \x | NULL | NULL | empties
SELECT conname, condeferrable, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 't'
--> fourth | t | TRIGGER DEFERRABLE
SELECT relname, relhastriggers FROM pg_class WHERE relname IN ('t', 'other') ORDER BY 1
--> other | f
--> t | t
SELECT trigger_name, event_manipulation, event_object_table, action_order, action_condition, action_statement, action_orientation,
  action_timing, action_reference_old_table FROM information_schema.triggers ORDER BY 1, 2
--> First | DELETE | t | 1 | NULL | EXECUTE FUNCTION pass('it''s', '2') | ROW | BEFORE | NULL
--> First | INSERT | t | 1 | NULL | EXECUTE FUNCTION pass('it''s', '2') | ROW | BEFORE | NULL
--> First | UPDATE | t | 1 | NULL | EXECUTE FUNCTION pass('it''s', '2') | ROW | BEFORE | NULL
--> fifth | UPDATE | t | 2 | NULL | EXECUTE FUNCTION suppress_redundant_updates_trigger() | ROW | BEFORE | NULL
--> fourth | UPDATE | t | 1 | (new.id <> old.id) | EXECUTE FUNCTION pass() | ROW | AFTER | NULL
--> second | UPDATE | t | 2 | is_large(new.a) | EXECUTE FUNCTION pass() | ROW | AFTER | O
SELECT trigger_name, event_object_column FROM information_schema.triggered_update_columns ORDER BY 2
--> First | a
--> First | b
ALTER TRIGGER third ON t RENAME TO second
--> ERROR 42710: trigger "second" for relation "t" already exists
ALTER TRIGGER third ON t RENAME TO "Early"
--> ALTER TRIGGER
ALTER TRIGGER missing ON t RENAME TO x
--> ERROR 42704: trigger "missing" for table "t" does not exist
DROP TRIGGER missing ON t
--> ERROR 42704: trigger "missing" for table "t" does not exist
DROP TRIGGER IF EXISTS missing ON t
--> DROP TRIGGER
DROP TRIGGER IF EXISTS missing ON missing
--> DROP TRIGGER
ALTER TABLE t DROP CONSTRAINT fourth
--> ERROR 2BP01: cannot drop constraint fourth on table t because trigger fourth on table t requires it
ALTER TABLE t ADD CONSTRAINT fourth CHECK (true)
--> ERROR 42710: constraint "fourth" for relation "t" already exists

-- Dependencies.
CREATE TRIGGER sixth AFTER UPDATE ON t FOR EACH ROW WHEN ((NEW.c).first = 1) EXECUTE FUNCTION pass()
--> CREATE TRIGGER
ALTER TABLE t RENAME a TO renamed
--> ALTER TABLE
ALTER TYPE pair RENAME ATTRIBUTE first TO head
--> ALTER TYPE
ALTER FUNCTION pass RENAME TO forward
--> ALTER FUNCTION
ALTER TABLE t ADD d int DEFAULT random() * 0
--> ALTER TABLE
INSERT INTO t VALUES (1, 1)
--> NOTICE: First
--> INSERT 0 1
UPDATE t SET renamed = 11, c = '(1,2)'
--> NOTICE: First
--> NOTICE: second
--> NOTICE: sixth
--> UPDATE 1
ALTER TABLE t ALTER b TYPE varchar
--> ERROR 0A000: cannot alter type of a column used in a trigger definition
ALTER TABLE t DROP b
--> ERROR 2BP01: cannot drop column b of table t because other objects depend on it
ALTER TABLE t DROP b CASCADE
--> ALTER TABLE
DROP FUNCTION is_large
--> ERROR 2BP01: cannot drop function is_large(integer) because other objects depend on it
DROP FUNCTION is_large CASCADE
--> DROP FUNCTION
DROP TABLE other
--> DROP TABLE
SELECT tgname FROM pg_trigger ORDER BY 1
--> Early
--> fifth
--> sixth
DROP FUNCTION forward
--> ERROR 2BP01: cannot drop function forward() because other objects depend on it
BEGIN
--> BEGIN
DROP FUNCTION forward CASCADE
--> DROP FUNCTION
SELECT tgname FROM pg_trigger ORDER BY 1
--> fifth
ROLLBACK
--> ROLLBACK
CREATE OR REPLACE FUNCTION forward() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''% as %'', TG_NAME, current_user; RETURN OLD; END'
--> CREATE FUNCTION
CREATE TABLE copy (LIKE t INCLUDING ALL)
--> CREATE TABLE
DROP TABLE t
--> DROP TABLE
SELECT count(*) FROM pg_trigger
--> 0

-- Privileges. The BEFORE triggers of an action run as the owner of the child.
CREATE ROLE keeper
--> CREATE ROLE
CREATE ROLE clerk
--> CREATE ROLE
CREATE TABLE parent (id int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE child (p int REFERENCES parent ON DELETE CASCADE)
--> CREATE TABLE
INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)
--> INSERT 0 1
ALTER TABLE child OWNER TO keeper
--> ALTER TABLE
GRANT DELETE ON parent TO clerk
--> GRANT
REVOKE EXECUTE ON FUNCTION forward FROM PUBLIC
--> REVOKE
SET ROLE clerk
--> SET
CREATE TRIGGER b BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION forward()
--> ERROR 42501: permission denied for table child
SET session_replication_role = replica
--> ERROR 42501: permission denied to set parameter "session_replication_role"
RESET ROLE
--> RESET
GRANT TRIGGER ON child TO clerk
--> GRANT
SET ROLE clerk
--> SET
CREATE TRIGGER b BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION forward()
--> ERROR 42501: permission denied for function forward
RESET ROLE
--> RESET
GRANT EXECUTE ON FUNCTION forward TO clerk
--> GRANT
SET ROLE clerk
--> SET
CREATE TRIGGER b BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION forward()
--> CREATE TRIGGER
CREATE TRIGGER a AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION forward()
--> CREATE TRIGGER
DO $$ BEGIN DROP TRIGGER a ON child; EXCEPTION WHEN insufficient_privilege THEN RAISE NOTICE 'refused'; END $$
--> NOTICE: refused
--> DO
ALTER TABLE child DISABLE TRIGGER a
--> ERROR 42501: must be owner of table child
DELETE FROM parent
--> NOTICE: b as keeper
--> NOTICE: a as clerk
--> DELETE 1
