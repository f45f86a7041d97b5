CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    RAISE NOTICE '% % % % on %, depth %: % > %', TG_NAME, TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME, pg_trigger_depth(),
      to_jsonb(OLD) - 'region', to_jsonb(NEW) - 'region';
    RETURN coalesce(NEW, OLD);
  END $$
--> CREATE FUNCTION

-- Timing, levels and the order of names.
CREATE TABLE item (id int PRIMARY KEY, n int, note text $LOCALITY
--> CREATE TABLE
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER a2 AFTER INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER a1 AFTER UPDATE OF note ON item FOR EACH ROW EXECUTE PROCEDURE trace()
--> CREATE TRIGGER
CREATE TRIGGER bs BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON item EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER "as" AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON item FOR EACH STATEMENT EXECUTE FUNCTION trace()
--> CREATE TRIGGER
INSERT INTO item VALUES (1, 10), (2, 20)
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 10, "id": 1, "note": null}
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 20, "id": 2, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": 10, "id": 1, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": 20, "id": 2, "note": null}
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> INSERT 0 2
UPDATE item SET n = n + 1 WHERE id = 1
--> NOTICE: bs BEFORE UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE UPDATE ROW on item, depth 1: {"n": 10, "id": 1, "note": null} > {"n": 11, "id": 1, "note": null}
--> NOTICE: a2 AFTER UPDATE ROW on item, depth 1: {"n": 10, "id": 1, "note": null} > {"n": 11, "id": 1, "note": null}
--> NOTICE: as AFTER UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> UPDATE 1
UPDATE item SET note = note WHERE id = 2
--> NOTICE: bs BEFORE UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE UPDATE ROW on item, depth 1: {"n": 20, "id": 2, "note": null} > {"n": 20, "id": 2, "note": null}
--> NOTICE: a1 AFTER UPDATE ROW on item, depth 1: {"n": 20, "id": 2, "note": null} > {"n": 20, "id": 2, "note": null}
--> NOTICE: a2 AFTER UPDATE ROW on item, depth 1: {"n": 20, "id": 2, "note": null} > {"n": 20, "id": 2, "note": null}
--> NOTICE: as AFTER UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> UPDATE 1
UPDATE item SET n = 0 WHERE false
--> NOTICE: bs BEFORE UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: as AFTER UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> UPDATE 0
INSERT INTO item VALUES (2, 21), (3, 30) ON CONFLICT (id) DO UPDATE SET n = excluded.n
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: bs BEFORE UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 21, "id": 2, "note": null}
--> NOTICE: b BEFORE UPDATE ROW on item, depth 1: {"n": 20, "id": 2, "note": null} > {"n": 21, "id": 2, "note": null}
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 30, "id": 3, "note": null}
--> NOTICE: a2 AFTER UPDATE ROW on item, depth 1: {"n": 20, "id": 2, "note": null} > {"n": 21, "id": 2, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": 30, "id": 3, "note": null}
--> NOTICE: as AFTER UPDATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> INSERT 0 2
INSERT INTO item VALUES (2, 22) ON CONFLICT DO NOTHING
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 22, "id": 2, "note": null}
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> INSERT 0 0
WITH removed AS (DELETE FROM item WHERE id = 3 RETURNING id) INSERT INTO item SELECT id + 1, 40 FROM removed
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: bs BEFORE DELETE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE DELETE ROW on item, depth 1: {"n": 30, "id": 3, "note": null} > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 40, "id": 4, "note": null}
--> NOTICE: a2 AFTER DELETE ROW on item, depth 1: {"n": 30, "id": 3, "note": null} > <NULL>
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": 40, "id": 4, "note": null}
--> NOTICE: as AFTER DELETE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> INSERT 0 1
WITH added AS (INSERT INTO item VALUES (5, 50)) INSERT INTO item VALUES (6, 60)
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 60, "id": 6, "note": null}
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": 50, "id": 5, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": 60, "id": 6, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": 50, "id": 5, "note": null}
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> INSERT 0 1
TRUNCATE item
--> NOTICE: bs BEFORE TRUNCATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: as AFTER TRUNCATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> TRUNCATE TABLE
BEGIN; INSERT INTO item VALUES (1); TRUNCATE item, item; INSERT INTO item VALUES (1); COMMIT
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": null, "id": 1, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": null, "id": 1, "note": null}
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: bs BEFORE TRUNCATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: as AFTER TRUNCATE STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: bs BEFORE INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> NOTICE: b BEFORE INSERT ROW on item, depth 1: <NULL> > {"n": null, "id": 1, "note": null}
--> NOTICE: a2 AFTER INSERT ROW on item, depth 1: <NULL> > {"n": null, "id": 1, "note": null}
--> NOTICE: as AFTER INSERT STATEMENT on item, depth 1: <NULL> > <NULL>
--> BEGIN
DROP TABLE item
--> DROP TABLE

-- A BEFORE trigger replaces or skips the row. Constraints and generated columns follow it.
CREATE TABLE price (id int PRIMARY KEY, net numeric(6, 2) NOT NULL CHECK (net < 100), code text UNIQUE,
  gross numeric GENERATED ALWAYS AS (net * 2) STORED $LOCALITY
--> CREATE TABLE
CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    RAISE NOTICE 'gross %, % arguments %, first %, %.% %', NEW.gross, TG_NARGS, TG_ARGV, TG_ARGV[0], TG_TABLE_SCHEMA, TG_RELNAME, TG_RELID::regclass;
    IF NEW.code = 'skip' OR OLD.code = 'keep' THEN RETURN NULL; ELSIF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
    NEW.net := coalesce(NEW.net, 0) + TG_ARGV[0]::numeric;
    NEW.gross := -1;
    IF NEW.code = 'move' THEN NEW.id := NEW.id + 10; NEW.code := 'moved'; END IF;
    RETURN NEW;
  END $$
--> CREATE FUNCTION
CREATE TRIGGER adjust BEFORE INSERT OR UPDATE OR DELETE ON price FOR EACH ROW EXECUTE FUNCTION adjust(1.005, 'it''s', name)
--> CREATE TRIGGER
INSERT INTO price (id, net, code) VALUES (1, NULL, 'a'), (2, 5, 'skip'), (3, 5, 'keep') RETURNING id, net, gross
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> 1 | 1.01 | 2.02
--> 3 | 6.01 | 12.02
--> INSERT 0 2
INSERT INTO price (id, net) VALUES (4, 99)
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> ERROR 23514: new row for relation "price" violates check constraint "price_net_check"
--> Failing row contains (4, 100.01, null, 200.02, us-west).
UPDATE price SET code = 'move' WHERE id = 1 RETURNING id, net, gross, code
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> 11 | 2.02 | 4.04 | moved
--> UPDATE 1
INSERT INTO price (id, code) VALUES (1, 'move')
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> ERROR 23505: duplicate key value violates unique constraint "price_pkey"
--> Key (id)=(11) already exists.
UPDATE price SET net = 0 WHERE id = 3
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> UPDATE 0
DELETE FROM price WHERE id = 3 RETURNING id
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> DELETE 0
INSERT INTO price (id, net, code) VALUES (3, 1, 'x'), (11, 1, 'y') ON CONFLICT (id) DO UPDATE SET net = excluded.net RETURNING id, net, gross
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> NOTICE: gross <NULL>, 3 arguments [0:2]={1.005,it's,name}, first 1.005, public.price price
--> 11 | 3.02 | 6.04
--> INSERT 0 1
SELECT id, net, code, gross FROM price ORDER BY id
--> 3 | 6.01 | keep | 12.02
--> 11 | 3.02 | moved | 6.04
SELECT id FROM price WHERE code = 'moved'
--> 11
DROP TABLE price
--> DROP TABLE

-- Results of the wrong form, and errors.
CREATE TABLE plain (a int, b text)
--> CREATE TABLE
CREATE FUNCTION misbehave() RETURNS trigger LANGUAGE plpgsql AS $$
  DECLARE other record;
  BEGIN
    CASE NEW.a
      WHEN 1 THEN RETURN ROW(7, 'row'::text);
      WHEN 2 THEN RETURN ROW(1);
      WHEN 3 THEN RETURN 1;
      WHEN 4 THEN NULL;
      WHEN 5 THEN NEW.missing := 1;
      WHEN 6 THEN SELECT 8 AS x, 'record'::text AS y INTO other; RETURN other;
      WHEN 7 THEN NEW := ROW(9, 'assigned'::text); RETURN NEW;
      WHEN 8 THEN COMMIT;
      WHEN 9 THEN SELECT 10, 'into'::text INTO NEW; RETURN NEW;
      WHEN 10 THEN OLD.a := 11; RETURN OLD;
      WHEN 11 THEN NEW := jsonb_populate_record(NEW, '{"b": "json"}'); RETURN NEW;
      WHEN 12 THEN EXECUTE 'SELECT ($1).a + 1, $2' INTO NEW.a, NEW.b USING NEW, TG_OP; RETURN NEW;
      WHEN 13 THEN ALTER TABLE plain ADD c int;
      WHEN 14 THEN TRUNCATE plain;
      WHEN 15 THEN INSERT INTO plain VALUES (15);
    END CASE;
  END $$
--> CREATE FUNCTION
CREATE TRIGGER misbehave BEFORE INSERT ON plain FOR EACH ROW EXECUTE FUNCTION misbehave()
--> CREATE TRIGGER
INSERT INTO plain VALUES (1), (6), (7), (9), (10), (11), (12) RETURNING *
--> 7 | row
--> 8 | record
--> 9 | assigned
--> 10 | into
--> 11 | NULL
--> 11 | json
--> 13 | INSERT
--> INSERT 0 7
INSERT INTO plain VALUES (2)
--> ERROR 42804: returned row structure does not match the structure of the triggering table
INSERT INTO plain VALUES (3)
--> ERROR 42804: cannot return non-composite value from function returning composite type
INSERT INTO plain VALUES (4)
--> ERROR 2F005: control reached end of trigger procedure without RETURN
INSERT INTO plain VALUES (5)
--> ERROR 42703: record "new" has no field "missing"
INSERT INTO plain VALUES (8)
--> ERROR 2D000: invalid transaction termination
INSERT INTO plain VALUES (13)
--> ERROR 55006: cannot ALTER TABLE "plain" because it is being used by active queries in this session
INSERT INTO plain VALUES (14)
--> ERROR 55006: cannot TRUNCATE "plain" because it is being used by active queries in this session
INSERT INTO plain VALUES (15)
--> ERROR 54001: stack depth limit exceeded
SELECT misbehave()
--> ERROR 0A000: trigger functions can only be called as triggers
DROP TABLE plain
--> DROP TABLE

-- WHEN, and the built-in function.
CREATE TABLE doc (id int PRIMARY KEY, amount numeric, body jsonb)
--> CREATE TABLE
CREATE TRIGGER changed AFTER UPDATE ON doc FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER grown BEFORE UPDATE ON doc FOR EACH ROW WHEN ((NEW).amount > OLD.amount AND OLD IS NOT NULL) EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER never AFTER UPDATE ON doc WHEN (pg_trigger_depth() > 0) EXECUTE FUNCTION trace()
--> CREATE TRIGGER
INSERT INTO doc VALUES (1, 1.5, '{}')
--> INSERT 0 1
UPDATE doc SET amount = 1.50
--> UPDATE 1
UPDATE doc SET amount = 2
--> NOTICE: grown BEFORE UPDATE ROW on doc, depth 1: {"id": 1, "body": {}, "amount": 1.50} > {"id": 1, "body": {}, "amount": 2}
--> NOTICE: changed AFTER UPDATE ROW on doc, depth 1: {"id": 1, "body": {}, "amount": 1.50} > {"id": 1, "body": {}, "amount": 2}
--> UPDATE 1
UPDATE doc SET amount = NULL
--> NOTICE: changed AFTER UPDATE ROW on doc, depth 1: {"id": 1, "body": {}, "amount": 2} > {"id": 1, "body": {}, "amount": null}
--> UPDATE 1
CREATE TRIGGER z BEFORE UPDATE ON doc FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
--> CREATE TRIGGER
UPDATE doc SET body = '{}'
--> UPDATE 0
UPDATE doc SET amount = 1.0
--> NOTICE: changed AFTER UPDATE ROW on doc, depth 1: {"id": 1, "body": {}, "amount": null} > {"id": 1, "body": {}, "amount": 1.0}
--> UPDATE 1
UPDATE doc SET amount = 1.00
--> UPDATE 1
DROP TABLE doc
--> DROP TABLE

CREATE TABLE page (title text, body varchar, config regconfig, words tsvector, other tsvector)
--> CREATE TABLE
CREATE TRIGGER words BEFORE INSERT OR UPDATE ON page FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, body)
--> CREATE TRIGGER
CREATE TRIGGER other BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger_column(other, config, body)
--> CREATE TRIGGER
INSERT INTO page VALUES ('Running shoes', 'The fastest shoes', 'simple'), (NULL, NULL, 'english') RETURNING words, other
--> 'fastest':4 'run':1 'shoe':2,5 | 'fastest':2 'shoes':3 'the':1
-->  | 
--> INSERT 0 2
INSERT INTO page VALUES ('No configuration')
--> ERROR 22004: configuration column "config" must not be null
UPDATE page SET words = 'kept' WHERE title IS NULL RETURNING words
--> 'kept'
--> UPDATE 1
UPDATE page SET body = 'Boots' WHERE title IS NULL RETURNING words
--> 'boot':1
--> UPDATE 1
DROP TABLE page
--> DROP TABLE

-- A trigger that writes its own table leaves each index with one entry per row.
CREATE TABLE account (id int PRIMARY KEY, rank int UNIQUE, tag text $LOCALITY
--> CREATE TABLE
CREATE INDEX ON account (tag)
--> CREATE INDEX
CREATE FUNCTION retag() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN UPDATE account SET tag = tag || '+', rank = rank + 100 WHERE id = NEW.id + TG_ARGV[0]::int; RETURN NEW; END $$
--> CREATE FUNCTION
CREATE TRIGGER retag AFTER INSERT OR UPDATE ON account FOR EACH ROW WHEN (pg_trigger_depth() < 2) EXECUTE FUNCTION retag(0)
--> CREATE TRIGGER
INSERT INTO account VALUES (1, 1, 'a'), (2, 2, 'b')
--> INSERT 0 2
UPDATE account SET tag = 'c', rank = 1 WHERE id = 2
--> ERROR 23505: duplicate key value violates unique constraint "account_rank_key"
--> Key (rank)=(201) already exists.
SELECT id, rank, tag FROM account WHERE tag >= '' ORDER BY tag
--> 1 | 201 | a++
--> 2 | 202 | b++
SELECT rank FROM account WHERE rank > 0 ORDER BY rank
--> 201
--> 202
CREATE OR REPLACE TRIGGER retag BEFORE UPDATE ON account FOR EACH ROW WHEN (pg_trigger_depth() < 1) EXECUTE FUNCTION retag(0)
--> CREATE TRIGGER
DO $$ BEGIN UPDATE account SET tag = 'd' WHERE id = 1; EXCEPTION WHEN triggered_data_change_violation THEN RAISE NOTICE 'refused'; END $$
--> NOTICE: refused
--> DO
CREATE OR REPLACE TRIGGER retag BEFORE UPDATE ON account FOR EACH ROW WHEN (pg_trigger_depth() < 1) EXECUTE FUNCTION retag(1)
--> CREATE TRIGGER
UPDATE account SET tag = 'e' WHERE id = 1
--> UPDATE 1
SELECT id, rank, tag FROM account WHERE tag >= '' ORDER BY tag
--> 2 | 302 | b+++
--> 1 | 201 | e
DROP TABLE account
--> DROP TABLE

-- A trigger cannot give a new random or serial key to a second row in another region.
CREATE TABLE token (id int, key uuid DEFAULT gen_random_uuid() UNIQUE, number serial UNIQUE $LOCALITY
--> CREATE TABLE
CREATE FUNCTION copy_key() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    IF NEW.id = 1 THEN INSERT INTO token (id, key) VALUES (2, NEW.key);
    ELSIF NEW.id = 4 THEN INSERT INTO token (id, number) VALUES (5, NEW.number);
    ELSIF NEW.id = 7 THEN NEW.key := (SELECT key FROM token WHERE id = 3);
    ELSIF NEW.id = 10 THEN NEW.number := (SELECT number FROM token WHERE id = 3);
    END IF;
    RETURN NEW;
  END $$
--> CREATE FUNCTION
CREATE TRIGGER copy_key BEFORE INSERT ON token FOR EACH ROW EXECUTE FUNCTION copy_key()
--> CREATE TRIGGER
INSERT INTO token VALUES (3)
--> INSERT 0 1
DO $$ BEGIN FOR i IN 1..10 BY 3 LOOP
  BEGIN INSERT INTO token VALUES (i); EXCEPTION WHEN unique_violation THEN RAISE NOTICE '%', SQLERRM; END; END LOOP; END $$
--> NOTICE: duplicate key value violates unique constraint "token_key_key"
--> NOTICE: duplicate key value violates unique constraint "token_number_key"
--> NOTICE: duplicate key value violates unique constraint "token_key_key"
--> NOTICE: duplicate key value violates unique constraint "token_number_key"
--> DO
DROP TABLE token
--> DROP TABLE

-- Referential actions fire the triggers of the child, and its statement-level ones once.
CREATE TABLE parent (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE $PARENT_LOCALITY
--> CREATE TABLE
INSERT INTO parent VALUES (3), (6), (9)
--> INSERT 0 3
INSERT INTO child VALUES (1, 3), (2, 6), (3, 9)
--> INSERT 0 3
CREATE TRIGGER "A" AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER z AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER b BEFORE UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER a AFTER UPDATE OF p OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER bs BEFORE UPDATE OR DELETE ON child EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER "as" AFTER UPDATE OR DELETE ON child EXECUTE FUNCTION trace()
--> CREATE TRIGGER
DELETE FROM parent WHERE id < 9
--> NOTICE: A AFTER DELETE ROW on parent, depth 1: {"id": 3} > <NULL>
--> NOTICE: bs BEFORE DELETE STATEMENT on child, depth 2: <NULL> > <NULL>
--> NOTICE: b BEFORE DELETE ROW on child, depth 2: {"p": 3, "id": 1} > <NULL>
--> NOTICE: z AFTER DELETE ROW on parent, depth 1: {"id": 3} > <NULL>
--> NOTICE: A AFTER DELETE ROW on parent, depth 1: {"id": 6} > <NULL>
--> NOTICE: b BEFORE DELETE ROW on child, depth 2: {"p": 6, "id": 2} > <NULL>
--> NOTICE: z AFTER DELETE ROW on parent, depth 1: {"id": 6} > <NULL>
--> NOTICE: a AFTER DELETE ROW on child, depth 1: {"p": 3, "id": 1} > <NULL>
--> NOTICE: a AFTER DELETE ROW on child, depth 1: {"p": 6, "id": 2} > <NULL>
--> NOTICE: as AFTER DELETE STATEMENT on child, depth 1: <NULL> > <NULL>
--> DELETE 2
UPDATE parent SET id = 10
--> NOTICE: bs BEFORE UPDATE STATEMENT on child, depth 2: <NULL> > <NULL>
--> NOTICE: b BEFORE UPDATE ROW on child, depth 2: {"p": 9, "id": 3} > {"p": 10, "id": 3}
--> NOTICE: a AFTER UPDATE ROW on child, depth 1: {"p": 9, "id": 3} > {"p": 10, "id": 3}
--> NOTICE: as AFTER UPDATE STATEMENT on child, depth 1: <NULL> > <NULL>
--> UPDATE 1
SELECT id, p FROM child
--> 3 | 10
DROP TABLE parent, child
--> DROP TABLE

-- A row that two cascades reach has a parent for each of them in the end.
CREATE TABLE root (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE TABLE left_side (id int PRIMARY KEY REFERENCES root ON UPDATE CASCADE ON DELETE CASCADE $LOCALITY
--> CREATE TABLE
CREATE TABLE right_side (id int PRIMARY KEY REFERENCES root ON UPDATE CASCADE ON DELETE CASCADE $LOCALITY
--> CREATE TABLE
CREATE TABLE leaf (id int PRIMARY KEY, l int REFERENCES left_side ON UPDATE CASCADE ON DELETE CASCADE,
  r int REFERENCES right_side ON UPDATE CASCADE ON DELETE SET NULL $LOCALITY
--> CREATE TABLE
CREATE TRIGGER b BEFORE UPDATE OR DELETE ON leaf FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER a AFTER UPDATE OR DELETE ON leaf FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
INSERT INTO root VALUES (1); INSERT INTO left_side VALUES (1); INSERT INTO right_side VALUES (1); INSERT INTO leaf VALUES (1, 1, 1)
--> INSERT 0 1
UPDATE root SET id = 2
--> NOTICE: b BEFORE UPDATE ROW on leaf, depth 2: {"l": 1, "r": 1, "id": 1} > {"l": 2, "r": 1, "id": 1}
--> NOTICE: b BEFORE UPDATE ROW on leaf, depth 2: {"l": 2, "r": 1, "id": 1} > {"l": 2, "r": 2, "id": 1}
--> NOTICE: a AFTER UPDATE ROW on leaf, depth 1: {"l": 1, "r": 1, "id": 1} > {"l": 2, "r": 1, "id": 1}
--> NOTICE: a AFTER UPDATE ROW on leaf, depth 1: {"l": 2, "r": 1, "id": 1} > {"l": 2, "r": 2, "id": 1}
--> UPDATE 1
DELETE FROM root
--> NOTICE: b BEFORE DELETE ROW on leaf, depth 2: {"l": 2, "r": 2, "id": 1} > <NULL>
--> NOTICE: a AFTER DELETE ROW on leaf, depth 1: {"l": 2, "r": 2, "id": 1} > <NULL>
--> DELETE 1
DROP TABLE root, left_side, right_side, leaf
--> DROP TABLE

-- A BEFORE trigger can add the parent, or choose another.
CREATE TABLE cart (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE TABLE line (id int PRIMARY KEY, p int NOT NULL REFERENCES cart $PARENT_LOCALITY
--> CREATE TABLE
CREATE FUNCTION add_cart() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN NEW.p := NEW.p + 1; INSERT INTO cart VALUES (NEW.p) ON CONFLICT DO NOTHING; RETURN NEW; END $$
--> CREATE FUNCTION
CREATE TRIGGER add_cart BEFORE INSERT OR UPDATE ON line FOR EACH ROW EXECUTE FUNCTION add_cart()
--> CREATE TRIGGER
INSERT INTO line VALUES (1, 1), (2, 2), (3, 1)
--> INSERT 0 3
UPDATE line SET id = id WHERE id = 2
--> UPDATE 1
SELECT line.id, cart.id FROM line JOIN cart ON cart.id = p ORDER BY 1
--> 1 | 2
--> 2 | 4
--> 3 | 2
DROP TABLE cart, line
--> DROP TABLE

-- Transition tables.
CREATE TABLE node (id int PRIMARY KEY, p int REFERENCES node ON DELETE CASCADE, n int $LOCALITY
--> CREATE TABLE
CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$
  DECLARE summary text;
  BEGIN
    IF TG_OP = 'UPDATE' THEN
      SELECT string_agg(format('%s:%s', id, new_rows.n - o.n), ' ' ORDER BY id) INTO summary FROM old_rows o JOIN new_rows USING (id);
    ELSE
      EXECUTE format('SELECT string_agg((r).id::text, '' '' ORDER BY id) FROM %I r', TG_ARGV[0]) INTO summary;
    END IF;
    RAISE NOTICE '% %: %', TG_NAME, TG_OP, summary;
    RETURN NULL;
  END $$
--> CREATE FUNCTION
CREATE TRIGGER added AFTER INSERT ON node REFERENCING NEW TABLE AS node EXECUTE FUNCTION report(node)
--> CREATE TRIGGER
CREATE TRIGGER changed AFTER UPDATE ON node REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION report()
--> CREATE TRIGGER
CREATE TRIGGER removed AFTER DELETE ON node REFERENCING OLD TABLE AS gone EXECUTE FUNCTION report(gone)
--> CREATE TRIGGER
INSERT INTO node VALUES (1, NULL, 1), (2, 1, 2), (3, 2, 3), (4, NULL, 4)
--> NOTICE: added INSERT: 1 2 3 4
--> INSERT 0 4
INSERT INTO node VALUES (4, NULL, 10), (5, 4, 5) ON CONFLICT (id) DO UPDATE SET n = excluded.n
--> NOTICE: changed UPDATE: 4:6
--> NOTICE: added INSERT: 5
--> INSERT 0 2
UPDATE node SET n = n * 2
--> NOTICE: changed UPDATE: 1:1 2:2 3:3 4:10 5:5
--> UPDATE 5
UPDATE node SET n = 0 WHERE false
--> NOTICE: changed UPDATE: <NULL>
--> UPDATE 0
DELETE FROM node WHERE id = 1
--> NOTICE: removed DELETE: 1 2 3
--> DELETE 1
CREATE TRIGGER each_removed AFTER DELETE ON node REFERENCING OLD TABLE AS gone FOR EACH ROW EXECUTE FUNCTION report(gone)
--> CREATE TRIGGER
DELETE FROM node WHERE id = 4
--> NOTICE: each_removed DELETE: 4 5
--> NOTICE: each_removed DELETE: 4 5
--> NOTICE: removed DELETE: 4 5
--> NOTICE: removed DELETE: <NULL>
--> DELETE 1
CREATE FUNCTION write_transition() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM rows; RETURN NULL; END'
--> CREATE FUNCTION
CREATE TRIGGER writes AFTER INSERT ON node REFERENCING NEW TABLE AS rows EXECUTE FUNCTION write_transition()
--> CREATE TRIGGER
INSERT INTO node VALUES (1)
--> NOTICE: added INSERT: 1
--> ERROR 0A000: relation "rows" cannot be the target of a modifying statement
DROP TABLE node
--> DROP TABLE

-- Constraint triggers.
CREATE TABLE entry (id int PRIMARY KEY, amount int $LOCALITY
--> CREATE TABLE
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    RAISE NOTICE 'checking %', NEW.id;
    IF NEW.id = 8 THEN INSERT INTO entry VALUES (9, 0); END IF;
    IF (SELECT sum(amount) FROM entry) <> 0 THEN RAISE check_violation USING MESSAGE = 'unbalanced', DETAIL = NEW.id; END IF;
    RETURN NULL;
  END $$
--> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT OR UPDATE ON entry DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION check_balance()
--> CREATE TRIGGER
INSERT INTO entry VALUES (1, 5)
--> NOTICE: checking 1
--> ERROR 23514: unbalanced
--> 1
BEGIN
--> BEGIN
INSERT INTO entry VALUES (1, 5)
--> INSERT 0 1
SAVEPOINT first
--> SAVEPOINT
INSERT INTO entry VALUES (2, -5)
--> INSERT 0 1
SET CONSTRAINTS balanced IMMEDIATE
--> NOTICE: checking 1
--> NOTICE: checking 2
--> SET CONSTRAINTS
INSERT INTO entry VALUES (3, 0)
--> NOTICE: checking 3
--> INSERT 0 1
ROLLBACK TO first
--> ROLLBACK
INSERT INTO entry VALUES (4, -5), (8, 0)
--> INSERT 0 2
COMMIT
--> NOTICE: checking 1
--> NOTICE: checking 4
--> NOTICE: checking 8
--> NOTICE: checking 9
--> COMMIT
BEGIN; INSERT INTO entry VALUES (5, 1); ALTER TABLE entry ADD note text
--> ERROR 55006: cannot ALTER TABLE "entry" because it has pending trigger events
ROLLBACK
--> ROLLBACK
BEGIN; INSERT INTO entry VALUES (5, 1); TRUNCATE entry
--> ERROR 55006: cannot TRUNCATE "entry" because it has pending trigger events
ROLLBACK
--> ROLLBACK
BEGIN; INSERT INTO entry VALUES (5, 1); DROP TABLE entry
--> ERROR 55006: cannot DROP TABLE "entry" because it has pending trigger events
ROLLBACK
--> ROLLBACK
BEGIN; INSERT INTO entry VALUES (5, 0); SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE entry ADD note text
--> NOTICE: checking 5
--> BEGIN
COMMIT
--> COMMIT
DO $$ BEGIN
  BEGIN INSERT INTO entry VALUES (6, 1); RAISE 'undone'; EXCEPTION WHEN raise_exception THEN NULL; END;
  INSERT INTO entry VALUES (7, 0); COMMIT; RAISE NOTICE 'committed'; INSERT INTO entry VALUES (10, 1); END $$
--> NOTICE: checking 7
--> NOTICE: committed
--> NOTICE: checking 10
--> ERROR 23514: unbalanced
--> 10
SELECT array_agg(id ORDER BY id) FROM entry
--> {1,4,5,7,8,9}
DROP TABLE entry
--> DROP TABLE

-- Enabling, and session_replication_role.
CREATE TABLE flag (id int $LOCALITY
--> CREATE TABLE
CREATE TRIGGER origin AFTER INSERT ON flag EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER replica AFTER INSERT ON flag EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER always BEFORE INSERT ON flag FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
ALTER TABLE flag ENABLE REPLICA TRIGGER replica, ENABLE ALWAYS TRIGGER always
--> ALTER TABLE
INSERT INTO flag VALUES (1)
--> NOTICE: always BEFORE INSERT ROW on flag, depth 1: <NULL> > {"id": 1}
--> NOTICE: origin AFTER INSERT STATEMENT on flag, depth 1: <NULL> > <NULL>
--> INSERT 0 1
SET session_replication_role = replica
--> SET
INSERT INTO flag VALUES (1)
--> NOTICE: always BEFORE INSERT ROW on flag, depth 1: <NULL> > {"id": 1}
--> NOTICE: replica AFTER INSERT STATEMENT on flag, depth 1: <NULL> > <NULL>
--> INSERT 0 1
RESET session_replication_role
--> RESET
ALTER TABLE flag DISABLE TRIGGER ALL
--> ALTER TABLE
INSERT INTO flag VALUES (1)
--> INSERT 0 1
ALTER TABLE flag ENABLE TRIGGER USER, DISABLE TRIGGER always
--> ALTER TABLE
INSERT INTO flag VALUES (1)
--> NOTICE: origin AFTER INSERT STATEMENT on flag, depth 1: <NULL> > <NULL>
--> NOTICE: replica AFTER INSERT STATEMENT on flag, depth 1: <NULL> > <NULL>
--> INSERT 0 1
ALTER TABLE flag DISABLE TRIGGER missing
--> ERROR 42704: trigger "missing" for table "flag" does not exist
