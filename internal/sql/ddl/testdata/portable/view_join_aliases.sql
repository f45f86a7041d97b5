-- The column aliases of a join are positional, and follow their columns through DROP COLUMN.
CREATE TABLE a (u1 int, id int, u2 int, u3 int GENERATED ALWAYS AS (u2) STORED, price int, u4 int)
--> CREATE TABLE
CREATE TABLE b (u1 int, id int, cost int)
--> CREATE TABLE
INSERT INTO a (id, price) VALUES (1, 2)
--> INSERT 0 1
INSERT INTO b VALUES (0, 1, 3)
--> INSERT 0 1
CREATE VIEW crossed AS SELECT j.id, j.amount FROM (a CROSS JOIN b) j (x1, id, x2, x3, amount, x4, x5, other_id)
--> CREATE VIEW
CREATE VIEW merged AS SELECT k, p, c FROM (b JOIN a USING (id)) j (k, x1, c, x2, x3, x4, p)
--> CREATE VIEW
CREATE VIEW nested AS SELECT p, q, n FROM ((a l (y1, y2) CROSS JOIN a r) i (z1, z2, z3) CROSS JOIN generate_series(7, 7)) j (x1, x2, x3, x4, p, x5, x6, x7, x8, x9, q, x10, n)
--> CREATE VIEW
CREATE VIEW single AS WITH w AS (SELECT price FROM (a CROSS JOIN b) j (x1)) SELECT (SELECT p FROM (b CROSS JOIN a) j (x1, x2, p)), price FROM w
--> CREATE VIEW
ALTER TABLE a DROP u1, DROP u2 CASCADE, ADD note text
--> ALTER TABLE
SELECT * FROM crossed, merged, nested, single
--> 1 | 2 | 1 | 2 | 3 | 2 | 2 | 7 | 3 | 2
BEGIN
--> BEGIN
ALTER TABLE b DROP u1
--> ALTER TABLE
ALTER TABLE b RENAME cost TO charge
--> ALTER TABLE
COMMIT
--> COMMIT
SELECT * FROM crossed, merged, nested, single
--> 1 | 2 | 1 | 2 | 3 | 2 | 2 | 7 | 3 | 2
-- A new column makes such a view depend on no other column.
CREATE TABLE c (unused int, id int, spare int)
--> CREATE TABLE
CREATE TABLE d (id int, amount int)
--> CREATE TABLE
INSERT INTO c VALUES (9, 1, 8)
--> INSERT 0 1
INSERT INTO d VALUES (1, 5)
--> INSERT 0 1
CREATE VIEW totals AS SELECT k, amount FROM (c CROSS JOIN d) j (x1, k, x2, x3, amount)
--> CREATE VIEW
CREATE VIEW joined AS SELECT k, a, t FROM (c JOIN d USING (id) CROSS JOIN totals) j (k, x1, x2, a, x3, t)
--> CREATE VIEW
CREATE VIEW pairs AS SELECT p, q, amount FROM ((c l CROSS JOIN c r) i (y1, y2, y3, y4) CROSS JOIN d) j (x1, p, x2, x3, q, x4, x5)
--> CREATE VIEW
ALTER TABLE c ADD note text, ADD amount text, ADD k int
--> ALTER TABLE
SELECT * FROM totals, joined, pairs
--> 1 | 5 | 1 | 5 | 5 | 1 | 1 | 5
ALTER TABLE c DROP unused, DROP note, ADD a text
--> ALTER TABLE
ALTER TABLE c DROP amount, DROP spare
--> ALTER TABLE
ALTER TABLE d ADD p int
--> ALTER TABLE
SELECT * FROM totals, joined, pairs
--> 1 | 5 | 1 | 5 | 5 | 1 | 1 | 5
ALTER TABLE c ADD PRIMARY KEY (id)
--> ALTER TABLE
ALTER TABLE c DROP CONSTRAINT c_pkey, ADD amount int
--> ALTER TABLE
SELECT * FROM totals, joined, pairs
--> 1 | 5 | 1 | 5 | 5 | 1 | 1 | 5
