-- A row is routed by a search of the bounds, at each level.
CREATE TABLE grid (id int, x int, y text $LOCALITY PARTITION BY RANGE (x, y)
--> CREATE TABLE
CREATE TABLE grid_high PARTITION OF grid FOR VALUES FROM (5, 'm') TO (9, MAXVALUE)
--> CREATE TABLE
CREATE TABLE grid_low PARTITION OF grid FOR VALUES FROM (MINVALUE, MINVALUE) TO (1, 'c')
--> CREATE TABLE
CREATE TABLE grid_middle PARTITION OF grid FOR VALUES FROM (3, MINVALUE) TO (5, 'm') PARTITION BY LIST ((12 / id))
--> CREATE TABLE
CREATE TABLE grid_even PARTITION OF grid_middle FOR VALUES IN (12, 2, 6)
--> CREATE TABLE
CREATE TABLE grid_odd PARTITION OF grid_middle FOR VALUES IN (3, NULL)
--> CREATE TABLE
INSERT INTO grid (id, x, y) VALUES (1, 2, 'a')
--> ERROR 23514: no partition of relation "grid" found for row
--> Partition key of the failing row contains (x, y) = (2, a).
INSERT INTO grid (id, x, y) VALUES (1, NULL, 'a')
--> ERROR 23514: no partition of relation "grid" found for row
--> Partition key of the failing row contains (x, y) = (null, a).
CREATE TABLE grid_other PARTITION OF grid DEFAULT
--> CREATE TABLE
INSERT INTO grid (id, x, y) VALUES (1, -7, 'z'), (1, 1, 'b'), (1, 1, 'c'), (0, 2, 'a'), (1, 3, ''), (4, 5, 'l'), (NULL, 4, 'a'), (6, 4, 'a'),
  (0, 5, 'm'), (1, 9, 'zz'), (1, 10, ''), (1, NULL, 'a'), (1, 4, NULL) RETURNING tableoid::regclass, id, x, y
--> grid_low | 1 | -7 | z
--> grid_low | 1 | 1 | b
--> grid_other | 1 | 1 | c
--> grid_other | 0 | 2 | a
--> grid_even | 1 | 3 | 
--> grid_odd | 4 | 5 | l
--> grid_odd | NULL | 4 | a
--> grid_even | 6 | 4 | a
--> grid_high | 0 | 5 | m
--> grid_high | 1 | 9 | zz
--> grid_other | 1 | 10 | 
--> grid_other | 1 | NULL | a
--> grid_other | 1 | 4 | NULL
--> INSERT 0 13
UPDATE grid SET x = x + 4 WHERE x = 4 AND id = 6 RETURNING tableoid::regclass
--> grid_high
--> UPDATE 1
