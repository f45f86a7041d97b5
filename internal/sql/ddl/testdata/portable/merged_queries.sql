CREATE TABLE lines (id int PRIMARY KEY, quantity int, total int)
--> CREATE TABLE
CREATE TABLE notes (id int, body text)
--> CREATE TABLE
CREATE INDEX ON notes (id)
--> CREATE INDEX
INSERT INTO lines VALUES (1, 2, 10), (2, 0, 10), (3, 5, 10)
--> INSERT 0 3
INSERT INTO notes VALUES (1, 'a'), (2, 'b'), (2, 'c')
--> INSERT 0 3

-- Grouping applies to the columns of a subquery, not to their expressions.
CREATE VIEW halves AS SELECT id, (id + 1) / 2 AS half, total FROM lines
--> CREATE VIEW
SELECT half FROM halves GROUP BY id
--> ERROR 42803: column "halves.half" must appear in the GROUP BY clause or be used in an aggregate function
SELECT total FROM halves GROUP BY id
--> ERROR 42803: column "halves.total" must appear in the GROUP BY clause or be used in an aggregate function
SELECT (id + 1) / 2 FROM halves GROUP BY half
--> ERROR 42803: column "halves.id" must appear in the GROUP BY clause or be used in an aggregate function
SELECT b FROM (SELECT id a, id b FROM lines) s GROUP BY a
--> ERROR 42803: column "s.b" must appear in the GROUP BY clause or be used in an aggregate function
WITH s AS (SELECT 1 AS one FROM lines) SELECT one, count(*) FROM s
--> ERROR 42803: column "s.one" must appear in the GROUP BY clause or be used in an aggregate function
CREATE VIEW report AS SELECT sum(total), (SELECT count(*) FROM notes WHERE notes.id = half) FROM halves GROUP BY half
--> CREATE VIEW
SELECT * FROM report ORDER BY 1
--> 10 | 2
--> 20 | 1
SELECT half FROM halves GROUP BY half HAVING EXISTS (SELECT FROM notes WHERE notes.id = half) ORDER BY (SELECT -half)
--> 2
--> 1

-- The columns of a view are computed where the query needs them.
CREATE VIEW summary AS SELECT id, quantity, total / quantity AS price, (SELECT body FROM notes WHERE notes.id = lines.id) FROM lines
--> CREATE VIEW
SELECT CASE WHEN quantity <> 0 THEN price END FROM summary ORDER BY id
--> 5
--> NULL
--> 2
SELECT sum(price) FILTER (WHERE quantity <> 0) FROM summary
--> 7
SELECT CASE WHEN id <> 2 THEN body || body END FROM summary ORDER BY id
--> aa
--> NULL
--> NULL
SELECT price, summary.body FROM summary JOIN notes USING (id) WHERE notes.body = 'a'
--> 5 | a
SELECT body, count(*), (SELECT max(id) FROM notes WHERE notes.body = summary.body) FROM summary WHERE id <> 2 GROUP BY body ORDER BY 1
--> a | 1 | 1
--> NULL | 1 | NULL
UPDATE lines SET total = s.running FROM (SELECT id, (SELECT sum(total) FROM lines b WHERE b.id <= a.id) AS running FROM lines a) s WHERE s.id = lines.id RETURNING total, s.running
--> 10 | 10
--> 20 | 20
--> 30 | 30
--> UPDATE 3
WITH s AS (SELECT id, (SELECT count(*) FROM notes b WHERE b.id = a.id) FROM lines a) DELETE FROM notes USING s WHERE s.id = notes.id AND s.count > 1 RETURNING s.count
--> 2
--> 2
--> DELETE 2

-- A RANGE offset saturates.
SELECT count(*) OVER (ORDER BY x RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM unnest('{-inf,-1e308,0,1e308,inf,nan,null}'::float8[]) x
--> 1
--> 3
--> 3
--> 3
--> 1
--> 1
--> 1
SELECT count(*) OVER (ORDER BY x DESC RANGE BETWEEN 1e308 FOLLOWING AND 'inf' FOLLOWING) FROM unnest('{-inf,-1e308,0,1e308}'::float8[]) x
--> 3
--> 2
--> 1
--> 1

-- A subquery runs once if constant folding removes its outer references.
CREATE SEQUENCE draws
--> CREATE SEQUENCE
SELECT (SELECT nextval('draws') WHERE lines.id + NULL IS NULL) FROM lines
--> 1
--> 1
--> 1
SELECT (SELECT nextval('draws') FROM notes WHERE lines.id > 0 OR true LIMIT 1) FROM lines
--> 2
--> 2
--> 2
SELECT 3 IN (SELECT nextval('draws') WHERE lines.id + NULL IS NULL) FROM lines
--> t
--> t
--> t
SELECT count(*) FROM lines WHERE id * 0 + 4 IN (SELECT nextval('draws') WHERE lines.id + NULL IS NULL)
--> 3
SELECT (SELECT nextval('draws') WHERE lines.id + NULL IS NULL AND lines.id > 0) FROM lines
--> 5
--> 6
--> 7
SELECT (ROW(nextval('draws'), nextval('draws'))).*
--> 8 | 9
SELECT (SELECT nextval('draws') + coalesce(NULL, 1, id) + CASE WHEN false THEN id WHEN true THEN 0 ELSE id END) FROM lines
--> 11
--> 11
--> 11
SELECT (SELECT nextval('draws') + coalesce(NULL, id, 1)), (SELECT nextval('draws') + CASE WHEN true THEN id END) FROM lines ORDER BY id
--> 12 | 13
--> 15 | 16
--> 18 | 19

-- A strict column on the nullable side of a join is evaluated only where the query uses it.
CREATE TABLE parts (id int PRIMARY KEY, quantity int, name text $LOCALITY
--> CREATE TABLE
INSERT INTO parts (id, quantity, name) VALUES (1, 0, 'é'), (2, 2, 'b')
--> INSERT 0 2
CREATE VIEW shares AS SELECT id, quantity, 10 / quantity AS share, (10 / quantity)::text || name AS label, coalesce(quantity, 0) + 1 AS filled, 7 AS fixed, (name || 'x') COLLATE "C" AS plain FROM parts
--> CREATE VIEW
SELECT n, CASE WHEN quantity <> 0 THEN share END, CASE WHEN quantity <> 0 THEN label END, filled, fixed, upper(plain) FROM generate_series(1, 3) n LEFT JOIN shares ON id = n ORDER BY n
--> 1 | NULL | NULL | 1 | 7 | éX
--> 2 | 5 | 5b | 3 | 7 | BX
--> 3 | NULL | NULL | NULL | NULL | NULL
SELECT sum(share) FILTER (WHERE quantity <> 0), count(*), count(fixed) FROM shares FULL JOIN generate_series(2, 3) n ON id = n
--> 5 | 3 | 2
SELECT n, share, shares IS NULL, shares FROM generate_series(2, 3) n LEFT JOIN shares ON id = n AND id > 1 ORDER BY n
--> 2 | 5 | f | (2,2,5,5b,3,7,bx)
--> 3 | NULL | t | NULL
SELECT share, (SELECT share + 1), count(*) FROM generate_series(2, 4) n LEFT JOIN shares ON id = n GROUP BY share ORDER BY 1
--> 5 | 6 | 1
--> NULL | NULL | 2
SELECT share FROM generate_series(2, 4) n LEFT JOIN shares ON id = n GROUP BY quantity
--> ERROR 42803: column "shares.share" must appear in the GROUP BY clause or be used in an aggregate function
SELECT n, total, outer_only FROM generate_series(2, 3) n LEFT JOIN LATERAL (SELECT n + quantity AS total, n + 1 AS outer_only FROM parts WHERE id = n) s ON true ORDER BY n
--> 2 | 4 | 3
--> 3 | NULL | NULL
SELECT n, CASE WHEN quantity <> 0 THEN doubled END FROM generate_series(1, 3) n LEFT JOIN (SELECT id, s.quantity, share * 2 AS doubled FROM parts LEFT JOIN shares s USING (id)) s ON id = n ORDER BY n
--> 1 | NULL
--> 2 | 10
--> 3 | NULL

-- So is a large column of a view.
CREATE VIEW large_shares AS SELECT id, quantity, 10 / quantity + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id + id AS share FROM parts
--> CREATE VIEW
SELECT id, CASE WHEN quantity <> 0 THEN share END FROM large_shares ORDER BY id
--> 1 | NULL
--> 2 | 53
