-- The validation of a check sees the state of its session.
CREATE TABLE t (id serial PRIMARY KEY);
--> CREATE TABLE
INSERT INTO t DEFAULT VALUES;
--> INSERT 0 1
ALTER TABLE t ADD CHECK (id <= currval('t_id_seq'));
--> ALTER TABLE
ALTER TABLE t ADD CHECK (id < 0 OR NOT pg_is_in_recovery());
--> ALTER TABLE
ALTER TABLE t ADD CHECK (id < current_setting('max_connections')::int);
--> ALTER TABLE
