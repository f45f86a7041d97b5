SELECT count(*) FROM pg_type WHERE typname = 'hstore';
--> 0
SELECT '{"a": 1}' ? 'a', '{"a": 1}' ?| ARRAY['b'];
--> t | f
CREATE EXTENSION hstore;
--> CREATE EXTENSION
SELECT typname, typarray::regtype, typcategory FROM pg_type WHERE typname = 'hstore';
--> hstore | hstore[] | U
SELECT nspname, extname FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace JOIN pg_depend ON objid = t.oid AND deptype = 'e' JOIN pg_extension e ON e.oid = refobjid WHERE typname = 'hstore';
--> public | hstore
CREATE TABLE items (id int PRIMARY KEY, properties public.hstore NOT NULL DEFAULT '' UNIQUE, history hstore[]);
--> CREATE TABLE
INSERT INTO items SELECT n, hstore(ARRAY['size', (n % 100)::text, 'id' || n, NULL]) FROM generate_series(1, 1000) n;
--> INSERT 0 1000
INSERT INTO items (id) VALUES (0);
--> INSERT 0 1
INSERT INTO items VALUES (-1, 'id7 => null, size => "7"');
--> ERROR 23505: duplicate key value violates unique constraint "items_properties_key"
--> Key (properties)=("id7"=>NULL, "size"=>"7") already exists.
CREATE INDEX ON items USING gin (properties);
--> CREATE INDEX
CREATE INDEX ON items USING gin (properties gin_hstore_ops);
--> CREATE INDEX
CREATE INDEX ON items ((properties -> 'size'));
--> CREATE INDEX
SELECT count(*) FROM items WHERE properties @> 'size=>7';
--> 10
SELECT * FROM items WHERE properties ? 'id7' OR properties @> 'id8=>NULL' OR properties = '' ORDER BY id;
--> 0 |  | NULL
--> 7 | "id7"=>NULL, "size"=>"7" | NULL
--> 8 | "id8"=>NULL, "size"=>"8" | NULL
SELECT id FROM items WHERE properties ?| ARRAY['id1', 'id2', '7'] ORDER BY id;
--> 1
--> 2
SELECT id FROM items WHERE properties ?& ARRAY['id3', 'size'] AND properties -> 'size' = '3';
--> 3
SELECT count(*) FROM items WHERE properties @> '';
--> 1001
UPDATE items SET history = history || properties, properties = properties - 'size'::text || 'colour=>"dark \"red\""' WHERE id = 7 RETURNING *;
--> 7 | "id7"=>NULL, "colour"=>"dark \"red\"" | {"\"id7\"=>NULL, \"size\"=>\"7\""}
--> UPDATE 1
SELECT id, to_jsonb(items), (each(properties)).* FROM items WHERE properties ? 'colour';
--> 7 | {"id": 7, "history": [{"id7": null, "size": "7"}], "properties": {"id7": null, "colour": "dark \"red\""}} | id7 | NULL
--> 7 | {"id": 7, "history": [{"id7": null, "size": "7"}], "properties": {"id7": null, "colour": "dark \"red\""}} | colour | dark "red"
SELECT hstore(a) - hstore(b) - 'properties'::text, hstore(NULL::items) FROM items a, items b WHERE a.id = 1 AND b.id = 2;
--> "id"=>"1" | "id"=>NULL, "history"=>NULL, "properties"=>NULL
SELECT count(DISTINCT slice(properties, '{size}')) FROM items;
--> 101
ALTER TABLE items ALTER properties DROP DEFAULT;
--> ALTER TABLE
CREATE TABLE copies AS SELECT properties FROM items WHERE id = 7;
--> SELECT 1
ALTER TABLE copies ALTER properties TYPE jsonb USING properties::jsonb;
--> ALTER TABLE
SELECT * FROM copies;
--> {"id7": null, "colour": "dark \"red\""}
CREATE FUNCTION exist(int, text) RETURNS int LANGUAGE sql AS 'SELECT 1';
--> CREATE FUNCTION
SELECT exist(1, 'a'), exist('a=>1'::hstore, 'a');
--> 1 | t
