CREATE TABLE pair (id int, note text $LOCALITY
--> CREATE TABLE
INSERT INTO pair SELECT n % 3, 'a' FROM generate_series(1, 13) n
--> INSERT 0 13
SELECT count(DISTINCT ctid), count(*) FROM pair
--> 13 | 13
DELETE FROM pair WHERE ctid IN (SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY id) AS number FROM pair) numbered WHERE number > 4)
--> DELETE 1
DELETE FROM pair WHERE ctid = ANY (ARRAY(SELECT ctid FROM pair WHERE id = 0 ORDER BY ctid DESC LIMIT 2 FOR UPDATE))
--> DELETE 2
UPDATE pair SET note = 'b' WHERE ctid = (SELECT max(ctid) FROM pair WHERE id = 1)
--> UPDATE 1
DELETE FROM pair a USING pair b WHERE a.ctid < b.ctid AND a.id = b.id AND a.id = 2
--> DELETE 3
DELETE FROM pair WHERE ctid NOT IN (SELECT min(ctid) FROM pair GROUP BY id, note)
--> DELETE 3
SELECT id, note FROM pair ORDER BY 1, 2
--> 0 | a
--> 1 | a
--> 1 | b
--> 2 | a
SELECT count(a.ctid), count(b.ctid), count(*) FROM pair a LEFT JOIN pair b ON a.id = b.id AND a.ctid <> b.ctid
--> 4 | 2 | 4
DO $$ DECLARE found_row record; BEGIN FOR found_row IN SELECT ctid FROM pair WHERE id = 1 LOOP DELETE FROM pair WHERE ctid = found_row.ctid; END LOOP; END $$
--> DO
SELECT id FROM pair ORDER BY id
--> 0
--> 2
CREATE TABLE keyed (id int PRIMARY KEY, n int $LOCALITY
--> CREATE TABLE
CREATE INDEX ON keyed (n)
--> CREATE INDEX
INSERT INTO keyed SELECT n, n % 2 FROM generate_series(1, 6) n
--> INSERT 0 6
UPDATE keyed SET n = n + 2 WHERE id = 3 AND ctid IN (SELECT ctid FROM keyed WHERE n = 1)
--> UPDATE 1
DELETE FROM keyed WHERE ctid IN (SELECT ctid FROM keyed WHERE n = 1)
--> DELETE 2
SELECT id, n FROM keyed ORDER BY id
--> 2 | 0
--> 3 | 3
--> 4 | 0
--> 6 | 0
CREATE TABLE parent (id int, n int) PARTITION BY LIST (id)
--> CREATE TABLE
CREATE TABLE only_partition PARTITION OF parent DEFAULT
--> CREATE TABLE
INSERT INTO parent VALUES (1, 1), (1, 1), (2, 2)
--> INSERT 0 3
DELETE FROM parent a WHERE EXISTS (SELECT FROM parent b WHERE b.id = a.id AND b.ctid > a.ctid)
--> DELETE 1
TABLE parent ORDER BY id
--> 1 | 1
--> 2 | 2
UPDATE parent SET n = 0 WHERE ctid = (SELECT ctid FROM parent WHERE id = 2)
--> UPDATE 1
SELECT count(*) FROM parent a, LATERAL (SELECT FROM parent b WHERE b.ctid >= a.ctid ORDER BY b.ctid LIMIT 5) later
--> 3
