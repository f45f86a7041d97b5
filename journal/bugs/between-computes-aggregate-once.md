# `BETWEEN` computed an aggregate with a volatile argument once

Found by a model fixing [volatile operands](between-evaluates-operand-once.md). `SELECT max(nextval('s')) BETWEEN 1 AND 1` is true. PostgreSQL 15 computes the aggregate for each
comparison, and returns false.

**Cause.** The operand is a reference to the aggregate's result, which is not volatile, so the comparisons share it.

**Fix.** An operand is bound again if binding it met any volatile call. The exception for aggregates and window functions is deleted.

**Test.** `TestScripts/postgres/volatile_operands`, recorded from PostgreSQL 15.
