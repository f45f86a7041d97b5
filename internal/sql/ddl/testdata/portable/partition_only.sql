-- ONLY never reaches the columns, checks or rows of a partition.
CREATE FUNCTION get_state(statement text) RETURNS text LANGUAGE plpgsql AS
  'BEGIN EXECUTE statement; RETURN ''00000''; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END'
--> CREATE FUNCTION
CREATE TABLE kinds (kind int PRIMARY KEY)
--> CREATE TABLE
CREATE TABLE events (id int NOT NULL, payload text, kind int NOT NULL, CONSTRAINT positive CHECK (id > 0) $LOCALITY PARTITION BY RANGE (id)
--> CREATE TABLE
ALTER TABLE ONLY events ADD COLUMN note text
--> ALTER TABLE
CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (100)
--> CREATE TABLE
CREATE TABLE events_other PARTITION OF events DEFAULT
--> CREATE TABLE
INSERT INTO kinds VALUES (1)
--> INSERT 0 1
INSERT INTO events (id, payload, kind) VALUES (1, 'first', 1), (2, 'second', 1)
--> INSERT 0 2
TRUNCATE ONLY events
--> ERROR 42809: cannot truncate only a partitioned table
SELECT command, get_state('ALTER TABLE ONLY events ' || command) FROM unnest(ARRAY[
  'DROP COLUMN payload', 'ADD COLUMN extra int', 'ALTER payload TYPE varchar(20)', 'ALTER payload TYPE text USING upper(payload)',
  'RENAME payload TO body', 'ALTER payload SET NOT NULL', 'ALTER kind DROP NOT NULL', 'ADD CHECK (kind > 0)', 'DROP CONSTRAINT positive',
  'RENAME CONSTRAINT positive TO other', 'ADD FOREIGN KEY (kind) REFERENCES kinds', 'ALTER payload SET DEFAULT ''parent''',
  'ALTER kind SET NOT NULL', 'ADD PRIMARY KEY (id)', 'DROP CONSTRAINT events_pkey']) command
--> DROP COLUMN payload | 42P16
--> ADD COLUMN extra int | 42P16
--> ALTER payload TYPE varchar(20) | 42P16
--> ALTER payload TYPE text USING upper(payload) | 42P16
--> RENAME payload TO body | 42P16
--> ALTER payload SET NOT NULL | 42P16
--> ALTER kind DROP NOT NULL | 42P16
--> ADD CHECK (kind > 0) | 42P16
--> DROP CONSTRAINT positive | 42P16
--> RENAME CONSTRAINT positive TO other | 42P16
--> ADD FOREIGN KEY (kind) REFERENCES kinds | 42809
--> ALTER payload SET DEFAULT 'parent' | 00000
--> ALTER kind SET NOT NULL | 00000
--> ADD PRIMARY KEY (id) | 00000
--> DROP CONSTRAINT events_pkey | 00000
SELECT id, payload, kind, note FROM events_low ORDER BY id
--> 1 | first | 1 | NULL
--> 2 | second | 1 | NULL
CREATE TABLE events_high (LIKE events INCLUDING CONSTRAINTS INCLUDING GENERATED)
--> CREATE TABLE
ALTER TABLE ONLY events ATTACH PARTITION events_high FOR VALUES FROM (100) TO (200)
--> ALTER TABLE
ALTER TABLE ONLY events DETACH PARTITION events_high
--> ALTER TABLE
TRUNCATE ONLY events_low
--> TRUNCATE TABLE
-- An index of only the parent is valid once every partition has a copy.
CREATE UNIQUE INDEX events_id ON ONLY events (id)
--> CREATE INDEX
CREATE UNIQUE INDEX events_low_id ON events_low (id)
--> CREATE INDEX
CREATE UNIQUE INDEX events_other_id ON events_other (id)
--> CREATE INDEX
SELECT count(*) FROM pg_partition_ancestors('events_low_id')
--> 0
ALTER INDEX events_id ATTACH PARTITION events_low_id
--> ALTER INDEX
SELECT indisvalid FROM pg_index WHERE indexrelid = 'events_id'::regclass
--> f
ALTER INDEX events_id ATTACH PARTITION events_other_id
--> ALTER INDEX
SELECT indisvalid FROM pg_index WHERE indexrelid = 'events_id'::regclass
--> t
SELECT * FROM pg_partition_ancestors('events_low_id')
--> events_low_id
--> events_id

-- Without ONLY a command reaches the partitions at every level, even if their parent needs no change.
CREATE TABLE notes (id int, body text DEFAULT 'parent', rank int) PARTITION BY LIST (id)
--> CREATE TABLE
CREATE TABLE notes_middle PARTITION OF notes FOR VALUES IN (1) PARTITION BY LIST (id)
--> CREATE TABLE
CREATE TABLE notes_leaf PARTITION OF notes_middle (body DEFAULT 'own', rank NOT NULL DEFAULT 7) FOR VALUES IN (1)
--> CREATE TABLE
CREATE FUNCTION report_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''%'', NEW; RETURN NEW; END'
--> CREATE FUNCTION
CREATE TRIGGER report_note BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION report_note()
--> CREATE TRIGGER
ALTER TABLE notes_leaf DISABLE TRIGGER report_note
--> ALTER TABLE
ALTER TABLE notes ALTER body SET DEFAULT 'parent', ALTER rank DROP DEFAULT, ALTER rank DROP NOT NULL
--> ALTER TABLE
INSERT INTO notes_leaf (id) VALUES (1) RETURNING *
--> 1 | parent | NULL
--> INSERT 0 1
ALTER TABLE notes ENABLE TRIGGER report_note
--> ALTER TABLE
INSERT INTO notes (id) VALUES (1)
--> NOTICE: (1,parent,)
--> INSERT 0 1
ALTER TABLE ONLY notes DISABLE TRIGGER USER
--> ALTER TABLE
ALTER TABLE notes DISABLE TRIGGER USER
--> ALTER TABLE
INSERT INTO notes (id) VALUES (1)
--> INSERT 0 1
