CREATE TABLE items (id int PRIMARY KEY, name text NOT NULL, price int, doubled int GENERATED ALWAYS AS (price * 2) STORED);
--> CREATE TABLE
CREATE TABLE events (message text);
--> CREATE TABLE
CREATE SCHEMA archive;
--> CREATE SCHEMA
CREATE TABLE archive.old_items (id int PRIMARY KEY);
--> CREATE TABLE
CREATE VIEW cheap AS SELECT 1;
--> CREATE VIEW
CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert, truncate');
--> CREATE PUBLICATION
CREATE PUBLICATION chosen FOR TABLE items (id, name) WHERE (id > 5), events;
--> CREATE PUBLICATION
CREATE PUBLICATION archived FOR TABLES IN SCHEMA archive;
--> CREATE PUBLICATION
CREATE PUBLICATION chosen;
--> ERROR 42710: publication "chosen" already exists
CREATE PUBLICATION invalid FOR TABLE cheap;
--> ERROR 22023: cannot add relation "cheap" to publication
CREATE PUBLICATION invalid FOR TABLE absent;
--> ERROR 42P01: relation "absent" does not exist
CREATE PUBLICATION invalid FOR TABLE items (doubled);
--> ERROR 42P10: cannot use generated column "doubled" in publication column list
CREATE PUBLICATION invalid FOR TABLE items (id, id);
--> ERROR 42710: duplicate column "id" in publication column list
CREATE PUBLICATION invalid FOR TABLE items WHERE (random() > 0.5);
--> ERROR 0A000: invalid publication WHERE expression
CREATE PUBLICATION invalid FOR TABLE items WHERE (id IN (SELECT 1));
--> ERROR 0A000: invalid publication WHERE expression
CREATE PUBLICATION invalid FOR TABLE items WHERE (id);
--> ERROR 42804: argument of PUBLICATION WHERE must be type boolean, not type integer
CREATE PUBLICATION invalid FOR TABLE items (id), TABLES IN SCHEMA archive;
--> ERROR 22023: cannot use column list for relation "public.items" in publication "invalid"
CREATE PUBLICATION invalid WITH (publish = 'select');
--> ERROR 42601: unrecognized value for publication option "publish": "select"
CREATE PUBLICATION invalid WITH (colour = 'red');
--> ERROR 42601: unrecognized publication parameter: "colour"
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1;
--> archived | f | t | t | t | t | f
--> chosen | f | t | t | t | t | f
--> everything | t | t | f | f | t | f
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3;
--> archived | archive | old_items | {id} | NULL
--> chosen | public | events | {message} | NULL
--> chosen | public | items | {id,name} | (id > 5)
--> everything | archive | old_items | {id} | NULL
--> everything | public | events | {message} | NULL
--> everything | public | items | {id,name,price,doubled} | NULL
SELECT prrelid::regclass, pg_get_expr(prqual, prrelid), prattrs FROM pg_publication_rel ORDER BY prrelid;
--> items | (id > 5) | 1 2
--> events | NULL | NULL
SELECT pnnspid::regnamespace FROM pg_publication_namespace;
--> archive

-- A consumer must be able to find the rows that change.
UPDATE events SET message = 'x';
--> ERROR 55000: cannot update table "events" because it does not have a replica identity and publishes updates
DELETE FROM events;
--> ERROR 55000: cannot delete from table "events" because it does not have a replica identity and publishes deletes
CREATE PROCEDURE update_events() LANGUAGE sql BEGIN ATOMIC UPDATE events SET message = 'x'; END;
--> CREATE PROCEDURE
CREATE FUNCTION delete_events() RETURNS void LANGUAGE sql AS 'DELETE FROM events';
--> CREATE FUNCTION
CALL update_events();
--> ERROR 55000: cannot update table "events" because it does not have a replica identity and publishes updates
SELECT delete_events();
--> ERROR 55000: cannot delete from table "events" because it does not have a replica identity and publishes deletes
DROP ROUTINE update_events, delete_events;
--> DROP ROUTINE
INSERT INTO events VALUES ('x');
--> INSERT 0 1
ALTER TABLE events REPLICA IDENTITY FULL;
--> ALTER TABLE
DELETE FROM events;
--> DELETE 1
ALTER TABLE items REPLICA IDENTITY NOTHING;
--> ALTER TABLE
INSERT INTO items VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET name = 'b';
--> ERROR 42P10: cannot update table "items"
CREATE UNIQUE INDEX by_name ON items (name);
--> CREATE INDEX
CREATE UNIQUE INDEX by_price ON items (price);
--> CREATE INDEX
CREATE INDEX by_both ON items (name, id);
--> CREATE INDEX
ALTER TABLE items REPLICA IDENTITY USING INDEX by_price;
--> ERROR 42809: index "by_price" cannot be used as replica identity because column "price" is nullable
ALTER TABLE items REPLICA IDENTITY USING INDEX by_both;
--> ERROR 42809: cannot use non-unique index "by_both" as replica identity
ALTER TABLE items REPLICA IDENTITY USING INDEX absent;
--> ERROR 42704: index "absent" for table "items" does not exist
ALTER TABLE items REPLICA IDENTITY USING INDEX by_name;
--> ALTER TABLE
SELECT relreplident, pg_get_replica_identity_index(oid) FROM pg_class WHERE relname IN ('items', 'events') ORDER BY relname;
--> f | NULL
--> i | by_name
SELECT indexrelid::regclass FROM pg_index WHERE indisreplident;
--> by_name
ALTER TABLE items ALTER name DROP NOT NULL;
--> ERROR 42P16: column "name" is in index used as replica identity
UPDATE items SET price = 1;
--> ERROR 42P10: cannot update table "items"
ALTER TABLE items REPLICA IDENTITY FULL;
--> ALTER TABLE
UPDATE items SET price = 1;
--> ERROR 42P10: cannot update table "items"
ALTER TABLE items REPLICA IDENTITY DEFAULT;
--> ALTER TABLE
UPDATE items SET price = 1;
--> UPDATE 0

-- Publications follow their tables.
ALTER TABLE items RENAME id TO item_id;
--> ALTER TABLE
ALTER TABLE items ALTER item_id TYPE bigint;
--> ERROR 0A000: cannot alter type of a column used by a publication WHERE clause
SELECT attnames, rowfilter FROM pg_publication_tables WHERE pubname = 'chosen' AND tablename = 'items';
--> {item_id,name} | (item_id > 5)
ALTER TABLE items DROP name;
--> ERROR 2BP01: cannot drop column name of table items because other objects depend on it
ALTER TABLE items DROP name CASCADE;
--> ALTER TABLE
ALTER PUBLICATION chosen ADD TABLE events;
--> ERROR 42710: relation "events" is already member of publication "chosen"
ALTER PUBLICATION chosen DROP TABLE items;
--> ERROR 42704: relation "items" is not part of the publication
ALTER PUBLICATION everything ADD TABLE items;
--> ERROR 55000: publication "everything" is defined as FOR ALL TABLES
ALTER PUBLICATION chosen SET TABLE items, TABLES IN SCHEMA archive;
--> ALTER PUBLICATION
ALTER PUBLICATION chosen SET (publish = 'delete');
--> ALTER PUBLICATION
ALTER PUBLICATION chosen RENAME TO archived;
--> ERROR 42710: publication "archived" already exists
ALTER PUBLICATION chosen RENAME TO selected;
--> ALTER PUBLICATION
COMMENT ON PUBLICATION selected IS 'for the warehouse';
--> COMMENT
SELECT pubname, pubinsert, obj_description(oid, 'pg_publication') FROM pg_publication ORDER BY 1;
--> archived | t | NULL
--> everything | t | NULL
--> selected | f | for the warehouse
DROP SCHEMA archive CASCADE;
--> DROP SCHEMA
SELECT pubname, tablename FROM pg_publication_tables ORDER BY 1, 2;
--> everything | events
--> everything | items
--> selected | items
DROP PUBLICATION absent;
--> ERROR 42704: publication "absent" does not exist
DROP PUBLICATION IF EXISTS absent, selected, archived, everything;
--> DROP PUBLICATION
SELECT (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_publication_rel), (SELECT count(*) FROM pg_publication_namespace);
--> 0 | 0 | 0

SELECT '16/B374D848'::pg_lsn, '0/a'::pg_lsn < 'FFFFFFFF/0', '1/0'::pg_lsn - '0/1', '0/1'::pg_lsn + 16, pg_wal_lsn_diff('0/1', '0/3');
--> 16/B374D848 | t | 4294967295 | 0/11 | -2
SELECT min(position), max(position) FROM unnest('{FFFFFFFF/1,0/0,7/7}'::pg_lsn[]) position;
--> 0/0 | FFFFFFFF/1
SELECT '0/1'::pg_lsn - 2;
--> ERROR 22023: pg_lsn out of range
SELECT '1/123456789'::pg_lsn;
--> ERROR 22P02: invalid input syntax for type pg_lsn: "1/123456789"
