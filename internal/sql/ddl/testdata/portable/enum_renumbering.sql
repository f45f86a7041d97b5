-- The 41st label between two others renumbers all of them, and rewrites the tables that store them.
CREATE TYPE carrier AS ENUM ('pickup', 'other');
--> CREATE TYPE
CREATE TYPE route AS (carrier carrier, distance float8);
--> CREATE TYPE
CREATE DOMAIN known AS carrier CHECK (VALUE < 'other'::carrier);
--> CREATE DOMAIN
CREATE TABLE carriers (carrier carrier PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE parcels (id int PRIMARY KEY, carrier carrier REFERENCES carriers, routes route[], known known, last carrier GENERATED ALWAYS AS (greatest(carrier, 'pickup')) STORED $LOCALITY;
--> CREATE TABLE
CREATE TABLE weights (weight int);
--> CREATE TABLE
CREATE UNIQUE INDEX ON weights ((CASE WHEN weight > 0 THEN 'other'::carrier END));
--> CREATE INDEX
CREATE INDEX ON parcels (carrier) WHERE carrier > 'pickup';
--> CREATE INDEX
INSERT INTO carriers VALUES ('pickup'), ('other');
--> INSERT 0 2
INSERT INTO weights VALUES (1);
--> INSERT 0 1
INSERT INTO parcels VALUES (1, 'pickup', '{"(other,0.30000000000000004)"}', 'pickup'), (2, 'other', NULL, NULL);
--> INSERT 0 2
ALTER TABLE parcels ADD fallback carrier DEFAULT 'other';
--> ALTER TABLE
SET extra_float_digits = -3;
--> SET
ALTER TYPE carrier ADD VALUE 'c1' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c2' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c3' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c4' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c5' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c6' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c7' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c8' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c9' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c10' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c11' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c12' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c13' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c14' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c15' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c16' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c17' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c18' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c19' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c20' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c21' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c22' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c23' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c24' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c25' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c26' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c27' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c28' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c29' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c30' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c31' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c32' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c33' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c34' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c35' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c36' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c37' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c38' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c39' BEFORE 'other'; ALTER TYPE carrier ADD VALUE 'c40' BEFORE 'other';
--> ALTER TYPE
ALTER TYPE carrier ADD VALUE 'c41' BEFORE 'other';
--> ALTER TYPE
ALTER TYPE carrier ADD VALUE 'c42' BEFORE 'other';
--> ALTER TYPE
RESET extra_float_digits;
--> RESET
SELECT enum_range('c39'::carrier, NULL);
--> {c39,c40,c41,c42,other}
INSERT INTO carriers VALUES ('c42'), ('c1');
--> INSERT 0 2
INSERT INTO carriers VALUES ('other');
--> ERROR 23505: duplicate key value violates unique constraint "carriers_pkey"
--> Key (carrier)=(other) already exists.
INSERT INTO parcels VALUES (3, 'c42');
--> INSERT 0 1
INSERT INTO weights VALUES (2) ON CONFLICT DO NOTHING;
--> INSERT 0 0
SELECT * FROM carriers ORDER BY 1;
--> pickup
--> c1
--> c42
--> other
SELECT id, carrier, routes, known, last, fallback FROM parcels ORDER BY carrier;
--> 1 | pickup | {"(other,0.30000000000000004)"} | pickup | pickup | other
--> 3 | c42 | NULL | NULL | c42 | other
--> 2 | other | NULL | NULL | other | other
SELECT id FROM parcels WHERE carrier = 'other' AND carrier > 'pickup';
--> 2
DELETE FROM carriers WHERE carrier = 'other';
--> ERROR 23503: update or delete on table "carriers" violates foreign key constraint "parcels_carrier_fkey" on table "parcels"
--> Key (carrier)=(other) is still referenced from table "parcels".
