# Statements below 16,384 tokens bypassed the memory limit

**Symptom.** Found by a model testing SQL.
1,220 inserts of 16,000 tokens behind a lock took 3,300 MB under `GOMEMLIMIT=1500MiB`.

**Cause.** They were exempt from the budget of large trees, and parsing checked no memory.

**Fix.** A parse reserves 400 bytes per token, so from 2,622 tokens it can fail with `53200`.

**Test.** `TestMediumStatementIsRefusedBeyondTheMemoryLimit`.
