CREATE TABLE flags (id int PRIMARY KEY, fixed bit(4) UNIQUE DEFAULT '0101', varying varbit(5) DEFAULT B'1', single bit, list bit(2)[], path jsonpath $LOCALITY;
--> CREATE TABLE
INSERT INTO flags VALUES (1, X'A', '', '1', '{01,10}', 'strict $.a[*] ? (@ > 1)'), (2, DEFAULT, DEFAULT, NULL, NULL, '$.a.size()');
--> INSERT 0 2
INSERT INTO flags (id, fixed) VALUES (3, '101');
--> ERROR 22026: bit string length 3 does not match type bit(4)
INSERT INTO flags (id, varying) VALUES (3, B'101010');
--> ERROR 22001: bit string too long for type bit varying(5)
INSERT INTO flags (id) VALUES (3);
--> ERROR 23505: duplicate key value violates unique constraint "flags_fixed_key"
--> Key (fixed)=(0101) already exists.
SELECT id, fixed, varying, single, list, path, jsonb_path_query('{"a": [1, 2, 3]}', path) FROM flags ORDER BY fixed;
--> 2 | 0101 | 1 | NULL | NULL | $."a".size() | 3
--> 1 | 1010 |  | 1 | {01,10} | strict $."a"[*]?(@ > 1) | 2
--> 1 | 1010 |  | 1 | {01,10} | strict $."a"[*]?(@ > 1) | 3
SELECT id FROM flags WHERE fixed = B'1010' AND fixed & '1000' <> 0::bit(4);
--> 1
SELECT ('x' || md5('key'))::bit(64)::bigint, B'10'::bit, '101'::bit(2), bit '101';
--> 4354430579665871434 | 1 | 10 | 101
SELECT data_type, character_maximum_length, format_type(atttypid, atttypmod) FROM information_schema.columns JOIN pg_attribute ON attname = column_name AND attrelid = 'flags'::regclass WHERE table_name = 'flags' ORDER BY attnum;
--> integer | NULL | integer
--> bit | 4 | bit(4)
--> bit varying | 5 | bit varying(5)
--> bit | 1 | bit(1)
--> ARRAY | NULL | bit(2)[]
--> jsonpath | NULL | jsonpath
--> text | NULL | text
SELECT column_default FROM information_schema.columns WHERE column_name = 'fixed';
--> '0101'::"bit"
CREATE INDEX ON flags (path);
--> ERROR 42704: data type jsonpath has no default operator class for access method "btree"
-- xmax tells the inserted rows of an upsert from the updated ones.
INSERT INTO flags (id, fixed) VALUES (2, '1111'), (4, '0000') ON CONFLICT (id) DO UPDATE SET single = '0' RETURNING id, xmax = 0, flags.xmax != 0, xmax::text::bigint > 0;
--> 2 | f | t | t
--> 4 | t | f | f
--> INSERT 0 2
WITH added AS (INSERT INTO flags (id, fixed) VALUES (5, NULL) RETURNING xmax) SELECT * FROM added;
--> 0
SELECT name, abbrev, utc_offset, is_dst FROM pg_timezone_names WHERE name IN ('UTC', 'Asia/Kolkata') ORDER BY 1;
--> Asia/Kolkata | IST | 05:30:00 | f
--> UTC | UTC | 00:00:00 | f
SELECT numbackends FROM pg_stat_database WHERE datname = current_database();
--> 1
SELECT (SELECT count(*) FROM pg_replication_slots), (SELECT count(*) FROM pg_stat_replication), (SELECT count(*) FROM pg_prepared_xacts);
--> 0 | 0 | 0
CREATE ROLE staff;
--> CREATE ROLE
SELECT groname, grolist FROM pg_group WHERE groname = 'staff';
--> staff | {}
