-- A referential action moves a child to another partition.
CREATE TABLE parent (id int PRIMARY KEY $LOCALITY
--> CREATE TABLE
CREATE TABLE child (id int, p int DEFAULT 9 REFERENCES parent ON UPDATE CASCADE ON DELETE SET DEFAULT, note text, UNIQUE (p, id) $LOCALITY PARTITION BY RANGE (p)
--> CREATE TABLE
CREATE TABLE low PARTITION OF child FOR VALUES FROM (0) TO (5); CREATE TABLE high PARTITION OF child FOR VALUES FROM (5) TO (20) PARTITION BY LIST (p);
  CREATE TABLE nine PARTITION OF high FOR VALUES IN (9); CREATE TABLE others PARTITION OF high DEFAULT
--> CREATE TABLE
CREATE FUNCTION get_state(source text) RETURNS text LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE source; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
--> CREATE FUNCTION
CREATE VIEW children AS SELECT tableoid::regclass::text, id, p, note FROM child ORDER BY id
--> CREATE VIEW
INSERT INTO parent VALUES (1), (2), (3), (9); INSERT INTO child VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'c'), (4, 3, 'd'), (5, 9, 'e')
--> INSERT 0 4
UPDATE parent SET id = 6 WHERE id = 1
--> UPDATE 1
TABLE children
--> others | 1 | 6 | a
--> others | 2 | 6 | b
--> low | 3 | 2 | c
--> low | 4 | 3 | d
--> nine | 5 | 9 | e
UPDATE parent SET id = CASE id WHEN 2 THEN 4 WHEN 3 THEN 7 ELSE 0 END WHERE id < 9
--> UPDATE 3
TABLE children
--> low | 1 | 0 | a
--> low | 2 | 0 | b
--> low | 3 | 4 | c
--> others | 4 | 7 | d
--> nine | 5 | 9 | e
UPDATE parent SET id = 30 WHERE id = 0
--> ERROR 23514: no partition of relation "child" found for row
--> Partition key of the failing row contains (p) = (30).
DELETE FROM parent WHERE id = 4
--> DELETE 1
TABLE children
--> low | 1 | 0 | a
--> low | 2 | 0 | b
--> nine | 3 | 9 | c
--> others | 4 | 7 | d
--> nine | 5 | 9 | e
SELECT get_state('DELETE FROM parent WHERE id IN (7, 9)')
--> 23503
INSERT INTO child VALUES (4, 9, 'duplicate')
--> INSERT 0 1
DELETE FROM parent WHERE id = 7
--> ERROR 23505: duplicate key value violates unique constraint "nine_p_id_key"
--> Key (p, id)=(9, 4) already exists.
DELETE FROM child WHERE note = 'duplicate'
--> DELETE 1
SELECT id FROM child WHERE p = 0 AND id = 2
--> 2

-- A move fires the row triggers of a delete and of an insert.
CREATE TABLE log (id serial, entry text);
  CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO log (entry) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_TABLE_NAME, OLD.p, NEW.p)); RETURN coalesce(NEW, OLD); END $$;
  CREATE TRIGGER before_change BEFORE INSERT OR UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION record_change();
  CREATE TRIGGER after_change AFTER INSERT OR UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION record_change()
--> CREATE TABLE
UPDATE parent SET id = 8 WHERE id = 7
--> UPDATE 1
UPDATE parent SET id = 1 WHERE id = 8
--> UPDATE 1
SELECT entry FROM log ORDER BY id
--> BEFORE UPDATE others 7 8
--> AFTER UPDATE others 7 8
--> BEFORE UPDATE others 8 1
--> BEFORE DELETE others 8
--> BEFORE INSERT low 1
--> AFTER DELETE others 8
--> AFTER INSERT low 1
TABLE children
--> low | 1 | 0 | a
--> low | 2 | 0 | b
--> nine | 3 | 9 | c
--> low | 4 | 1 | d
--> nine | 5 | 9 | e
DROP TABLE parent, child CASCADE
--> DROP TABLE

-- A later event finds the children that an earlier one has moved. The columns of a partition may have another order.
CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE);
  CREATE TABLE child (id int, p int REFERENCES parent ON UPDATE CASCADE ON DELETE SET NULL, code int REFERENCES parent (code) ON UPDATE CASCADE) PARTITION BY LIST (p);
  CREATE TABLE first PARTITION OF child FOR VALUES IN (1, 2); CREATE TABLE orphans PARTITION OF child FOR VALUES IN (NULL);
  CREATE TABLE second (code int, p int, id int); ALTER TABLE child ATTACH PARTITION second FOR VALUES IN (11, 12)
--> CREATE TABLE
INSERT INTO parent VALUES (1, 1), (2, 2); INSERT INTO child VALUES (1, 1, 1), (2, 1, 2), (3, 2, 1), (4, 2, NULL)
--> INSERT 0 2
UPDATE parent SET id = id + 10, code = code + 100
--> UPDATE 2
SELECT tableoid::regclass::text, * FROM child ORDER BY id
--> second | 1 | 11 | 101
--> second | 2 | 11 | 102
--> second | 3 | 12 | 101
--> second | 4 | 12 | NULL
BEGIN; UPDATE parent SET id = id - 10, code = code + 100
--> BEGIN
SELECT tableoid::regclass::text, * FROM child ORDER BY id
--> first | 1 | 1 | 201
--> first | 2 | 1 | 202
--> first | 3 | 2 | 201
--> first | 4 | 2 | NULL
ROLLBACK
--> ROLLBACK
SELECT get_state('DELETE FROM parent WHERE id = 11')
--> 23503
UPDATE child SET code = NULL
--> UPDATE 4
DELETE FROM parent WHERE id = 11
--> DELETE 1
SELECT tableoid::regclass::text, * FROM child ORDER BY id
--> orphans | 1 | NULL | NULL
--> orphans | 2 | NULL | NULL
--> second | 3 | 12 | NULL
--> second | 4 | 12 | NULL

-- The foreign key of a partition moves nothing.
CREATE TABLE keyed (p int) PARTITION BY LIST (p); CREATE TABLE twelve PARTITION OF keyed FOR VALUES IN (12); CREATE TABLE rest PARTITION OF keyed DEFAULT;
  ALTER TABLE twelve ADD FOREIGN KEY (p) REFERENCES parent ON UPDATE CASCADE
--> CREATE TABLE
INSERT INTO keyed VALUES (12)
--> INSERT 0 1
UPDATE parent SET id = 1
--> ERROR 23514: new row for relation "twelve" violates partition constraint
--> Failing row contains (1).
DROP TABLE parent, child, keyed CASCADE
--> DROP TABLE
