-- A type change keeps the implicit casts of checks and index expressions.
CREATE TABLE prices (cents numeric CHECK (cents / 100 <= 5), parts int DEFAULT 100, weight float8 CHECK (weight / parts < 0.5))
--> CREATE TABLE
CREATE UNIQUE INDEX ON prices ((cents / 100))
--> CREATE INDEX
ALTER TABLE prices ALTER cents TYPE bigint, ALTER weight TYPE int
--> ALTER TABLE
INSERT INTO prices VALUES (599)
--> ERROR 23514: new row for relation "prices" violates check constraint "prices_cents_check"
--> Failing row contains (599, 100, null).
INSERT INTO prices (weight) VALUES (60)
--> ERROR 23514: new row for relation "prices" violates check constraint "prices_check"
--> Failing row contains (null, 100, 60).
INSERT INTO prices VALUES (100), (150), (150) ON CONFLICT DO NOTHING
--> INSERT 0 2
CREATE TYPE state AS ENUM ('new', 'paid', 'void')
--> CREATE TYPE
CREATE TABLE bills (status varchar(9) CHECK (status IN ('new', 'paid')), code varchar(9) CHECK (length(code) < 3 AND code <> '7'))
--> CREATE TABLE
INSERT INTO bills VALUES ('new', '12')
--> INSERT 0 1
ALTER TABLE bills ALTER status TYPE state USING status::state, ALTER code TYPE int USING code::int
--> ALTER TABLE
INSERT INTO bills VALUES ('paid', 34)
--> INSERT 0 1
INSERT INTO bills VALUES ('void', 34)
--> ERROR 23514: new row for relation "bills" violates check constraint "bills_status_check"
--> Failing row contains (void, 34).
INSERT INTO bills VALUES ('paid', 345)
--> ERROR 23514: new row for relation "bills" violates check constraint "bills_code_check"
--> Failing row contains (paid, 345).
CREATE TABLE counts (n smallint CHECK (n + 100000 > 0))
--> CREATE TABLE
ALTER TABLE counts ALTER n TYPE bigint
--> ALTER TABLE
INSERT INTO counts VALUES (5000000000)
--> INSERT 0 1
-- Only comparisons and the four arithmetic operators accept two integer types, or two float types, without a cast.
CREATE TABLE halves (a smallint CHECK (coalesce(a, 0) / 2 <= 1), b int CHECK (greatest(b, 0::bigint) / 2 <= 1), c smallint CHECK (c % 10 / 2 <= 1), d smallint CHECK (d / 2 <= 1), e smallint CHECK (CASE WHEN e > 0 THEN e ELSE 0 END / 2 <= 1), f smallint CHECK (nullif(f, 0) / 2 <= 1), g smallint CHECK (g & 1 = 1), h smallint CHECK (h IN (1, 3) AND h BETWEEN 1 AND 3 AND h IS DISTINCT FROM 1 AND h = ANY (ARRAY[1, 3]) AND CASE h WHEN 3 THEN true WHEN 1 THEN false END))
--> CREATE TABLE
ALTER TABLE halves ALTER a TYPE numeric, ALTER b TYPE numeric, ALTER c TYPE numeric, ALTER d TYPE numeric, ALTER e TYPE numeric, ALTER f TYPE numeric, ALTER g TYPE numeric, ALTER h TYPE numeric
--> ALTER TABLE
INSERT INTO halves (a, b, c, e, g, h) VALUES (3, 3, 3, 3, 3, 3)
--> INSERT 0 1
INSERT INTO halves (d) VALUES (3)
--> ERROR 23514: new row for relation "halves" violates check constraint "halves_d_check"
--> Failing row contains (null, null, null, 3, null, null, null, null).
INSERT INTO halves (f) VALUES (3)
--> ERROR 23514: new row for relation "halves" violates check constraint "halves_f_check"
--> Failing row contains (null, null, null, null, null, 3, null, null).
INSERT INTO halves (h) VALUES (2.9)
--> ERROR 23514: new row for relation "halves" violates check constraint "halves_h_check"
--> Failing row contains (null, null, null, null, null, null, null, 2.9).
CREATE TABLE areas (a real CHECK (sqrt(a) * sqrt(a) > 2), b real CHECK (round(b) <> 2))
--> CREATE TABLE
ALTER TABLE areas ALTER a TYPE numeric, ALTER b TYPE numeric
--> ALTER TABLE
INSERT INTO areas (a) VALUES (2)
--> INSERT 0 1
INSERT INTO areas (b) VALUES (2.5)
--> ERROR 23514: new row for relation "areas" violates check constraint "areas_b_check"
--> Failing row contains (null, 2.5).
CREATE TABLE sums (a bigint CHECK (coalesce(a, 0) + 2000000000 > 0), b bigint, c bigint)
--> CREATE TABLE
CREATE UNIQUE INDEX ON sums (coalesce(b, 0))
--> CREATE INDEX
CREATE UNIQUE INDEX ON sums (coalesce(c, 0)) WHERE c IN (1, 2)
--> CREATE INDEX
ALTER TABLE sums ALTER a TYPE int, ALTER b TYPE numeric, ALTER c TYPE numeric
--> ALTER TABLE
INSERT INTO sums VALUES (2000000000) ON CONFLICT (coalesce(b, 0)) DO NOTHING
--> INSERT 0 1
INSERT INTO sums VALUES (1, 1, 1) ON CONFLICT (coalesce(c, 0)) WHERE c IN (1, 2) DO NOTHING
--> INSERT 0 1
-- A function or operator that takes only integer keeps the cast from smallint.
CREATE TABLE terms (n smallint, starts date CHECK (starts + n < '2100-01-01'), price numeric CHECK (round(price, n) = price));
--> CREATE TABLE
ALTER TABLE terms ALTER n TYPE bigint;
--> ALTER TABLE
INSERT INTO terms VALUES (1, '2020-01-01', 1.5);
--> INSERT 0 1
INSERT INTO terms VALUES (1, '2020-01-01', 1.55);
--> ERROR 23514: new row for relation "terms" violates check constraint "terms_check1"
--> Failing row contains (1, 2020-01-01, 1.55).
