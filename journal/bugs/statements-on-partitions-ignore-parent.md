# `ONLY` destroyed the data of partitions, and an upsert swapped their columns

Found by models that tested 0.4.0, with PostgreSQL's regression files and by loading data.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| `TRUNCATE ONLY` and `ALTER TABLE ONLY` emptied or changed the partitions | The keyword was never read. They now fail or leave the partitions alone, as in PostgreSQL | `partition_only.sql` |
| `ON CONFLICT DO UPDATE` stored values in other columns | `excluded.*` was read in the partition's column order. It now has the parent's | `partition_upsert.sql` |
| A false `23503` for a row that changed both its partition and its parent's region | The insert took the old region for an explicit one | `partition_region.sql` |
| `ENABLE TRIGGER`, `SET DEFAULT` and `DROP NOT NULL` skipped a partition that differed, if the parent needed no change. Found by the model that fixed the others | Partitions received only the difference between the parent's descriptors. These commands now always apply | `partition_only.sql` |
| `COPY` named a valid line for a duplicate key | Each partition counted its own rows. A batch now has an offset | `loader_test.go` |
