CREATE DOMAIN positive AS int CHECK (VALUE > 0);
--> CREATE DOMAIN
CREATE DOMAIN small AS positive DEFAULT 7 CONSTRAINT upper_bound CHECK (value < 100);
--> CREATE DOMAIN
CREATE DOMAIN code AS varchar(3) NOT NULL DEFAULT 'abc' CHECK (VALUE ~ '^[a-z]+$') CHECK (VALUE <> 'value');
--> CREATE DOMAIN
CREATE DOMAIN price numeric(5,2);
--> CREATE DOMAIN
CREATE DOMAIN pair AS positive[] CHECK (cardinality(VALUE) = 2);
--> CREATE DOMAIN
CREATE DOMAIN positive AS text;
--> ERROR 42710: type "positive" already exists
CREATE DOMAIN invalid AS record;
--> ERROR 42804: "record" is not a valid base type for a domain
CREATE DOMAIN invalid AS int PRIMARY KEY;
--> ERROR 42601: primary key constraints not possible for domains
CREATE DOMAIN invalid AS int NULL NOT NULL;
--> ERROR 42601: conflicting NULL/NOT NULL constraints
CREATE DOMAIN invalid AS int DEFAULT 1 DEFAULT 2;
--> ERROR 42601: multiple default expressions
CREATE DOMAIN invalid AS int CHECK (other > 0);
--> ERROR 42703: column "other" does not exist
CREATE DOMAIN invalid AS int CHECK (VALUE > (SELECT 1));
--> ERROR 0A000: cannot use subquery in check constraint
CREATE DOMAIN invalid AS int CHECK (VALUE);
--> ERROR 42804: argument of CHECK must be type boolean, not type integer
SELECT 1::positive, NULL::positive, '5'::small, 'abcd'::code, 1.555::price, '{1,2}'::pair, '{1,NULL}'::positive[];
--> 1 | NULL | 5 | abc | 1.56 | {1,2} | {1,NULL}
SELECT pg_typeof(1::positive), pg_typeof(1::positive + 1), pg_typeof(1::small::int), pg_typeof('{1}'::small[]), pg_typeof(('{1,2}'::pair)[1]);
--> positive | integer | integer | small[] | positive
SELECT pg_typeof(coalesce(1::small, 2::small)), pg_typeof(coalesce(1::small, -2)), pg_typeof(ARRAY[1::small]), pg_typeof(1::price);
--> small | integer | small[] | price
SELECT 0::positive;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT 0::small;
--> ERROR 23514: value for domain small violates check constraint "positive_check"
SELECT 100::small;
--> ERROR 23514: value for domain small violates check constraint "upper_bound"
SELECT NULL::code;
--> ERROR 23502: domain code does not allow null values
SELECT 'A'::code;
--> ERROR 23514: value for domain code violates check constraint "code_check"
SELECT 1000::price;
--> ERROR 22003: numeric field overflow
SELECT '{1}'::pair;
--> ERROR 23514: value for domain pair violates check constraint "pair_check"
SELECT '{1,0}'::pair;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT ARRAY[1, 0]::positive[];
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT 'x'::positive;
--> ERROR 22P02: invalid input syntax for type integer: "x"
SELECT now()::positive;
--> ERROR 42846: cannot cast type timestamp with time zone to positive
SELECT 1::positive(2);
--> ERROR 42601: type modifier is not allowed for type "positive"
SELECT CASE WHEN n > 0 THEN n::positive END FROM generate_series(0, 1) n;
--> NULL
--> 1
CREATE TABLE stock (id small PRIMARY KEY, amount positive, code code, price price, sizes pair, codes code[] $LOCALITY;
--> CREATE TABLE
INSERT INTO stock (amount) VALUES (2) RETURNING id, amount, code;
--> 7 | 2 | abc
--> INSERT 0 1
INSERT INTO stock (id, amount, price, sizes, codes) VALUES (1, 1, 1.005, '{1,2}', '{a,b}');
--> INSERT 0 1
INSERT INTO stock (id, amount) VALUES (2, 0);
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
INSERT INTO stock (id, amount) SELECT 2, amount - 1 FROM stock WHERE id = 1;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
INSERT INTO stock (id, code) VALUES (2, NULL);
--> ERROR 23502: domain code does not allow null values
INSERT INTO stock (id, code) VALUES (2, 'abcd');
--> ERROR 22001: value too long for type character varying(3)
INSERT INTO stock (id, codes) VALUES (2, '{a,NULL}');
--> ERROR 23502: domain code does not allow null values
INSERT INTO stock (id, amount) VALUES (2, now());
--> ERROR 42804: column "amount" is of type positive but expression is of type timestamp with time zone
INSERT INTO stock (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = stock.amount - 1;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
UPDATE stock SET amount = amount - 1 WHERE id = 7;
--> UPDATE 1
UPDATE stock SET amount = amount - 1 WHERE id = 7;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
BEGIN;
--> BEGIN
UPDATE stock SET amount = amount - 1 WHERE id = 7 AND amount >= 1;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
ROLLBACK;
--> ROLLBACK
UPDATE stock SET price = price + 1, sizes[1] = 5 WHERE id = 1;
--> UPDATE 1
UPDATE stock SET sizes[3] = 5 WHERE id = 1;
--> ERROR 23514: value for domain pair violates check constraint "pair_check"
UPDATE stock SET sizes[1] = 0 WHERE id = 1;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT id, amount, code, price, sizes, codes, upper(code), sizes || 0::int::positive IS NULL FROM stock WHERE id = 1;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT id, amount, code, price, sizes, codes, upper(code), to_json(sizes), 'a' = ANY (codes) FROM stock ORDER BY id;
--> 1 | 1 | abc | 2.01 | {5,2} | {a,b} | ABC | [5,2] | t
--> 7 | 1 | abc | NULL | NULL | NULL | ABC | NULL | NULL
SELECT sum(amount), max(code), avg(price) FROM stock;
--> 2 | abc | 2.0100000000000000
CREATE TABLE children (parent int REFERENCES stock ON DELETE SET NULL, n small DEFAULT NULL);
--> CREATE TABLE
INSERT INTO children VALUES (7) RETURNING *;
--> 7 | NULL
--> INSERT 0 1
CREATE DOMAIN required AS int NOT NULL;
--> CREATE DOMAIN
ALTER TABLE children ALTER parent TYPE required;
--> ALTER TABLE
DELETE FROM stock WHERE id = 7;
--> ERROR 23502: domain required does not allow null values
ALTER TABLE children ADD other required;
--> ERROR 23502: domain required does not allow null values
ALTER TABLE children ADD other positive DEFAULT 0;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
ALTER TABLE children ADD other small;
--> ALTER TABLE
ALTER TABLE children ADD plain int DEFAULT 0;
--> ALTER TABLE
ALTER TABLE children ALTER plain TYPE positive;
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
ALTER TABLE children ALTER other TYPE int;
--> ALTER TABLE
SELECT * FROM children;
--> 7 | NULL | 7 | 0
DELETE FROM children;
--> DELETE 1
ALTER TABLE children ADD needed required;
--> ALTER TABLE
INSERT INTO children VALUES (7);
--> ERROR 23502: domain required does not allow null values
CREATE TABLE computed (a int, b required GENERATED ALWAYS AS (a + 1) STORED);
--> CREATE TABLE
INSERT INTO computed VALUES (1) RETURNING *;
--> 1 | 2
--> INSERT 0 1
INSERT INTO computed VALUES (NULL);
--> ERROR 23502: domain required does not allow null values
-- Domains in and over other user-defined types.
CREATE TYPE mood AS ENUM ('sad', 'calm', 'happy');
--> CREATE TYPE
CREATE DOMAIN good_mood AS mood CHECK (VALUE > 'sad'::mood);
--> CREATE DOMAIN
CREATE TYPE span AS (low positive, high int);
--> CREATE TYPE
CREATE DOMAIN ordered_span AS span CHECK ((VALUE).low <= (VALUE).high);
--> CREATE DOMAIN
CREATE TABLE spans (span ordered_span, mood good_mood, moods good_mood[]);
--> CREATE TABLE
INSERT INTO spans VALUES ((1, 2), 'calm', '{happy}');
--> INSERT 0 1
INSERT INTO spans VALUES ((2, 1));
--> ERROR 23514: value for domain ordered_span violates check constraint "ordered_span_check"
INSERT INTO spans VALUES ('(0,1)');
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
INSERT INTO spans (mood) VALUES ('sad');
--> ERROR 23514: value for domain good_mood violates check constraint "good_mood_check"
UPDATE spans SET span.low = 3;
--> ERROR 23514: value for domain ordered_span violates check constraint "ordered_span_check"
UPDATE spans SET span.low = 3, span.high = 4;
--> UPDATE 1
ALTER TYPE mood ADD VALUE 'elated';
--> ALTER TYPE
ALTER TYPE mood RENAME VALUE 'sad' TO 'glum';
--> ALTER TYPE
ALTER TYPE span RENAME ATTRIBUTE low TO minimum;
--> ALTER TYPE
UPDATE spans SET moods[2] = 'elated' RETURNING *, (span).minimum;
--> (3,4) | calm | {happy,elated} | 3
--> UPDATE 1
UPDATE spans SET span.minimum = 9;
--> ERROR 23514: value for domain ordered_span violates check constraint "ordered_span_check"
UPDATE spans SET mood = 'glum';
--> ERROR 23514: value for domain good_mood violates check constraint "good_mood_check"
SELECT jsonb_populate_record(NULL::span, '{"minimum": 0}');
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT * FROM jsonb_populate_recordset(NULL::span, '[{"minimum": 0}]');
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
SELECT * FROM json_to_record('{"a": 0}') AS r (a positive);
--> ERROR 23514: value for domain positive violates check constraint "positive_check"
-- ALTER DOMAIN.
ALTER DOMAIN positive ADD CHECK (VALUE < 5);
--> ERROR 0A000: cannot alter type "positive" because column "stock.sizes" uses it
ALTER DOMAIN small ADD CONSTRAINT below_five CHECK (VALUE < 5);
--> ERROR 23514: column "id" of table "stock" contains values that violate the new constraint
ALTER DOMAIN small ADD CONSTRAINT below_five CHECK (VALUE < 5) NOT VALID;
--> ALTER DOMAIN
ALTER DOMAIN small ADD CONSTRAINT below_five CHECK (VALUE < 6);
--> ERROR 42710: constraint "below_five" for domain "small" already exists
INSERT INTO stock (id) VALUES (6);
--> ERROR 23514: value for domain small violates check constraint "below_five"
ALTER DOMAIN small VALIDATE CONSTRAINT below_five;
--> ERROR 23514: column "id" of table "stock" contains values that violate the new constraint
SELECT conname, contype, convalidated, conrelid, replace(pg_get_constraintdef(oid), '(VALUE)::integer', 'VALUE') FROM pg_constraint WHERE contypid = 'small'::regtype ORDER BY 1;
--> below_five | c | f | 0 | CHECK ((VALUE < 5)) NOT VALID
--> upper_bound | c | t | 0 | CHECK ((VALUE < 100))
DELETE FROM stock WHERE id = 7;
--> DELETE 1
ALTER DOMAIN small VALIDATE CONSTRAINT below_five;
--> ALTER DOMAIN
ALTER DOMAIN small RENAME CONSTRAINT below_five TO tiny;
--> ALTER DOMAIN
ALTER DOMAIN small DROP CONSTRAINT below_five;
--> ERROR 42704: constraint "below_five" of domain "small" does not exist
ALTER DOMAIN small DROP CONSTRAINT IF EXISTS below_five;
--> ALTER DOMAIN
ALTER DOMAIN small DROP CONSTRAINT tiny;
--> ALTER DOMAIN
ALTER DOMAIN small SET DEFAULT 8;
--> ALTER DOMAIN
INSERT INTO stock DEFAULT VALUES RETURNING id;
--> 8
--> INSERT 0 1
ALTER DOMAIN small DROP DEFAULT;
--> ALTER DOMAIN
ALTER DOMAIN price SET NOT NULL;
--> ERROR 23502: column "price" of table "stock" contains null values
BEGIN;
--> BEGIN
UPDATE stock SET price = 1;
--> UPDATE 2
ALTER DOMAIN price SET NOT NULL;
--> ALTER DOMAIN
COMMIT;
--> COMMIT
INSERT INTO stock (id) VALUES (9);
--> ERROR 23502: domain price does not allow null values
ALTER DOMAIN price DROP NOT NULL;
--> ALTER DOMAIN
ALTER DOMAIN mood SET NOT NULL;
--> ERROR 42809: mood is not a domain
CREATE VIEW prices AS SELECT price, 2::price AS fixed FROM stock;
--> CREATE VIEW
ALTER DOMAIN price RENAME TO cost;
--> ALTER DOMAIN
SELECT DISTINCT pg_typeof(price), pg_typeof(fixed), fixed FROM prices;
--> cost | cost | 2.00
-- Catalogs.
COMMENT ON DOMAIN small IS 'Below 100';
--> COMMENT
COMMENT ON CONSTRAINT upper_bound ON DOMAIN small IS 'The bound';
--> COMMENT
SELECT obj_description('small'::regtype, 'pg_type'), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'upper_bound';
--> Below 100 | The bound
SELECT typname, typtype, typcategory, typlen, typbasetype::regtype, typtypmod, typnotnull, typdefault, typndims, typelem::regtype FROM pg_type WHERE typname ~ '^(_?code|small|pair)$' ORDER BY 1;
--> _code | b | A | -1 | - | -1 | f | NULL | 0 | code
--> code | d | S | -1 | character varying | 7 | t | 'abc'::character varying | 0 | -
--> pair | d | A | -1 | positive[] | -1 | f | NULL | 1 | -
--> small | d | N | 4 | positive | -1 | f | NULL | 0 | -
SELECT attname, format_type(atttypid, atttypmod), atttypmod FROM pg_attribute WHERE attrelid = 'stock'::regclass AND attnum > 0 ORDER BY attnum;
--> id | small | -1
--> amount | positive | -1
--> code | code | -1
--> price | cost | -1
--> sizes | pair | -1
--> codes | code[] | -1
--> region | text | -1
SELECT column_name, data_type, udt_name, domain_name, character_maximum_length, is_nullable FROM information_schema.columns WHERE table_name = 'stock' AND column_name <> 'region' ORDER BY ordinal_position;
--> id | USER-DEFINED | positive | small | NULL | NO
--> amount | integer | int4 | positive | NULL | YES
--> code | character varying | varchar | code | 3 | NO
--> price | numeric | numeric | cost | NULL | YES
--> sizes | ARRAY | _positive | pair | NULL | YES
--> codes | ARRAY | _code | NULL | NULL | YES
SELECT domain_name, data_type, udt_name, domain_default, numeric_precision FROM information_schema.domains WHERE domain_schema = 'public' ORDER BY 1;
--> code | character varying | varchar | 'abc'::character varying | NULL
--> cost | numeric | numeric | NULL | 5
--> good_mood | USER-DEFINED | mood | NULL | NULL
--> ordered_span | USER-DEFINED | span | NULL | NULL
--> pair | USER-DEFINED | _positive | NULL | NULL
--> positive | integer | int4 | NULL | 32
--> required | integer | int4 | NULL | 32
--> small | USER-DEFINED | positive | NULL | NULL
SELECT constraint_name, domain_name FROM information_schema.domain_constraints WHERE domain_schema = 'public' ORDER BY 1;
--> code_check | code
--> code_check1 | code
--> good_mood_check | good_mood
--> ordered_span_check | ordered_span
--> pair_check | pair
--> positive_check | positive
--> upper_bound | small
-- Dependencies.
DROP DOMAIN cost;
--> ERROR 2BP01: cannot drop type cost because other objects depend on it
CREATE TABLE casts (a int DEFAULT 1::cost, b int CHECK (b::cost > 0));
--> CREATE TABLE
CREATE INDEX casts_index ON casts ((a::cost));
--> CREATE INDEX
DROP DOMAIN cost CASCADE;
--> DROP DOMAIN
INSERT INTO casts (b) VALUES (0) RETURNING *, to_regclass('casts_index'), to_regclass('prices');
--> NULL | 0 | NULL | NULL
--> INSERT 0 1
DROP TABLE children, stock;
--> DROP TABLE
DROP DOMAIN positive;
--> ERROR 2BP01: cannot drop type positive because other objects depend on it
DROP DOMAIN IF EXISTS positive, missing CASCADE;
--> DROP DOMAIN
SELECT typname FROM pg_type WHERE typtype = 'd' AND typnamespace = 'public'::regnamespace ORDER BY 1;
--> code
--> good_mood
--> ordered_span
--> required

-- An untyped parameter and the elements of a literal are input of the domain, which is never truncated.
CREATE DOMAIN country_code AS varchar(2)
--> CREATE DOMAIN
PREPARE cast_country AS SELECT $1::country_code
--> PREPARE
EXECUTE cast_country('USA')
--> ERROR 22001: value too long for type character varying(2)
SELECT '{USA}'::country_code[]
--> ERROR 22001: value too long for type character varying(2)
SELECT 'USA'::country_code
--> US
CREATE DOMAIN rounded AS numeric(4, 1) CHECK (VALUE > 0)
--> CREATE DOMAIN
SELECT '{1.26}'::rounded[] = '{1.26}', '{1.26}' <@ '{1.3,2}'::rounded[]
--> t | t
SELECT '{1.26}'::rounded[] = '{-1}'
--> ERROR 23514: value for domain rounded violates check constraint "rounded_check"
CREATE DOMAIN minutes AS interval minute
--> CREATE DOMAIN
SELECT '{5}'::minutes[], '{5}'::interval minute[], '5'::minutes
--> {00:05:00} | {00:00:00} | 00:05:00
PREPARE cast_minutes AS SELECT $1::minutes
--> PREPARE
EXECUTE cast_minutes('5')
--> 00:05:00
