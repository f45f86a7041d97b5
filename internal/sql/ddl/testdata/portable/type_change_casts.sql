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
