CREATE TYPE mood AS ENUM ('sad', 'happy');
--> CREATE TYPE
CREATE TYPE address AS (street text, zip int, price numeric(5,2));
--> CREATE TYPE
CREATE TYPE person AS (name varchar(5), home address, moods mood[], previous address[]);
--> CREATE TYPE
CREATE TYPE empty AS ();
--> CREATE TYPE
CREATE TYPE address AS (a int);
--> ERROR 42710: type "address" already exists
CREATE TABLE address (a int);
--> ERROR 42P07: relation "address" already exists
CREATE TYPE duplicate AS (a int, a text);
--> ERROR 42701: column "a" specified more than once
CREATE TYPE pseudo AS (a record);
--> ERROR 42P16: column "a" has pseudo-type record
SELECT * FROM address;
--> ERROR 42809: "address" is a composite type
-- Input and output.
SELECT '(a,1,2.345)'::address, ' ("a ""b"" \\ c",,) '::address, '("",1,)'::address, '(a\,b"c,"d,1,1)'::address, '()'::empty;
--> (a,1,2.35) | ("a ""b"" \\ c",,) | ("",1,) | ("a,bc,d",1,1.00) | ()
SELECT '(a,1)'::address;
--> ERROR 22P02: malformed record literal: "(a,1)"
SELECT '(a,1,2,3)'::address;
--> ERROR 22P02: malformed record literal: "(a,1,2,3)"
SELECT 'a,1,2'::address;
--> ERROR 22P02: malformed record literal: "a,1,2"
SELECT '(a,1,2'::address;
--> ERROR 22P02: malformed record literal: "(a,1,2"
SELECT '(a,1,2) x'::address;
--> ERROR 22P02: malformed record literal: "(a,1,2) x"
SELECT '(a,x,2)'::address;
--> ERROR 22P02: invalid input syntax for type integer: "x"
SELECT '(toolong,,,)'::person;
--> ERROR 22001: value too long for type character varying(5)
SELECT '(a,1)'::record;
--> ERROR 0A000: input of anonymous composite types is not implemented
SELECT ROW('ann', ROW('x y', '7', 1), '{sad}', ARRAY[ROW('z', 1, 2)::address, NULL])::person;
--> (ann,"(""x y"",7,1.00)",{sad},"{""(z,1,2.00)"",NULL}")
SELECT ROW('toolong', NULL, NULL, NULL)::person, pg_typeof(ROW('a', 1, 1)::address), pg_typeof(ARRAY[NULL::address]);
--> (toolo,,,) | address | address[]
SELECT ROW('a', 1)::address;
--> ERROR 42846: cannot cast type record to address
SELECT ROW('a', now(), 1)::address;
--> ERROR 42846: cannot cast type record to address
SELECT ROW('a', 1, 1)::address::person;
--> ERROR 42846: cannot cast type address to person
SELECT ARRAY[ROW('a', 1, 1), ('b', '2', '3')]::address[], '(a,1,1)'::text::address, ROW('a', 1, 1)::address::text;
--> {"(a,1,1.00)","(b,2,3.00)"} | (a,1,1.00) | (a,1,1.00)
SELECT r::address FROM (SELECT 'a'::text, 1::int2, 2.555) r;
--> (a,1,2.56)
SELECT (ROW('a', 1, 1)::address).*, ('(a,1,1)'::address).zip, (NULL::address).zip;
--> a | 1 | 1.00 | 1 | NULL
SELECT (ROW('a', 1, 1)::address).missing;
--> ERROR 42703: column "missing" not found in data type address
SELECT (1).missing;
--> ERROR 42809: column notation .missing applied to type integer, which is not a composite type
SELECT ROW(NULL, NULL, NULL)::address IS NULL, ROW('a', NULL, NULL)::address IS NOT NULL, '(,,)'::address IS DISTINCT FROM NULL;
--> t | f | t
-- Columns.
CREATE TABLE people (id int PRIMARY KEY, who person, home address DEFAULT ROW('none', 0, 0), homes address[] $LOCALITY;
--> CREATE TABLE
INSERT INTO people (id, who, home) VALUES (1, ROW('ann', ('a', 1, 1.5), '{sad,happy}', NULL), '(b,2,2)'), (2, NULL, '(,,)');
--> INSERT 0 2
INSERT INTO people (id, homes) VALUES (3, ARRAY[('c', 3, 3)::address, NULL]);
--> INSERT 0 1
INSERT INTO people (id, home.zip, home.street, who.home.zip, homes[2].zip) VALUES (4, 4, 'd', 44, 45);
--> INSERT 0 1
INSERT INTO people (id, home.zip, home.price) SELECT 5, 5, 5.555;
--> INSERT 0 1
INSERT INTO people (id, home, home.zip) VALUES (6, NULL, 1);
--> ERROR 42701: column "home" specified more than once
INSERT INTO people (id, who) VALUES (6, ROW('toolong', NULL, NULL, NULL));
--> ERROR 22001: value too long for type character varying(5)
SELECT id, who, home, homes FROM people ORDER BY id;
--> 1 | (ann,"(a,1,1.50)","{sad,happy}",) | (b,2,2.00) | NULL
--> 2 | NULL | (,,) | NULL
--> 3 | NULL | (none,0,0.00) | {"(c,3,3.00)",NULL}
--> 4 | (,"(,44,)",,) | (d,4,) | [2:2]={"(,45,)"}
--> 5 | NULL | (,5,5.56) | NULL
UPDATE people SET home.zip = (home).zip + 10, home.price = 9.999, who.moods[2] = 'sad' WHERE id < 3;
--> UPDATE 2
UPDATE people SET homes[1].street = 'changed', homes[3] = ROW('e', 5, 5) WHERE id = 3 RETURNING homes;
--> {"(changed,3,3.00)",NULL,"(e,5,5.00)"}
--> UPDATE 1
UPDATE people SET home.missing = 1;
--> ERROR 42703: cannot assign to field "missing" of column "home" because there is no such column in data type address
UPDATE people SET id.missing = 1;
--> ERROR 42804: cannot assign to field "missing" of column "id" because its type integer is not a composite type
SELECT id, (who).home.zip, (who).moods[2], (people.home).street, homes[1].street, (homes[3]).* FROM people ORDER BY id;
--> 1 | 1 | sad | b | NULL | NULL | NULL | NULL
--> 2 | NULL | sad | NULL | NULL | NULL | NULL | NULL
--> 3 | NULL | NULL | none | changed | e | 5 | 5.00
--> 4 | 44 | NULL | d | NULL | NULL | NULL | NULL
--> 5 | NULL | NULL | NULL | NULL | NULL | NULL | NULL
SELECT id FROM people WHERE home IS NULL OR home = ROW('none', 0, 0)::address ORDER BY id;
--> 3
SELECT home, count(*) FROM people GROUP BY home ORDER BY home DESC;
--> (,,10.00) | 1
--> (,5,5.56) | 1
--> (none,0,0.00) | 1
--> (d,4,) | 1
--> (b,12,10.00) | 1
SELECT DISTINCT home FROM people UNION SELECT '(z,1,1)' ORDER BY 1;
--> (b,12,10.00)
--> (d,4,)
--> (none,0,0.00)
--> (z,1,1.00)
--> (,5,5.56)
--> (,,10.00)
SELECT to_json(who), to_jsonb(homes), row_to_json(home) FROM people WHERE id IN (1, 3) ORDER BY id;
--> {"name":"ann","home":{"street":"a","zip":1,"price":1.50},"moods":["sad","sad"],"previous":null} | NULL | {"street":"b","zip":12,"price":10.00}
--> NULL | [{"zip": 3, "price": 3.00, "street": "changed"}, null, {"zip": 5, "price": 5.00, "street": "e"}] | {"street":"none","zip":0,"price":0.00}
SELECT array_agg(home ORDER BY id), pg_typeof(array_agg(home)) FROM people WHERE id < 3;
--> {"(b,12,10.00)","(,,10.00)"} | address[]
SELECT u.*, u, pg_typeof(u) FROM people, unnest(homes) u WHERE id = 3;
--> changed | 3 | 3.00 | (changed,3,3.00) | address
--> NULL | NULL | NULL | (,,) | address
--> e | 5 | 5.00 | (e,5,5.00) | address
SELECT * FROM unnest('{"(a,1,1)","(b,2,2)"}'::address[], '{7}'::int[]) WITH ORDINALITY u (s);
--> a | 1 | 1.00 | 7 | 1
--> b | 2 | 2.00 | NULL | 2
SELECT zip, count(*) FROM unnest('{"(a,1,1)","(b,1,2)"}'::address[]) GROUP BY zip;
--> 1 | 2
SELECT id, u.zip, u IS NULL FROM people LEFT JOIN unnest(homes) u ON u.zip = 3 ORDER BY id;
--> 1 | NULL | t
--> 2 | NULL | t
--> 3 | 3 | f
--> 4 | NULL | t
--> 5 | NULL | t
SELECT unnest(homes), (unnest(homes)).zip FROM people WHERE id = 3;
--> (changed,3,3.00) | 3
--> NULL | NULL
--> (e,5,5.00) | 5
SELECT coalesce(who, '(x,,,)'), (CASE WHEN id = 1 THEN home END).zip FROM people WHERE id IN (1, 3) ORDER BY id;
--> (ann,"(a,1,1.50)","{sad,sad}",) | 12
--> (x,,,) | NULL
CREATE INDEX people_zip ON people (((home).zip));
--> CREATE INDEX
SELECT id FROM people WHERE (home).zip = 12;
--> 1
CREATE TABLE keyed (home address PRIMARY KEY, n int);
--> CREATE TABLE
INSERT INTO keyed VALUES ('(b,1,1.50)', 1), ('(a,2,)', 2), ('(,,)', 3);
--> INSERT 0 3
INSERT INTO keyed VALUES ('(b,1,1.5)', 4);
--> ERROR 23505: duplicate key value violates unique constraint "keyed_pkey"
--> Key (home)=((b,1,1.50)) already exists.
SELECT * FROM keyed ORDER BY home;
--> (a,2,) | 2
--> (b,1,1.50) | 1
--> (,,) | 3
SELECT n FROM keyed WHERE home = '(a,2,)'::address OR home IS NULL ORDER BY n;
--> 2
--> 3
SELECT k FROM generate_series(3, 4) i LEFT JOIN keyed k ON k.n = i ORDER BY i;
--> ("(,,)",3)
--> NULL
DROP TABLE keyed;
--> DROP TABLE
PREPARE add_home (int, address) AS INSERT INTO people (id, home) VALUES ($1, $2) RETURNING home;
--> PREPARE
EXECUTE add_home (7, ROW('p', 7, 7));
--> (p,7,7.00)
--> INSERT 0 1
PREPARE build_home AS SELECT ROW($1, $2, $3)::address;
--> PREPARE
SELECT parameter_types FROM pg_prepared_statements WHERE name = 'build_home';
--> {text,integer,numeric}
-- JSON.
SELECT * FROM jsonb_populate_record(NULL::person, '{"name": "bo", "home": {"zip": 3}, "moods": ["sad"], "previous": [{"street": "s"}, "(t,1,1)"], "other": 1}');
--> bo | (,3,) | {sad} | {"(s,,)","(t,1,1.00)"}
SELECT json_populate_record(ROW('kept', 1, 1)::address, '{"zip": null, "price": "2.555"}'), jsonb_populate_record(NULL::address, NULL) IS DISTINCT FROM NULL;
--> (kept,,2.56) | f
SELECT * FROM json_populate_recordset(ROW('kept', 1, 1)::address, '[{"zip": 2}, {"street": "x"}]');
--> kept | 2 | 1.00
--> x | 1 | 1.00
SELECT jsonb_populate_recordset(NULL::address, '[{"zip": 2}, {}]');
--> (,2,)
--> (,,)
SELECT * FROM jsonb_to_record('{"a": {"zip": 1}}') AS r (a address);
--> (,1,)
SELECT jsonb_populate_record(1, '{}');
--> ERROR 42804: first argument of jsonb_populate_record must be a row type
SELECT jsonb_populate_record(NULL::address, '{"zip": "x"}');
--> ERROR 22P02: invalid input syntax for type integer: "x"
-- ALTER TYPE keeps the stored values.
CREATE VIEW zips AS SELECT id, (home).zip, home FROM people;
--> CREATE VIEW
ALTER TYPE address ADD ATTRIBUTE country text, DROP ATTRIBUTE price, DROP ATTRIBUTE IF EXISTS missing;
--> ALTER TYPE
ALTER TYPE address RENAME ATTRIBUTE zip TO code;
--> ALTER TYPE
UPDATE people SET home.country = 'nz' WHERE id = 1;
--> UPDATE 1
SELECT id, who, home, homes, to_json(home) FROM people WHERE id IN (1, 3) ORDER BY id;
--> 1 | (ann,"(a,1,)","{sad,sad}",) | (b,12,nz) | NULL | {"street":"b","code":12,"country":"nz"}
--> 3 | NULL | (none,0,) | {"(changed,3,)",NULL,"(e,5,)"} | {"street":"none","code":0,"country":null}
SELECT id, zip, home FROM zips WHERE zip = 12;
--> 1 | 12 | (b,12,nz)
ALTER TYPE address ALTER ATTRIBUTE street TYPE varchar;
--> ERROR 0A000: cannot alter type "address" because column "people.who" uses it
ALTER TYPE address ADD ATTRIBUTE street text;
--> ERROR 42701: column "street" of relation "address" already exists
ALTER TYPE address ADD ATTRIBUTE resident person;
--> ERROR 42P16: composite type address cannot be made a member of itself
ALTER TYPE address ADD ATTRIBUTE neighbors address[];
--> ERROR 42P16: composite type address cannot be made a member of itself
DROP INDEX people_zip;
--> DROP INDEX
ALTER TYPE address DROP ATTRIBUTE code;
--> ERROR 2BP01: cannot drop column code of composite type address because other objects depend on it
ALTER TYPE address DROP ATTRIBUTE code CASCADE;
--> ALTER TYPE
SELECT * FROM zips;
--> ERROR 42P01: relation "zips" does not exist
ALTER TYPE empty ADD ATTRIBUTE a int;
--> ALTER TYPE
ALTER TYPE empty ALTER ATTRIBUTE a TYPE text;
--> ALTER TYPE
ALTER TYPE mood ADD VALUE 'calm' BEFORE 'happy';
--> ALTER TYPE
ALTER TYPE mood RENAME VALUE 'sad' TO 'glum';
--> ALTER TYPE
UPDATE people SET who.moods = (who).moods || 'calm'::mood WHERE id = 1 RETURNING who;
--> (ann,"(a,)","{glum,glum,calm}",)
--> UPDATE 1
ALTER TYPE address ADD VALUE 'x';
--> ERROR 42809: address is not an enum
CREATE SCHEMA other;
--> CREATE SCHEMA
ALTER TYPE address SET SCHEMA other;
--> ALTER TYPE
ALTER TYPE other.address RENAME TO location;
--> ALTER TYPE
ALTER SCHEMA other RENAME TO geo;
--> ALTER SCHEMA
SELECT pg_typeof(home), pg_typeof((who).previous) FROM people WHERE id = 1;
--> geo.location | geo.location[]
-- Catalogs.
COMMENT ON TYPE person IS 'A person';
--> COMMENT
COMMENT ON COLUMN person.name IS 'The name';
--> COMMENT
SELECT obj_description('person'::regtype, 'pg_type'), col_description('person'::regclass, 1);
--> A person | The name
SELECT typname, typtype, typcategory, typlen, typalign, typrelid::regclass, typelem::regtype, typarray::regtype FROM pg_type WHERE typname ~ '^_?(person|people)$' ORDER BY 1;
--> _people | b | A | -1 | d | - | people | -
--> _person | b | A | -1 | d | - | person | -
--> people | c | C | -1 | d | people | - | people[]
--> person | c | C | -1 | d | person | - | person[]
SELECT relkind, reltype::regtype, relnatts FROM pg_class WHERE relname = 'person';
--> c | person | 4
SELECT attnum, attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'person'::regclass ORDER BY 1;
--> 1 | name | character varying(5)
--> 2 | home | geo.location
--> 3 | moods | mood[]
--> 4 | previous | geo.location[]
SELECT attribute_name, ordinal_position, data_type, character_maximum_length, attribute_udt_name, is_nullable FROM information_schema.attributes WHERE udt_name = 'person' ORDER BY 2;
--> name | 1 | character varying | 5 | varchar | YES
--> home | 2 | USER-DEFINED | NULL | location | YES
--> moods | 3 | ARRAY | NULL | _mood | YES
--> previous | 4 | ARRAY | NULL | _location | YES
SELECT user_defined_type_name, user_defined_type_category FROM information_schema.user_defined_types ORDER BY 1;
--> empty | STRUCTURED
--> location | STRUCTURED
--> person | STRUCTURED
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public';
--> people
SELECT data_type, udt_schema, udt_name FROM information_schema.columns WHERE table_name = 'people' AND column_name ~ 'home' ORDER BY 1;
--> ARRAY | geo | _location
--> USER-DEFINED | geo | location
-- Privileges and dependencies.
CREATE ROLE composite_user;
--> CREATE ROLE
GRANT CREATE ON SCHEMA public TO composite_user;
--> GRANT
REVOKE USAGE ON TYPE person FROM PUBLIC;
--> REVOKE
SELECT has_type_privilege('composite_user', 'person', 'USAGE'), has_type_privilege('composite_user', 'mood[]', 'USAGE');
--> f | t
SET ROLE composite_user;
--> SET
CREATE TABLE denied (p person[]);
--> ERROR 42501: permission denied for type person
ALTER TYPE person RENAME TO other;
--> ERROR 42501: must be owner of type person
DROP TYPE person;
--> ERROR 42501: must be owner of type person
RESET ROLE;
--> RESET
GRANT USAGE ON TYPE person TO composite_user;
--> GRANT
SET ROLE composite_user;
--> SET
CREATE TABLE allowed (p person);
--> CREATE TABLE
RESET ROLE;
--> RESET
DROP TYPE person;
--> ERROR 2BP01: cannot drop type person because other objects depend on it
DROP TYPE mood CASCADE;
--> DROP TYPE
SELECT who FROM people WHERE id = 1;
--> (ann,"(a,)",)
DROP SCHEMA geo CASCADE;
--> DROP SCHEMA
SELECT to_jsonb(people) - 'region' FROM people WHERE id = 1;
--> {"id": 1, "who": {"name": "ann"}}
DROP TYPE person, empty CASCADE;
--> DROP TYPE
