-- FOR UPDATE OF follows a table that a rewrite of the view gives an alias.
CREATE SCHEMA archive
--> CREATE SCHEMA
CREATE TABLE archive.t (id int)
--> CREATE TABLE
CREATE TABLE t (id int)
--> CREATE TABLE
INSERT INTO t VALUES (1), (2)
--> INSERT 0 2
INSERT INTO archive.t VALUES (2)
--> INSERT 0 1
CREATE VIEW v AS SELECT id FROM t WHERE id NOT IN (SELECT id FROM archive.t FOR SHARE OF t) FOR UPDATE OF t
--> CREATE VIEW
ALTER TABLE t ADD note text
--> ALTER TABLE
TABLE v
--> 1
ALTER TABLE archive.t RENAME TO u
--> ALTER TABLE
TABLE v
--> 1
