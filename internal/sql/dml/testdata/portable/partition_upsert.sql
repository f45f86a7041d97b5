-- ON CONFLICT sees the column order and the defaults of the table that the statement names.
CREATE TABLE transfers (id int PRIMARY KEY, payer text, payee text DEFAULT 'parent default') PARTITION BY RANGE (id)
--> CREATE TABLE
CREATE TABLE transfers_low (payee text DEFAULT 'partition default', unused int, payer text, id int NOT NULL)
--> CREATE TABLE
ALTER TABLE transfers_low DROP unused
--> ALTER TABLE
ALTER TABLE transfers ATTACH PARTITION transfers_low FOR VALUES FROM (0) TO (100)
--> ALTER TABLE
INSERT INTO transfers VALUES (1, 'old payer', 'old payee')
--> INSERT 0 1
INSERT INTO transfers VALUES (1, 'a', 'b') ON CONFLICT (id) DO UPDATE SET (id, payer, payee) = ROW(excluded.*) RETURNING *
--> 1 | a | b
--> INSERT 0 1
INSERT INTO transfers VALUES (1, 'c', 'd')
  ON CONFLICT (id) DO UPDATE SET payer = excluded.payer WHERE transfers = ROW(1, 'a'::text, 'b'::text) RETURNING *
--> 1 | c | b
--> INSERT 0 1
INSERT INTO transfers AS t VALUES (1, 'e', 'f') ON CONFLICT (id) DO UPDATE SET payer = excluded::text, payee = to_json(t) RETURNING *
--> 1 | (1,e,f) | {"id":1,"payer":"c","payee":"b"}
--> INSERT 0 1
INSERT INTO transfers VALUES (1, 'c', 'd') ON CONFLICT (id) DO UPDATE SET payee = DEFAULT RETURNING payee
--> parent default
--> INSERT 0 1
INSERT INTO transfers_low (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET payee = DEFAULT RETURNING payee
--> partition default
--> INSERT 0 1
-- Of the duplicates in several partitions, the earliest row is reported.
CREATE TABLE transfers_high PARTITION OF transfers FOR VALUES FROM (100) TO (200)
--> CREATE TABLE
INSERT INTO transfers VALUES (101)
--> INSERT 0 1
INSERT INTO transfers VALUES (2), (101), (1)
--> ERROR 23505: duplicate key value violates unique constraint "transfers_high_pkey"
--> Key (id)=(101) already exists.
