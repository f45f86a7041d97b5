-- The validation of a check sees the state of its session.
CREATE TABLE t (id serial PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t DEFAULT VALUES;
--> INSERT 0 1
ALTER TABLE t ADD CHECK (id <= currval('t_id_seq'));
--> ALTER TABLE
