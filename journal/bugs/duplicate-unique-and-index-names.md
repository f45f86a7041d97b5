# Generated indexes differed from PostgreSQL's

Found by a model testing clients. `DROP INDEX t_b_idx` failed for an index on `(b::text)`, and a column stayed unique after its named constraint was dropped.

**Cause.** Only a function call gave its name to an index. Equal keys of a `CREATE TABLE` were merged only if the later one had no name.

**Fix.** An expression has the name of its output column, and repeated names are numbered. Equal keys are merged before they are added, and keep the first name.

**Elsewhere.** `ADD COLUMN` merges the keys of its column. The keys that `LIKE` copies are no longer merged with the others, as in PostgreSQL.

**Cost.** Existing indexes keep their names, so a script that relies on an old generated name needs the new one on a new database.

**Test.** `generated_names.sql`, recorded from PostgreSQL 15.
