CREATE TYPE mood AS ENUM ('sad', 'glad');
--> CREATE TYPE
CREATE TABLE items (id numeric PRIMARY KEY, body jsonb, tags varchar(9)[], moods mood[], name text, raw json[] $LOCALITY;
--> CREATE TABLE
INSERT INTO items (id, body, tags, moods) VALUES (1.0, '{"a": [1, {"b": 2.0}], "c": {}}', '{x,y,x}', '{sad}'), (2, '["a", 1]', '{}', '{glad,sad}'), (3, '"a"', '{y,NULL}', NULL), (4, '{}', NULL, '{}');
--> INSERT 0 4
CREATE INDEX ON items USING gin (body);
--> CREATE INDEX
CREATE INDEX CONCURRENTLY paths ON items USING GIN ((body -> 'a') jsonb_path_ops, tags array_ops, moods) WHERE id > 0;
--> CREATE INDEX
CREATE INDEX tuned ON items USING gin (tags) WITH (fastupdate = off);
--> CREATE INDEX
SELECT indexdef FROM pg_indexes WHERE indexname = 'items_body_idx';
--> CREATE INDEX items_body_idx ON public.items USING gin (body)
SELECT amname, opcname, opcdefault, pg_index_column_has_property(indexrelid, 1, 'asc') FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam JOIN pg_opclass o ON o.oid = ANY (indclass) AND opcmethod = relam WHERE relname = 'paths' ORDER BY 2;
--> gin | array_ops | t | f
--> gin | jsonb_path_ops | f | f
CREATE INDEX ON items USING gin (name);
--> ERROR 42704: data type text has no default operator class for access method "gin"
CREATE INDEX ON items USING gin (tags jsonb_ops);
--> ERROR 42804: operator class "jsonb_ops" does not accept data type character varying[]
CREATE INDEX ON items USING gin (name gin_other_ops);
--> ERROR 42704: operator class "gin_other_ops" does not exist for access method "gin"
CREATE INDEX ON items (body jsonb_path_ops);
--> ERROR 42704: operator class "jsonb_path_ops" does not exist for access method "btree"
SELECT id FROM items WHERE body ? 'a' ORDER BY id + 0;
--> 1.0
--> 2
--> 3
SELECT id FROM items WHERE body @> '"a"' ORDER BY id + 0;
--> 2
--> 3
SELECT id FROM items WHERE body @> '{}' ORDER BY id + 0;
--> 1.0
--> 4
SELECT id FROM items WHERE body @> '{"a": [{"b": 2}], "c": {}}';
--> 1.0
SELECT id FROM items WHERE body -> 'a' @@ '$.b == 2' AND tags @> '{x}' AND moods @> '{sad}' AND id > 0;
--> 1.0
SELECT id FROM items WHERE tags <@ '{x,y}' ORDER BY id + 0;
--> 1.0
--> 2
UPDATE items SET id = id + 10, tags = tags || '{z}' WHERE tags && '{x,y,z}';
--> UPDATE 2
SELECT id, tags FROM items WHERE tags @> '{z}' ORDER BY id + 0;
--> 11.0 | {x,y,x,z}
--> 13 | {y,NULL,z}
ALTER TABLE items ALTER tags TYPE text[];
--> ALTER TABLE
ALTER TABLE items ALTER tags TYPE int[] USING ARRAY[cardinality(tags)];
--> ALTER TABLE
ALTER TABLE items DROP CONSTRAINT items_pkey;
--> ALTER TABLE
DELETE FROM items WHERE tags && '{3,4}' AND body ? 'c' RETURNING id;
--> 11.0
--> DELETE 1
SELECT id FROM items WHERE tags && '{3,4}';
--> 13
CREATE TABLE copied (LIKE items INCLUDING INDEXES);
--> CREATE TABLE
SELECT count(*) FROM pg_indexes WHERE tablename = 'copied' AND indexdef LIKE '%USING gin%';
--> 3
ALTER TABLE items DROP body;
--> ALTER TABLE
SELECT indexname FROM pg_indexes WHERE tablename = 'items';
--> tuned

-- The index finds a JSON null for a jsonpath.
CREATE TABLE null_documents (id int PRIMARY KEY, document jsonb $LOCALITY
--> CREATE TABLE
INSERT INTO null_documents VALUES (1, '{"phone": null}'), (2, '{"phone": "null"}'), (3, '{"phone": [null]}'), (4, '{}')
--> INSERT 0 4
CREATE INDEX ON null_documents USING gin (document)
--> CREATE INDEX
SELECT id FROM null_documents WHERE document @@ '$.phone == null' ORDER BY id
--> 1
--> 3
SELECT id FROM null_documents WHERE document @? '$.phone ? (@ == null)' ORDER BY id
--> 1
--> 3
SELECT id FROM null_documents WHERE document @> '{"phone": null}'
--> 1
INSERT INTO null_documents VALUES (5, '{"phone": 1e2}'), (6, '{"phone": -0.0}'), (7, '{"phone": true}'), (8, '{"phone": 0.5}')
--> INSERT 0 4
SELECT id FROM null_documents WHERE document @@ '$.phone == 1e2'
--> 5
SELECT id FROM null_documents WHERE document @@ '$.phone == 0'
--> 6
SELECT id FROM null_documents WHERE document @@ '$.phone == true'
--> 7
SELECT id FROM null_documents WHERE document @@ '$.phone == 5e-1'
--> 8
