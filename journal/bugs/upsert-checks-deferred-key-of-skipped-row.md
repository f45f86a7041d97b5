# An upsert checked the deferred key of a row that it skips

Found by a model testing clients. Outside a block, `INSERT ... ON CONFLICT` got `23503` for a proposed row that conflicts, if its foreign key was deferred.

**Cause.** Such an `INSERT` assumes that its keys are free, and restarts without that assumption after any error. The mark of the assumption ended with the statement, and the
deferred checks run as another one.

**Fix.** The session keeps the mark until the end of the step.

**Elsewhere.** A plain `INSERT` of such a duplicate reported `23503` instead of `23505`.

**Cost.** An `INSERT` that does violate a deferred key runs twice. **Test.** `deferred.sql` on a cluster, recorded from PostgreSQL 15.
