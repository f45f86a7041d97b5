CREATE TABLE stock (id int PRIMARY KEY, n int)
--> CREATE TABLE
CREATE TABLE delivery (id int, n int)
--> CREATE TABLE
EXPLAIN MERGE INTO stock USING (SELECT 1 AS k) s ON id = k WHEN MATCHED AND n > 0 THEN UPDATE SET n = n - 1 WHEN NOT MATCHED THEN INSERT VALUES (k, 0)
--> Merge on stock
-->   Lock: exclusive, because the statement is a MERGE
-->   Unique check: stock_pkey, region: us-east
-->   -> Lock Rows of stock
-->        lock: wait
-->        -> Filter
-->             condition: (clause IS NOT NULL)
-->             -> Project
-->                  output: CASE((matched(stock.id) AND (stock.n > 0)), 0, unmatched(stock.id), 1, NULL)
-->                  -> Lookup Left Join on stock
-->                       key: 1
-->                       columns: id, n
-->                       -> Values
--> commit: local, if the rows that it reads and writes are in one region
--> EXPLAIN
EXPLAIN MERGE INTO stock USING delivery d ON stock.id = d.id WHEN MATCHED THEN DELETE
--> Merge on stock
-->   -> Lock Rows of stock
-->        lock: wait
-->        -> Filter
-->             condition: (clause IS NOT NULL)
-->             -> Project
-->                  output: CASE(matched(stock.id), 0, NULL)
-->                  -> Lookup Join on stock
-->                       key: d.id
-->                       columns: id, n
-->                       -> Scan on delivery d
-->                            columns: id
--> commit: local, if the rows that it reads and writes are in one region
--> EXPLAIN

-- PostgreSQL 15 has other messages for these, and accepts a join condition of any type.
MERGE INTO stock USING delivery d ON true WHEN NOT MATCHED AND stock.n = 1 THEN DO NOTHING
--> ERROR 42P01: missing FROM-clause entry for table "stock"
MERGE INTO stock USING (SELECT stock.id) d ON true WHEN MATCHED THEN DELETE
--> ERROR 42P01: missing FROM-clause entry for table "stock"
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE
--> ERROR 42712: table name "stock" specified more than once
MERGE INTO stock USING delivery d ON d.n WHEN MATCHED THEN DELETE
--> ERROR 42804: argument of JOIN/ON must be type boolean, not type integer
WITH w AS (MERGE INTO stock USING delivery ON true WHEN MATCHED THEN DELETE) SELECT 1
--> ERROR 0A000: MERGE in a WITH query is not supported
COPY (MERGE INTO stock USING delivery ON true WHEN MATCHED THEN DELETE) TO STDOUT
--> ERROR 0A000: MERGE in COPY is not supported
CREATE VIEW stock_view AS SELECT id FROM stock
--> CREATE VIEW
MERGE INTO stock_view USING delivery ON true WHEN MATCHED THEN DELETE
--> ERROR 0A000: DELETE on view "stock_view" is not supported

-- These forms are new in PostgreSQL 17.
MERGE INTO stock USING delivery d ON true WHEN MATCHED THEN DELETE RETURNING *
--> ERROR 0A000: MERGE with RETURNING is not supported
MERGE INTO stock USING delivery d ON true WHEN NOT MATCHED BY SOURCE THEN DELETE
--> ERROR 0A000: WHEN NOT MATCHED BY SOURCE is not supported
