-- A parallel restore takes its order from these rows.
CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes)
--> CREATE TABLE
SELECT refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_constraint c ON c.oid = objid WHERE conname = 'nodes_parent_fkey' ORDER BY 2
--> nodes_pkey | 0 | n
--> nodes | 1 | n
--> nodes | 2 | a
SELECT conname, deptype FROM pg_depend JOIN pg_constraint c ON c.oid = refobjid WHERE objid = 'nodes_pkey'::regclass
--> nodes_pkey | i
