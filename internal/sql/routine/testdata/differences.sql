-- 0A000 is catchable.
DO $$ BEGIN CREATE RULE r AS ON INSERT TO t DO NOTHING; EXCEPTION WHEN feature_not_supported THEN RAISE NOTICE 'caught'; END $$
--> NOTICE: caught
--> DO
-- No handler catches a timeout.
SET statement_timeout = '50ms'
--> SET
DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN query_canceled THEN NULL; END; END LOOP; END $$
--> ERROR 57014: canceling statement due to statement timeout
RESET statement_timeout
--> RESET

-- A validation runs as the table's owner. PostgreSQL runs it as the user of the statement.
CREATE ROLE tenant
--> CREATE ROLE
CREATE TABLE owned (id int PRIMARY KEY)
--> CREATE TABLE
INSERT INTO owned VALUES (1)
--> INSERT 0 1
CREATE FUNCTION report_user(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE ''user %'', current_user; END'
--> CREATE FUNCTION
ALTER TABLE owned ADD CONSTRAINT reported CHECK (report_user(id)) NOT VALID
--> ALTER TABLE
ALTER TABLE owned OWNER TO tenant
--> ALTER TABLE
ALTER TABLE owned VALIDATE CONSTRAINT reported
--> ERROR P0001: user tenant
CREATE FUNCTION reset_role(int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN set_config(''role'', ''none'', false); END'
--> CREATE FUNCTION
CREATE INDEX ON owned (reset_role(id))
--> ERROR 0A000: a function that needs the client's session in an online schema change is not supported
BEGIN
--> BEGIN
CREATE INDEX ON owned (reset_role(id))
--> ERROR 42501: cannot set parameter "role" within security-definer function
ROLLBACK
--> ROLLBACK
