-- Invalid definitions.
CREATE TABLE bad (a int, b int) PARTITION BY LIST (a, b)
--> ERROR 42P17: cannot use "list" partition strategy with more than one column
CREATE TABLE bad (a int) PARTITION BY LIST (missing)
--> ERROR 42703: column "missing" named in partition key does not exist
CREATE TABLE bad (a int PRIMARY KEY, b int) PARTITION BY RANGE (b)
--> ERROR 0A000: unique constraint on partitioned table must include all partitioning columns
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (a) STORED) PARTITION BY RANGE (b)
--> ERROR 42P17: cannot use generated column in partition key
CREATE TABLE event (id int NOT NULL, day date NOT NULL, note text DEFAULT 'none', PRIMARY KEY (id, day) $LOCALITY PARTITION BY RANGE (day)
--> CREATE TABLE
INSERT INTO event VALUES (1, '2024-01-01')
--> ERROR 23514: no partition of relation "event" found for row
--> Partition key of the failing row contains (day) = (2024-01-01).
SELECT count(*) FROM event
--> 0
UPDATE event SET note = ''
--> UPDATE 0
CREATE TABLE january PARTITION OF event FOR VALUES FROM ('2024-01-01') TO ('2024-02-01')
--> CREATE TABLE
CREATE TABLE february PARTITION OF event (note DEFAULT 'own', CHECK (id > 0)) FOR VALUES FROM ('2024-02-01') TO (date '2024-02-01' + 29)
--> CREATE TABLE
CREATE TABLE bad PARTITION OF event FOR VALUES FROM ('2024-01-31') TO ('2024-02-01')
--> ERROR 42P17: partition "bad" would overlap partition "january"
CREATE TABLE bad PARTITION OF event FOR VALUES FROM ('2025-01-01') TO ('2025-01-01')
--> ERROR 42P17: empty range bound specified for partition "bad"
CREATE TABLE bad PARTITION OF event FOR VALUES FROM (NULL) TO ('2020-01-01')
--> ERROR 42P17: cannot specify NULL in range bound
CREATE TABLE bad PARTITION OF event FOR VALUES IN ('2020-01-01')
--> ERROR 42P16: invalid bound specification for a range partition
CREATE TABLE bad PARTITION OF january DEFAULT
--> ERROR 42P17: "january" is not partitioned

-- Routing, and moves between partitions.
INSERT INTO event VALUES (1, '2024-01-31'), (2, '2024-02-01') RETURNING tableoid::regclass, note
--> january | none
--> february | none
--> INSERT 0 2
INSERT INTO february VALUES (3, '2024-02-29') RETURNING note
--> own
--> INSERT 0 1
INSERT INTO february VALUES (4, '2024-03-01')
--> ERROR 23514: new row for relation "february" violates partition constraint
--> Failing row contains (4, 2024-03-01, own, us-west).
INSERT INTO event VALUES (1, '2024-01-31')
--> ERROR 23505: duplicate key value violates unique constraint "january_pkey"
--> Key (id, day)=(1, 2024-01-31) already exists.
INSERT INTO event VALUES (1, '2024-01-31') ON CONFLICT ON CONSTRAINT event_pkey DO UPDATE SET note = 'again' RETURNING note
--> again
--> INSERT 0 1
INSERT INTO event VALUES (5, '2024-01-31'), (5, '2024-01-31') ON CONFLICT (id, day) DO UPDATE SET note = 'twice'
--> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
UPDATE event SET day = day + 1 WHERE id = 1 RETURNING tableoid::regclass, day
--> february | 2024-02-01
--> UPDATE 1
UPDATE event SET day = day + 1 WHERE id = 3
--> ERROR 23514: no partition of relation "event" found for row
--> Partition key of the failing row contains (day) = (2024-03-01).
SELECT count(*) FROM ONLY event
--> 0
SELECT id FROM event WHERE day >= timestamp '2024-02-01 12:00' ORDER BY id
--> 3

-- The default partition.
CREATE TABLE other PARTITION OF event DEFAULT
--> CREATE TABLE
CREATE TABLE bad PARTITION OF event DEFAULT
--> ERROR 42P17: partition "bad" conflicts with existing default partition "other"
INSERT INTO event VALUES (6, '2024-03-05')
--> INSERT 0 1
CREATE TABLE march (LIKE event INCLUDING GENERATED INCLUDING DEFAULTS)
--> CREATE TABLE
DO $$ BEGIN ALTER TABLE event ATTACH PARTITION march FOR VALUES FROM ('2024-03-01') TO ('2024-04-01');
  EXCEPTION WHEN check_violation THEN RAISE NOTICE 'the default partition has a row'; END $$
--> NOTICE: the default partition has a row
--> DO
WITH moved AS (DELETE FROM other RETURNING id, day) INSERT INTO march SELECT * FROM moved
--> INSERT 0 1
ALTER TABLE event ATTACH PARTITION march FOR VALUES FROM ('2024-03-06') TO ('2024-04-01')
--> ERROR 23514: partition constraint of relation "march" is violated by some row
ALTER TABLE event ATTACH PARTITION march FOR VALUES FROM ('2024-03-01') TO ('2024-04-01')
--> ALTER TABLE
ALTER TABLE event ATTACH PARTITION march DEFAULT
--> ERROR 42809: "march" is already a partition
INSERT INTO other VALUES (7, '2024-03-09')
--> ERROR 23514: new row for relation "other" violates partition constraint
--> Failing row contains (7, 2024-03-09, none, us-west).
INSERT INTO march VALUES (6, '2024-03-05')
--> ERROR 23505: duplicate key value violates unique constraint "march_pkey"
--> Key (id, day)=(6, 2024-03-05) already exists.
CREATE TABLE narrow (id int NOT NULL)
--> CREATE TABLE
ALTER TABLE event ATTACH PARTITION narrow FOR VALUES FROM ('2025-01-01') TO (MAXVALUE)
--> ERROR 42804: child table is missing column "day"

-- Changes of the parent reach the partitions.
ALTER TABLE event ADD number serial, ADD amount int NOT NULL DEFAULT 7 CHECK (amount > 0)
--> ALTER TABLE
ALTER TABLE event RENAME day TO happened
--> ALTER TABLE
ALTER TABLE event ALTER amount TYPE numeric USING amount / 2.0, ALTER note SET NOT NULL, ALTER note SET DEFAULT 'new'
--> ALTER TABLE
CREATE INDEX event_note ON event (note) WHERE id > 1
--> CREATE INDEX
CREATE UNIQUE INDEX ON event (happened)
--> ERROR 23505: could not create unique index "february_happened_idx"
--> Key (happened)=(2024-02-01) is duplicated.
CREATE UNIQUE INDEX ON event (number)
--> ERROR 0A000: unique constraint on partitioned table must include all partitioning columns
CREATE TABLE kind (name text PRIMARY KEY)
--> CREATE TABLE
ALTER TABLE event ADD FOREIGN KEY (note) REFERENCES kind NOT DEFERRABLE, ADD CHECK (id < 3)
--> ERROR 23514: check constraint "event_id_check" of relation "february" is violated by some row
INSERT INTO kind SELECT DISTINCT note FROM event UNION SELECT 'new'
--> INSERT 0 4
ALTER TABLE event ADD CONSTRAINT known FOREIGN KEY (note) REFERENCES kind ON DELETE CASCADE
--> ALTER TABLE
INSERT INTO february (id, happened) VALUES (8, '2024-02-08')
--> INSERT 0 1
INSERT INTO march (id, happened, amount) VALUES (9, '2024-03-08', 0)
--> ERROR 23514: new row for relation "march" violates check constraint "event_amount_check"
--> Failing row contains (9, 2024-03-08, new, us-east, 6, 0).
DELETE FROM kind WHERE name = 'again'
--> DELETE 1
SELECT id, happened, note, amount, count(*) OVER (PARTITION BY number) FROM event ORDER BY id
--> 2 | 2024-02-01 | none | 3.5000000000000000 | 1
--> 3 | 2024-02-29 | own | 3.5000000000000000 | 1
--> 6 | 2024-03-05 | none | 3.5000000000000000 | 1
--> 8 | 2024-02-08 | new | 7 | 1
ALTER TABLE event ALTER happened TYPE timestamp
--> ERROR 42P16: cannot alter column "happened" because it is part of the partition key of relation "event"
DO $$ DECLARE command text; BEGIN
  FOREACH command IN ARRAY ARRAY['ALTER TABLE event DROP happened', 'ALTER TABLE march ADD extra int', 'ALTER TABLE march DROP note',
    'ALTER TABLE march RENAME note TO x', 'ALTER TABLE march ALTER amount TYPE int', 'ALTER TABLE march DROP CONSTRAINT known',
    'DROP INDEX march_note_idx', 'ALTER TABLE march ALTER note DROP NOT NULL'] LOOP
    BEGIN EXECUTE command; RAISE NOTICE 'accepted: %', command; EXCEPTION WHEN OTHERS THEN NULL; END;
  END LOOP; END $$
--> DO
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid),
  (SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = oid) FROM pg_class WHERE relname ~ '^(event|march|other)' ORDER BY 1
--> event | p | f | NULL | RANGE (happened) | NULL
--> event_note | I | f | NULL | NULL | NULL
--> event_number_seq | S | f | NULL | NULL | NULL
--> event_pkey | I | f | NULL | NULL | NULL
--> march | r | t | FOR VALUES FROM ('2024-03-01') TO ('2024-04-01') | NULL | event
--> march_note_idx | i | t | NULL | NULL | event_note
--> march_pkey | i | t | NULL | NULL | event_pkey
--> other | r | t | DEFAULT | NULL | event
--> other_note_idx | i | t | NULL | NULL | event_note
--> other_pkey | i | t | NULL | NULL | event_pkey
SELECT conname, conislocal, conparentid <> 0 FROM pg_constraint WHERE conrelid = 'march'::regclass ORDER BY 1
--> event_amount_check | f | f
--> known | f | t
--> march_pkey | f | t
SELECT pg_get_indexdef('event_note'::regclass), array(SELECT relid FROM pg_partition_ancestors('march'))
--> CREATE INDEX event_note ON ONLY public.event USING btree (note) WHERE (id > 1) | {march,event}
SELECT partstrat, partnatts, partattrs, partdefid::regclass FROM pg_partitioned_table
--> r | 1 | 2 | other
DROP INDEX event_note
--> DROP INDEX
ALTER TABLE event DROP number, DROP CONSTRAINT known
--> ALTER TABLE
SELECT indexname FROM pg_indexes WHERE tablename = 'march'
--> march_pkey

-- Row-level triggers fire on the partitions, and statement-level ones on the named table.
CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''% % % %'', TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME; RETURN coalesce(NEW, OLD); END'
--> CREATE FUNCTION
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON event FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON event FOR EACH ROW EXECUTE FUNCTION trace()
--> CREATE TRIGGER
CREATE TRIGGER s AFTER INSERT OR UPDATE ON event EXECUTE FUNCTION trace()
--> CREATE TRIGGER
UPDATE event SET happened = '2024-01-05' WHERE id = 8
--> NOTICE: BEFORE UPDATE ROW february
--> NOTICE: BEFORE DELETE ROW february
--> NOTICE: BEFORE INSERT ROW january
--> NOTICE: AFTER DELETE ROW february
--> NOTICE: AFTER INSERT ROW january
--> NOTICE: AFTER UPDATE STATEMENT event
--> UPDATE 1
UPDATE event SET amount = 1 WHERE id = 8
--> NOTICE: BEFORE UPDATE ROW january
--> NOTICE: AFTER UPDATE ROW january
--> NOTICE: AFTER UPDATE STATEMENT event
--> UPDATE 1
ALTER TABLE event DETACH PARTITION january
--> ALTER TABLE
INSERT INTO january VALUES (10, '2030-01-01')
--> INSERT 0 1
INSERT INTO event VALUES (10, '2024-01-01')
--> NOTICE: BEFORE INSERT ROW other
--> NOTICE: AFTER INSERT ROW other
--> NOTICE: AFTER INSERT STATEMENT event
--> INSERT 0 1
DROP TRIGGER a ON event
--> DROP TRIGGER
DROP TABLE february
--> DROP TABLE
INSERT INTO other VALUES (11, '2024-02-02')
--> NOTICE: BEFORE INSERT ROW other
--> INSERT 0 1
SELECT tableoid::regclass, id FROM event ORDER BY id
--> march | 6
--> other | 10
--> other | 11

-- Only the privileges of the named table count.
CREATE ROLE clerk
--> CREATE ROLE
GRANT SELECT, INSERT, UPDATE ON event TO clerk
--> GRANT
SET ROLE clerk
--> SET
INSERT INTO event VALUES (11, '2024-02-02') ON CONFLICT (id, happened) DO UPDATE SET amount = 2 RETURNING amount
--> NOTICE: BEFORE INSERT ROW other
--> NOTICE: BEFORE UPDATE ROW other
--> NOTICE: AFTER UPDATE STATEMENT event
--> NOTICE: AFTER INSERT STATEMENT event
--> 2
--> INSERT 0 1
SELECT count(*) FROM (SELECT FROM event FOR UPDATE) locked
--> 3
SELECT count(*) FROM march
--> ERROR 42501: permission denied for table march
RESET ROLE
--> RESET
CREATE VIEW recent AS SELECT id FROM event WHERE happened > '2024-03-01'
--> CREATE VIEW
TABLE recent
--> 6
TRUNCATE event
--> TRUNCATE TABLE
SELECT count(*) FROM march
--> 0
DROP TABLE event CASCADE
--> DROP TABLE
SELECT to_regclass('march'), to_regclass('january')
--> NULL | january

-- Lists, expressions and keys of several columns.
CREATE TYPE state AS ENUM ('open', 'closed')
--> CREATE TYPE
CREATE TABLE task (name text, state state) PARTITION BY LIST (state)
--> CREATE TABLE
CREATE TABLE open PARTITION OF task FOR VALUES IN ('open', NULL) PARTITION BY LIST (lower(name))
--> CREATE TABLE
CREATE TABLE open_a PARTITION OF open FOR VALUES IN ('a', 'it''s')
--> CREATE TABLE
CREATE TABLE bad PARTITION OF task FOR VALUES IN (NULL)
--> ERROR 42P17: partition "bad" would overlap partition "open"
ALTER TYPE state RENAME VALUE 'open' TO 'active'
--> ALTER TYPE
INSERT INTO task VALUES ('A', 'active'), ('It''s', NULL)
--> INSERT 0 2
SELECT name FROM task WHERE lower(name) = 'a' AND state = 'active'
--> A
SELECT pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname LIKE 'open%' ORDER BY relname
--> FOR VALUES IN ('active', NULL) | LIST (lower(name))
--> FOR VALUES IN ('a', 'it''s') | NULL
CREATE TABLE grid (x int, y int) PARTITION BY RANGE (x, y)
--> CREATE TABLE
CREATE TABLE grid1 PARTITION OF grid FOR VALUES FROM (MINVALUE, MINVALUE) TO (1, 5)
--> CREATE TABLE
CREATE TABLE grid2 PARTITION OF grid FOR VALUES FROM (1, 5) TO (2, MAXVALUE)
--> CREATE TABLE
CREATE TABLE grid3 PARTITION OF grid FOR VALUES FROM (2, MAXVALUE) TO (4, MINVALUE)
--> CREATE TABLE
CREATE TABLE bad PARTITION OF grid FOR VALUES FROM (MAXVALUE, 1) TO (MAXVALUE, MAXVALUE)
--> ERROR 42804: every bound following MAXVALUE must also be MAXVALUE
INSERT INTO grid VALUES (1, 4), (1, 5), (2, 99), (3, 0) RETURNING tableoid::regclass
--> grid1
--> grid2
--> grid2
--> grid3
--> INSERT 0 4
SELECT y FROM grid WHERE x = 1 ORDER BY y
--> 4
--> 5
SELECT count(*) FROM grid WHERE x >= 2
--> 2
