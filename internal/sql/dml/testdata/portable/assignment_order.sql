-- SET is evaluated in the order of the table's columns.
CREATE SEQUENCE s
--> CREATE SEQUENCE
CREATE TABLE t (id int PRIMARY KEY, a bigint, list bigint[], b bigint, c bigint $LOCALITY
--> CREATE TABLE
INSERT INTO t (id) VALUES (1)
--> INSERT 0 1
UPDATE t SET b = currval('s'), a = nextval('s') RETURNING a, b
--> 1 | 1
--> UPDATE 1
UPDATE t SET c = nextval('s'), b = nextval('s'), a = nextval('s') WHERE id = 1 RETURNING a, b, c
--> 2 | 3 | 4
--> UPDATE 1
UPDATE t SET (c, a) = (nextval('s'), nextval('s')), b = nextval('s') RETURNING a, b, c
--> 5 | 6 | 7
--> UPDATE 1
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET c = currval('s'), a = nextval('s') RETURNING a, c
--> 8 | 8
--> INSERT 0 1
ALTER TABLE t ALTER a SET DEFAULT nextval('s')
--> ALTER TABLE
UPDATE t SET b = currval('s'), a = DEFAULT RETURNING a, b
--> 9 | 9
--> UPDATE 1

-- The elements of one array keep their order, and a subscript precedes its value.
UPDATE t SET list[2] = nextval('s'), c = nextval('s'), list[1] = nextval('s'), a = nextval('s') RETURNING a, list, c
--> 10 | {12,11} | 13
--> UPDATE 1
UPDATE t SET list[nextval('s') * 0 + 1] = currval('s') RETURNING list
--> {14,11}
--> UPDATE 1

-- An uncorrelated subquery runs for the first of its columns, and a correlated one before all columns.
UPDATE t SET (c, a) = (SELECT nextval('s'), nextval('s')), b = nextval('s') RETURNING a, b, c
--> 16 | 17 | 15
--> UPDATE 1
UPDATE t SET (c, b) = (SELECT nextval('s'), nextval('s')), a = nextval('s') RETURNING a, b, c
--> 18 | 20 | 19
--> UPDATE 1
UPDATE t SET a = nextval('s'), (c, b) = (SELECT nextval('s'), t.id) RETURNING a, b, c
--> 22 | 1 | 21
--> UPDATE 1
UPDATE t SET (c, b) = (SELECT nextval('s'), t.id), (a) = (SELECT nextval('s') * t.id) RETURNING a, b, c
--> 24 | 1 | 23
--> UPDATE 1
UPDATE t SET list[1] = 7, (list[2], c) = (SELECT nextval('s'), t.id), a = nextval('s') RETURNING a, list, c
--> 26 | {7,25} | 1
--> UPDATE 1
UPDATE t SET list[1] = 8, (list[2], list[3]) = (SELECT t.id, t.id + 1) RETURNING list
--> {8,1,2}
--> UPDATE 1
UPDATE t SET (c, list[2], a, list[1]) = (SELECT 1, 2, 3, 4) RETURNING a, list, c
--> 3 | {4,2,2} | 1
--> UPDATE 1
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET a = nextval('s'), (c, b) = (SELECT nextval('s'), excluded.id) RETURNING a, b, c
--> 29 | 1 | 28
--> INSERT 0 1
UPDATE t SET a = nextval('s'), (list[2], list[1]) = (SELECT nextval('s'), t.id) RETURNING a, list
--> 31 | {1,30,2}
--> UPDATE 1

-- Each row gets the fields of its own source row.
INSERT INTO t (id) VALUES (2), (3)
--> INSERT 0 2
UPDATE t SET (c, a) = (SELECT t.id * 10, t.id WHERE t.id <> 2)
--> UPDATE 3
SELECT id, a, c FROM t ORDER BY id
--> 1 | 1 | 10
--> 2 | NULL | NULL
--> 3 | 3 | 30
UPDATE t SET (c, a) = ROW(v.*) FROM (VALUES (5, 1), (6, 2), (7, 3)) v (x, k) WHERE k = id
--> UPDATE 3
SELECT id, a, c FROM t ORDER BY id
--> 1 | 1 | 5
--> 2 | 2 | 6
--> 3 | 3 | 7
