-- A timestamptz in a conflict target is read in the time zone in which its statement is parsed.
CREATE TABLE t (id int, slot timestamptz $LOCALITY
--> CREATE TABLE
SET TimeZone = 'Europe/Berlin'
--> SET
CREATE UNIQUE INDEX ON t (id) WHERE slot = ANY ('{2020-01-02 00:00, 2020-07-02 00:00}')
--> CREATE INDEX
CREATE UNIQUE INDEX ON t (id) WHERE slot > '2021-01-01 00:00'
--> CREATE INDEX
CREATE UNIQUE INDEX ON t (id, coalesce(slot, '2000-01-01 00:00'))
--> CREATE INDEX
INSERT INTO t VALUES (1, '2020-01-02'), (1, '2020-01-02') ON CONFLICT (id) WHERE slot = ANY ('{2020-01-02 00:00, 2020-07-02 00:00}') DO NOTHING
--> INSERT 0 1
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 00:00' DO NOTHING
--> INSERT 0 1
INSERT INTO t VALUES (3), (3) ON CONFLICT (id, coalesce(slot, '2000-01-01 00:00')) DO NOTHING
--> INSERT 0 1
PREPARE insert_row AS INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 00:00' DO NOTHING
--> PREPARE
SET TimeZone = 'Asia/Tokyo'
--> SET
EXECUTE insert_row
--> INSERT 0 0
INSERT INTO t VALUES (1, '2020-01-02'), (1, '2020-01-02') ON CONFLICT (id) WHERE slot = ANY ('{2020-01-02 00:00, 2020-07-02 00:00}') DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (3), (3) ON CONFLICT (id, coalesce(slot, '2000-01-01 00:00')) DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (3), (3) ON CONFLICT (id, coalesce(slot, '2000-01-01 08:00')) DO NOTHING
--> INSERT 0 0
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 00:00' DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 08:00' DO NOTHING
--> INSERT 0 0
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2020-12-31 23:00+00' DO NOTHING
--> INSERT 0 0
INSERT INTO t VALUES (1, '2020-01-02 08:00') ON CONFLICT (id) WHERE slot = ANY ('{2020-01-02 08:00, 2020-07-02 07:00}') DO NOTHING
--> INSERT 0 0

-- Fixed offsets do not share a plan either.
SET TimeZone = 1
--> SET
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 00:00' DO NOTHING
--> INSERT 0 0
SET TimeZone = 2
--> SET
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 00:00' DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification

-- A later instant implies the index's predicate.
SET TimeZone = 'America/New_York'
--> SET
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2021-01-01 00:00' DO NOTHING
--> INSERT 0 0
INSERT INTO t VALUES (2, '2022-01-01') ON CONFLICT (id) WHERE slot > '2020-12-31 17:00' DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
CREATE UNIQUE INDEX ON t (slot) WHERE slot < '2000-06-01'
--> CREATE INDEX
INSERT INTO t VALUES (9, '1999-01-01') ON CONFLICT (slot) WHERE slot < '2000-05-01' DO NOTHING
--> INSERT 0 1
INSERT INTO t VALUES (9, '1999-01-01') ON CONFLICT (slot) WHERE slot < 'today' DO NOTHING
--> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
