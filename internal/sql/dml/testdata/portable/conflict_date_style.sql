-- A date in a conflict target is read in the order of DateStyle at the time when its statement is parsed.
CREATE TABLE t (id int, day date $LOCALITY
--> CREATE TABLE
SET DateStyle = 'ISO, DMY'
--> SET
CREATE UNIQUE INDEX ON t (id) WHERE day > '01/02/2020'
--> CREATE INDEX
CREATE UNIQUE INDEX ON t (id, coalesce(day, '13/02/2020'))
--> CREATE INDEX
INSERT INTO t VALUES (1, '2020-03-01') ON CONFLICT (id) WHERE day > '01/02/2020' DO NOTHING
--> INSERT 0 1
INSERT INTO t VALUES (1, '2020-03-01') ON CONFLICT (id) WHERE day > '02/01/2020' DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (2), (2) ON CONFLICT (id, coalesce(day, '13/02/2020')) DO NOTHING
--> INSERT 0 1
PREPARE insert_row AS INSERT INTO t VALUES (1, '2020-03-01') ON CONFLICT (id) WHERE day > '01/02/2020' DO NOTHING
--> PREPARE
SET DateStyle = 'ISO, MDY'
--> SET
EXECUTE insert_row
--> INSERT 0 0
INSERT INTO t VALUES (1, '2020-03-01') ON CONFLICT (id) WHERE day > '01/02/2020' DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (1, '2020-03-01') ON CONFLICT (id) WHERE day > '02/01/2020' DO NOTHING
--> INSERT 0 0
SET DateStyle = 'ISO, DMY'
--> SET
CREATE UNIQUE INDEX ON t (id) WHERE day = ANY ('{01/02/2019}')
--> CREATE INDEX
INSERT INTO t VALUES (3, '2019-02-01'), (3, '2019-02-01') ON CONFLICT (id) WHERE day = ANY ('{01/02/2019}') DO NOTHING
--> INSERT 0 1
INSERT INTO t VALUES (3, '2019-02-01') ON CONFLICT (id) WHERE day = ANY ('{02/01/2019}') DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
