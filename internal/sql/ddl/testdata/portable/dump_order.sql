-- The trigger of a partition depends on that of its parent, so pg_dump creates the latter first.
CREATE TABLE events (id int) PARTITION BY LIST (id)
--> CREATE TABLE
CREATE TABLE archive PARTITION OF events DEFAULT PARTITION BY LIST (id)
--> CREATE TABLE
CREATE TRIGGER audit BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
--> CREATE TRIGGER
CREATE TABLE ancient PARTITION OF archive DEFAULT
--> CREATE TABLE
SELECT child.tgrelid::regclass::text, parent.tgrelid::regclass::text, deptype FROM pg_depend JOIN pg_trigger child ON child.oid = objid JOIN pg_trigger parent ON parent.oid = refobjid WHERE refclassid = 'pg_trigger'::regclass AND child.tgname = 'audit' ORDER BY 1
--> ancient | archive | P
--> archive | events | P

-- pg_dump creates routines before tables and sequences, and tables by name, unless pg_depend has these rows.
CREATE TABLE points (x int)
--> CREATE TABLE
CREATE SEQUENCE numbers
--> CREATE SEQUENCE
CREATE FUNCTION with_sequence(number bigint DEFAULT nextval('numbers')) RETURNS bigint LANGUAGE sql AS 'SELECT number'
--> CREATE FUNCTION
CREATE FUNCTION with_default(label text DEFAULT (NULL::points)::text) RETURNS text LANGUAGE sql AS 'SELECT label'
--> CREATE FUNCTION
CREATE FUNCTION with_body(x int) RETURNS int LANGUAGE sql IMMUTABLE BEGIN ATOMIC SELECT 1; SELECT (ROW(x)::points).x; END
--> CREATE FUNCTION
CREATE FUNCTION without_statements() RETURNS void LANGUAGE sql BEGIN ATOMIC END
--> CREATE FUNCTION
CREATE TABLE by_call (x int) PARTITION BY LIST ((with_body(x)))
--> CREATE TABLE
CREATE TABLE by_type (x int) PARTITION BY LIST (((ROW(x)::points).x))
--> CREATE TABLE
SELECT DISTINCT objid::regproc::text, refclassid::regclass::text FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refobjid IN ('numbers'::regclass::oid, 'points'::regtype::oid) ORDER BY 1
--> with_body | pg_type
--> with_default | pg_type
--> with_sequence | pg_class
SELECT objid::regclass::text FROM pg_depend WHERE classid = 'pg_class'::regclass AND refobjid IN ('with_body'::regproc::oid, 'points'::regtype::oid) ORDER BY 1
--> by_call
--> by_type
