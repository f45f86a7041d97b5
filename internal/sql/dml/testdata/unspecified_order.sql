-- An upsert reads its input ahead, so the update that feeds it has changed both rows by its first write.
CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0), (2, 0)
--> CREATE TABLE
WITH updated AS (UPDATE counters SET n = 1 RETURNING id) INSERT INTO counters SELECT id + 1, 2 FROM updated ON CONFLICT (id) DO UPDATE SET n = excluded.n
--> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
