CREATE TABLE items (id int PRIMARY KEY, name text NOT NULL, added date);
--> CREATE TABLE
INSERT INTO items VALUES (1, 'a', '2020-01-02'), (2, 'b c', NULL);
--> INSERT 0 2
CREATE VIEW names AS SELECT name FROM items;
--> CREATE VIEW
SELECT items, pg_typeof(items), pg_typeof(ARRAY[items]), (items).name FROM items ORDER BY items;
--> (1,a,2020-01-02) | items | items[] | a
--> (2,"b c",) | items | items[] | b c
SELECT pg_typeof(n), pg_typeof(s) FROM names n, (SELECT 1) s LIMIT 1;
--> names | record
SELECT '(3,,)'::items, ROW(4, 'd', NULL)::public.items, (NULL::items).*, '{"(5,e,)"}'::_items;
--> (3,,) | (4,d,) | NULL | NULL | NULL | {"(5,e,)"}
INSERT INTO items SELECT * FROM jsonb_populate_recordset(NULL::items, '[{"id": 3, "name": "c"}]') RETURNING items;
--> (3,c,)
--> INSERT 0 1
INSERT INTO items SELECT (json_populate_record(i, '{"id": 4}')).* FROM items i WHERE id = 1 RETURNING *;
--> 4 | a | 2020-01-02
--> INSERT 0 1
SELECT i.id FROM items i JOIN items j ON i = j ORDER BY 1;
--> 1
--> 2
--> 3
--> 4
SELECT id FROM items WHERE items IN (SELECT j FROM items j WHERE id = 2) OR items = ROW(1, 'a'::text, '2020-01-02'::date) ORDER BY 1;
--> 1
--> 2
SELECT i FROM items i WHERE id = 1 UNION ALL SELECT NULL;
--> (1,a,2020-01-02)
--> NULL
CREATE TABLE history (id int PRIMARY KEY, old items, batch items[] $LOCALITY;
--> CREATE TABLE
INSERT INTO history SELECT id, items, (SELECT array_agg(i ORDER BY id) FROM items i WHERE id < 3) FROM items WHERE id < 3;
--> INSERT 0 2
CREATE VIEW whole AS SELECT items AS item FROM items;
--> CREATE VIEW
CREATE VIEW old_names AS SELECT (old).name FROM history;
--> CREATE VIEW
CREATE TABLE copied AS SELECT items AS item FROM items WHERE id = 1;
--> SELECT 1
ALTER TABLE items ADD COLUMN price int;
--> ALTER TABLE
ALTER TABLE items RENAME name TO title;
--> ALTER TABLE
SELECT * FROM whole ORDER BY 1;
--> (1,a,2020-01-02,)
--> (2,"b c",,)
--> (3,c,,)
--> (4,a,2020-01-02,)
DROP VIEW whole;
--> DROP VIEW
ALTER TABLE items DROP added;
--> ALTER TABLE
ALTER TABLE items RENAME TO goods;
--> ALTER TABLE
SELECT old, batch, pg_typeof(old), to_json(old) FROM history ORDER BY id;
--> (1,a,) | {"(1,a,)","(2,\"b c\",)"} | goods | {"id":1,"title":"a","price":null}
--> (2,"b c",) | {"(1,a,)","(2,\"b c\",)"} | goods | {"id":2,"title":"b c","price":null}
SELECT name FROM old_names ORDER BY 1;
--> a
--> b c
SELECT * FROM copied;
--> (1,a,)
ALTER TABLE goods ADD COLUMN parent goods;
--> ERROR 42P16: composite type goods cannot be made a member of itself
ALTER TABLE goods ADD COLUMN changes history[];
--> ERROR 42P16: composite type goods cannot be made a member of itself
ALTER TYPE goods RENAME TO other;
--> ERROR 42809: goods is a table's row type
DROP TYPE goods;
--> ERROR 2BP01: cannot drop type goods because table goods requires it
DROP VIEW names;
--> DROP VIEW
DROP TABLE goods;
--> ERROR 2BP01: cannot drop table goods because other objects depend on it
DROP TABLE goods CASCADE;
--> DROP TABLE
SELECT to_jsonb(history) - 'region' FROM history ORDER BY id;
--> {"id": 1}
--> {"id": 2}
SELECT to_regclass('old_names'), to_regtype('goods');
--> NULL | NULL
CREATE SEQUENCE counter;
--> CREATE SEQUENCE
SELECT NULL::counter;
--> ERROR 42704: type "counter" does not exist
CREATE TABLE parts (id int);
--> CREATE TABLE
CREATE TABLE holders (part parts);
--> CREATE TABLE
ALTER TABLE parts ADD COLUMN weight int DEFAULT 1;
--> ERROR 0A000: cannot alter table "parts" because column "holders.part" uses its row type
ALTER TABLE parts ALTER id TYPE bigint;
--> ERROR 0A000: cannot alter table "parts" because column "holders.part" uses its row type
