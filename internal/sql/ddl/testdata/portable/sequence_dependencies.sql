CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)
--> CREATE TABLE
CREATE SEQUENCE extra OWNED BY tickets.id
--> CREATE SEQUENCE
SELECT objid::regclass::text, deptype FROM pg_depend WHERE classid = 'pg_class'::regclass AND refobjid = 'tickets'::regclass ORDER BY 1
--> extra | a
--> tickets_id_seq | i
ALTER TABLE tickets ALTER id DROP IDENTITY
--> ALTER TABLE
SELECT sequencename FROM pg_sequences
--> extra
CREATE SEQUENCE bound
--> CREATE SEQUENCE
CREATE TABLE checked (id int PRIMARY KEY, number serial, CONSTRAINT below CHECK (id < nextval('bound')), CONSTRAINT own CHECK (id < nextval('checked_number_seq')), CONSTRAINT positive CHECK (id > 0))
--> CREATE TABLE
SELECT conname FROM pg_depend JOIN pg_constraint c ON c.oid = objid WHERE classid = 'pg_constraint'::regclass AND refobjid = 'bound'::regclass
--> below
DROP SEQUENCE bound
--> ERROR 2BP01: cannot drop sequence bound because other objects depend on it
DROP SEQUENCE bound CASCADE
--> DROP SEQUENCE
ALTER TABLE checked DROP number
--> ERROR 2BP01: cannot drop column number of table checked because other objects depend on it
ALTER TABLE checked DROP number CASCADE
--> ALTER TABLE
INSERT INTO checked VALUES (5)
--> INSERT 0 1
SELECT conname FROM pg_constraint WHERE conrelid = 'checked'::regclass ORDER BY 1
--> checked_pkey
--> positive
CREATE TABLE counted (id serial PRIMARY KEY CHECK (id <= currval('counted_id_seq')))
--> CREATE TABLE
DROP TABLE counted
--> DROP TABLE

-- A domain depends on the sequences of its default and its checks.
CREATE SEQUENCE ticket_numbers
--> CREATE SEQUENCE
CREATE DOMAIN ticket AS bigint DEFAULT nextval('ticket_numbers')
--> CREATE DOMAIN
SELECT objid::regtype::text, deptype FROM pg_depend WHERE classid = 'pg_type'::regclass AND refobjid = 'ticket_numbers'::regclass
--> ticket | n
CREATE TABLE numbered (id int, number ticket)
--> CREATE TABLE
DROP SEQUENCE ticket_numbers
--> ERROR 2BP01: cannot drop sequence ticket_numbers because other objects depend on it
DROP SEQUENCE ticket_numbers CASCADE
--> DROP SEQUENCE
INSERT INTO numbered (id) VALUES (1) RETURNING *
--> 1
--> INSERT 0 1
CREATE SEQUENCE ticket_numbers
--> CREATE SEQUENCE
CREATE DOMAIN ticket AS bigint CHECK (VALUE <= currval('ticket_numbers'))
--> CREATE DOMAIN
SELECT conname FROM pg_depend JOIN pg_constraint c ON c.oid = objid WHERE classid = 'pg_constraint'::regclass AND refobjid = 'ticket_numbers'::regclass
--> ticket_check
DROP SEQUENCE ticket_numbers
--> ERROR 2BP01: cannot drop sequence ticket_numbers because other objects depend on it
DROP SEQUENCE ticket_numbers CASCADE
--> DROP SEQUENCE
SELECT 5::ticket
--> 5
