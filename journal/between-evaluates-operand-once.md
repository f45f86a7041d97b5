# Open: `BETWEEN` evaluates a volatile operand once

Found by a model comparing queries with PostgreSQL 15. `nextval('s') BETWEEN 1 AND 1` is true and draws one value. PostgreSQL draws two and returns false.

**Cause.** `bindBetween` shares the operand between both comparisons, where PostgreSQL copies the expression. No fix has been attempted.

**Test.** `between-evaluates-operand-once.py`.
