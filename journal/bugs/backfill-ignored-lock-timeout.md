# A backfill ignored `lock_timeout`

Found by a model testing clients. An online `ADD COLUMN` waited without limit for a row that an open block had locked.

**Cause.** A job's transactions ran with default statement options.

**Fix.** Each batch, forwarded or not, and each transaction that edits the catalog uses the statement's `lock_timeout`. The change is then rolled back.

**Test.** `TestBackfillObeysLockTimeout`.
