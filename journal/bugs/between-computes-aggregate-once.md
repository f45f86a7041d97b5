# Open: `BETWEEN` computes an aggregate with a volatile argument once

Found by a model fixing [volatile operands](between-evaluates-operand-once.md). `SELECT max(nextval('s')) BETWEEN 1 AND 1` is true. PostgreSQL 15 computes the aggregate for each
comparison, and returns false.

**Cause.** The operand is a reference to the aggregate's result, which is not volatile, so the comparisons share it. No fix has been attempted.

**Test.** [between-computes-aggregate-once.py](../../test/knownissues/testdata/clients/between-computes-aggregate-once.py).
