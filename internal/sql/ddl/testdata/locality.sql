CREATE TABLE bad (id int) WITH (localty = 'global');
--> ERROR 22023: unrecognized parameter "localty"; valid parameters are: colocate_with, durability, home_region, locality, read_lease, read_replicas, region_column, region_from, ttl, ttl_awaited_dependents, ttl_column, ttl_override, and those of PostgreSQL
CREATE TABLE bad (id int) WITH (locality = 'everywhere');
--> ERROR 22023: invalid locality "everywhere"; valid localities are: global, regional, regional_by_row
CREATE TABLE bad (id int) WITH (home_region = 'mars');
--> ERROR 22023: region "mars" does not exist; valid regions are: us-east, us-west, eu-west
CREATE TABLE bad (id int) WITH (locality = 'global', read_replicas = 1);
--> ERROR 22023: parameter "read_replicas" does not apply to locality "global"
CREATE TABLE bad (id int) WITH (read_replicas = -1);
--> ERROR 22023: invalid read_replicas "-1"; valid values are 0 to 16
CREATE TABLE bad (id int) WITH (locality = 'global', read_lease = maybe);
--> ERROR 22023: invalid value for boolean option "read_lease": maybe
CREATE TABLE bad (id int) WITH (locality = 'regional_by_row');
--> ERROR 22023: locality "regional_by_row" requires the parameter region_column
CREATE TABLE bad (id int) WITH (locality = 'regional_by_row', region_column = 'id');
--> ERROR 42804: region column "id" has type integer, expected text or varchar
CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE, home text DEFAULT gateway_region());
--> CREATE TABLE
INSERT INTO t VALUES (1, 'a', DEFAULT), (2, 'b', 'eu-west'), (3, 'c', 'mars');
--> INSERT 0 3
ALTER TABLE t SET (locality = 'regional_by_row', region_column = 'home');
--> ERROR 22023: region "mars" does not exist; valid regions are: us-east, us-west, eu-west
DELETE FROM t WHERE id = 3;
--> DELETE 1
ALTER TABLE t SET (locality = 'regional_by_row', region_column = 'home');
--> ALTER TABLE
INSERT INTO t VALUES (3, 'c', 'mars');
--> ERROR 22023: region "mars" does not exist; valid regions are: us-east, us-west, eu-west
INSERT INTO t VALUES (2, 'c', 'us-west');
--> ERROR 23505: duplicate key value violates unique constraint "t_pkey"
--> Key (id)=(2) already exists.
INSERT INTO t VALUES (3, 'b', 'us-west');
--> ERROR 23505: duplicate key value violates unique constraint "t_email_key"
--> Key (email)=(b) already exists.
UPDATE t SET home = 'us-west' WHERE email = 'b';
--> UPDATE 1
INSERT INTO t VALUES (1, 'z', 'eu-west') ON CONFLICT (id) DO UPDATE SET home = excluded.home;
--> INSERT 0 1
SELECT * FROM t WHERE home = 'eu-west';
--> 1 | a | eu-west
ALTER TABLE t RENAME home TO region;
--> ALTER TABLE
ALTER TABLE t DROP region;
--> ERROR 2BP01: cannot drop column region of table t because it is the region column
ALTER TABLE t ALTER region DROP NOT NULL;
--> ERROR 42P16: column "region" is the region column
CREATE TABLE bad (id int PRIMARY KEY) WITH (colocate_with = 't');
--> ERROR 22023: colocate_with requires the same locality, home_region and read_replicas as table "t"
CREATE TABLE bad (id text PRIMARY KEY, r text) WITH (locality = 'regional_by_row', region_column = 'r', colocate_with = 't');
--> ERROR 22023: the primary keys of "bad" and "t" have no common prefix
CREATE TABLE lines (id bigint, n int, r text, PRIMARY KEY (r, id, n)) WITH (locality = 'regional_by_row', region_column = 'r', colocate_with = 't');
--> CREATE TABLE
ALTER TABLE t SET (read_replicas = 0, fillfactor = 90);
--> ALTER TABLE
SELECT reloptions FROM pg_class WHERE relname = 't';
--> {locality=regional_by_row,region_column=region,read_replicas=0,fillfactor=90}
ALTER TABLE t SET (locality = 'global', read_lease = off);
--> ALTER TABLE
SELECT reloptions FROM pg_class WHERE relname = 't';
--> {fillfactor=90,locality=global,read_lease=off}
ALTER TABLE t RESET (locality), SET (home_region = 'eu-west');
--> ALTER TABLE
SELECT * FROM t WHERE email >= 'a' ORDER BY email;
--> 1 | a | eu-west
--> 2 | b | us-west
