-- A whole-row value follows the table's columns, and * does not.
CREATE TABLE notes (unused int, id int PRIMARY KEY, title text);
--> CREATE TABLE
CREATE TABLE tags (id int, tag text);
--> CREATE TABLE
INSERT INTO notes VALUES (0, 1, 'a');
--> INSERT 0 1
INSERT INTO tags VALUES (1, 'b');
--> INSERT 0 1
CREATE VIEW aliased AS SELECT second, third FROM notes n (first, second, third);
--> CREATE VIEW
ALTER TABLE notes DROP unused;
--> ALTER TABLE
SELECT * FROM aliased;
--> 1 | a
CREATE VIEW documents AS SELECT *, to_jsonb(n) FROM notes n;
--> CREATE VIEW
CREATE VIEW joined AS SELECT *, to_jsonb(notes.*) FROM notes JOIN (SELECT tag FROM tags) t ON true, generate_series(1, 1) g;
--> CREATE VIEW
CREATE VIEW merged AS SELECT * FROM notes NATURAL JOIN tags;
--> CREATE VIEW
CREATE VIEW matched AS SELECT count(*) FROM notes NATURAL JOIN tags;
--> CREATE VIEW
CREATE VIEW grouped AS SELECT public.notes.id, title, count(*) FROM notes GROUP BY id;
--> CREATE VIEW
CREATE VIEW fields AS SELECT (n).title AS selected, (n).*, ROW(n.*)::text FROM notes n;
--> CREATE VIEW
CREATE VIEW listed AS SELECT v.* FROM notes n, LATERAL (SELECT n.*) v;
--> CREATE VIEW
ALTER TABLE notes ADD priority int DEFAULT 3, ADD tag text;
--> ALTER TABLE
ALTER TABLE notes RENAME id TO key;
--> ALTER TABLE
ALTER TABLE notes RENAME title TO id;
--> ALTER TABLE
ALTER TABLE notes ADD title int;
--> ALTER TABLE
CREATE SCHEMA archive;
--> CREATE SCHEMA
ALTER TABLE notes SET SCHEMA archive;
--> ALTER TABLE
SELECT * FROM aliased;
--> 1 | a
SELECT * FROM documents;
--> 1 | a | {"id": "a", "key": 1, "tag": null, "title": null, "priority": 3}
SELECT * FROM joined;
--> 1 | a | b | 1 | {"id": "a", "key": 1, "tag": null, "title": null, "priority": 3}
SELECT * FROM merged;
--> 1 | a | b
SELECT * FROM matched;
--> 1
SELECT * FROM grouped;
--> 1 | a | 1
SELECT * FROM fields;
--> a | 1 | a | (1,a)
SELECT * FROM listed;
--> 1 | a
