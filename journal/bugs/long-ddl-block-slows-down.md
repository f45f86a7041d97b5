# A long block of schema changes slowed down

Found by a model testing clients. After about 370 `ADD COLUMN` statements in a block, each took over a second.

**Cause.** The versions of the table's descriptor exceeded the transaction's memory budget, and moved to its temporary store. That appends each version of a key with a merge,
and Pebble's default merger copies the whole value for every older operand.

**Fix.** A merger that collects the operands and joins them once. On a single node of a shared machine, statement 400 took 0.02 s instead of 0.5 s, and statement 1,000 took 0.12 s.

**Elsewhere.** Any bulk transaction that writes one row many times had the same cost.

**Remaining.** A read still decodes all versions of its key, which savepoints and cursors may need.

**Test.** `TestScratchReadsManyAppendsWithLinearAllocation`.
