# CREATE TABLE in a block starved beside other DDL

**Symptom.** Found by a model testing SQL. `CREATE TABLE` or `CREATE VIEW` in a block made no progress while another session committed unrelated DDL.

**Cause.** The reservation of OIDs waits for the catalog lock, and so for a commit that outdates the statement's catalog. The restart discarded the OIDs, and waited again.

**Fix.** The restart keeps the unused OIDs.

**Test.** `TestCreateTableInBlockFinishesBesideOtherSchemaChanges`.
