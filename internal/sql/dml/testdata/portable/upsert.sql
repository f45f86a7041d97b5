CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE, n int NOT NULL DEFAULT 0 CHECK (n < 100), code text $LOCALITY;
--> CREATE TABLE
CREATE UNIQUE INDEX ON t (lower(code)) WHERE n >= 0;
--> CREATE INDEX
INSERT INTO t VALUES (1, 'a', 1, 'A'), (2, 'b', 2, 'B');
--> INSERT 0 2
INSERT INTO t VALUES (1, 'x'), (3, 'b'), (4, 'd'), (4, 'e'), (5, 'd') ON CONFLICT DO NOTHING RETURNING id;
--> 4
--> INSERT 0 1
INSERT INTO t VALUES (6, 'a') ON CONFLICT (id) DO NOTHING;
--> ERROR 23505: duplicate key value violates unique constraint "t_email_key"
--> Key (email)=(a) already exists.
INSERT INTO t VALUES (1, 'z', 5), (7, 'g', 7) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n RETURNING *;
--> 1 | a | 6 | A | us-west
--> 7 | g | 7 | NULL | us-west
--> INSERT 0 2
INSERT INTO t AS o VALUES (9, 'b', 5), (10, 'a', 1) ON CONFLICT (email) DO UPDATE SET n = o.n + 1, id = excluded.id RETURNING *;
--> 9 | b | 3 | B | us-east
--> 10 | a | 7 | A | us-west
--> INSERT 0 2
INSERT INTO t VALUES (4, 'q', 5) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET (email, n) = (excluded.email, DEFAULT) WHERE t.n > 0;
--> INSERT 0 0
INSERT INTO t VALUES (4, 'q', 5) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET (email, n) = (excluded.email, DEFAULT) RETURNING *;
--> 4 | q | 0 | NULL | us-west
--> INSERT 0 1
INSERT INTO t VALUES (4) ON CONFLICT (id) DO UPDATE SET email = 'a';
--> ERROR 23505: duplicate key value violates unique constraint "t_email_key"
--> Key (email)=(a) already exists.
INSERT INTO t VALUES (4) ON CONFLICT (id) DO UPDATE SET n = 100;
--> ERROR 23514: new row for relation "t" violates check constraint "t_n_check"
--> Failing row contains (4, q, 100, null, us-west).
INSERT INTO t VALUES (4, NULL, 100) ON CONFLICT DO NOTHING;
--> ERROR 23514: new row for relation "t" violates check constraint "t_n_check"
--> Failing row contains (4, null, 100, null, us-west).
INSERT INTO t VALUES (4), (4) ON CONFLICT (id) DO UPDATE SET n = 1;
--> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO t VALUES (20), (20) ON CONFLICT (id) DO UPDATE SET n = 1;
--> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO t VALUES (20, 'a'), (21, 'a') ON CONFLICT (email) DO UPDATE SET n = 1;
--> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO t VALUES (20, 'q'), (21, 'q') ON CONFLICT (email) DO UPDATE SET email = 'r' RETURNING id, email;
--> 4 | r
--> 21 | q
--> INSERT 0 2
INSERT INTO t (id, code) VALUES (30, 'a') ON CONFLICT (lower(code)) WHERE n >= 0 DO UPDATE SET code = excluded.code RETURNING id, code;
--> 10 | a
--> INSERT 0 1
INSERT INTO t (id, code) VALUES (30, 'A');
--> ERROR 23505: duplicate key value violates unique constraint "t_lower_idx"
--> Key (lower(code))=(a) already exists.
INSERT INTO t (id, n, code) VALUES (30, -1, 'A');
--> INSERT 0 1
UPDATE t SET n = 0 WHERE id = 30;
--> ERROR 23505: duplicate key value violates unique constraint "t_lower_idx"
--> Key (lower(code))=(a) already exists.
INSERT INTO t (id, code) VALUES (31, 'a') ON CONFLICT (lower(code)) DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (4) ON CONFLICT (n) DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (4) ON CONFLICT (missing) DO NOTHING;
--> ERROR 42703: column "missing" does not exist
INSERT INTO t VALUES (4) ON CONFLICT ON CONSTRAINT missing DO NOTHING;
--> ERROR 42704: constraint "missing" for table "t" does not exist
INSERT INTO t VALUES (4) ON CONFLICT DO UPDATE SET n = 1;
--> ERROR 42601: ON CONFLICT DO UPDATE requires inference specification or constraint name
INSERT INTO t VALUES (4) ON CONFLICT (id) DO UPDATE SET n = n + 1;
--> ERROR 42702: column reference "n" is ambiguous
SELECT * FROM t ORDER BY id;
--> 4 | r | 0 | NULL | us-west
--> 7 | g | 7 | NULL | us-west
--> 9 | b | 3 | B | us-east
--> 10 | a | 7 | a | us-west
--> 21 | q | 0 | NULL | us-east
--> 30 | NULL | -1 | A | us-east
INSERT INTO t (id, email) SELECT n, 'e' || n FROM generate_series(100, 9099) n ON CONFLICT (id) DO UPDATE SET n = 1;
--> INSERT 0 9000
INSERT INTO t (id, email) SELECT -n, 'e' || n FROM generate_series(100, 9199) n ON CONFLICT (email) DO UPDATE SET n = t.n + 1;
--> INSERT 0 9100
INSERT INTO t (id) SELECT 100 + n % 9000 FROM generate_series(0, 9000) n ON CONFLICT (id) DO UPDATE SET n = 2;
--> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
SELECT count(*), sum(n) FROM t;
--> 9106 | 9016
CREATE TABLE sized_slots (id int, size int, state text);
--> CREATE TABLE
CREATE UNIQUE INDEX ON sized_slots (id) WHERE size > 0 AND state IN ('open', 'held');
--> CREATE INDEX
INSERT INTO sized_slots VALUES (1, 9, 'open'), (1, 2, 'held') ON CONFLICT (id) WHERE size > 5 AND state = 'open' DO NOTHING;
--> INSERT 0 1
INSERT INTO sized_slots VALUES (1, 9, 'open') ON CONFLICT (id) WHERE (size = 1 OR 3 <= size) AND state IN ('held', 'open') DO NOTHING;
--> INSERT 0 0
INSERT INTO sized_slots VALUES (1, 9, 'open') ON CONFLICT (id) WHERE size >= 0 AND state = 'open' DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO sized_slots VALUES (1, 9, 'open') ON CONFLICT (id) WHERE size > 0 AND state IN ('open', 'sold') DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification

-- A conflict target may spell the literals of its index differently.
CREATE TABLE tasks (k int, state text, created_at timestamp, deleted_at timestamptz);
--> CREATE TABLE
CREATE UNIQUE INDEX ON tasks (k, coalesce(deleted_at, '1970-01-01'));
--> CREATE INDEX
CREATE UNIQUE INDEX ON tasks (k) WHERE created_at > '2019-01-01 00:00:00'::timestamp AND deleted_at > '2019-01-01';
--> CREATE INDEX
CREATE UNIQUE INDEX ON tasks (state) WHERE state IS DISTINCT FROM 'done'::text;
--> CREATE INDEX
INSERT INTO tasks VALUES (1), (1) ON CONFLICT (k, coalesce(deleted_at, '1970-01-01')) DO NOTHING;
--> INSERT 0 1
INSERT INTO tasks VALUES (1) ON CONFLICT (k, coalesce(deleted_at, '1970-01-02')) DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO tasks VALUES (1) ON CONFLICT (k, coalesce(deleted_at, '1970-01-01 00:00+02')) DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO tasks VALUES (2) ON CONFLICT (k) WHERE created_at > '2019-01-01' AND deleted_at > '2019-01-01' DO NOTHING;
--> INSERT 0 1
INSERT INTO tasks VALUES (3, 'new'), (4, 'new') ON CONFLICT (state) WHERE state IS DISTINCT FROM 'done' DO NOTHING;
--> INSERT 0 1
INSERT INTO tasks VALUES (5) ON CONFLICT (state) WHERE state IS DISTINCT FROM 'new' DO NOTHING;
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
