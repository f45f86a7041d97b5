# A block's list of row locks ignored the memory limit

Found by a model reading the code, and not shown on real processes.

**Cause.** A block records each lock that its commit verifies. `SKIP LOCKED` adds one for each row, even in a bulk transaction, and nothing counted them.

**Fix.** Each MiB of entries checks the heap, and the transaction fails with `53200` if that is full. Counting them towards the 4 MiB of a bulk transaction would free
nothing, because they cannot be spilled.

**Test.** `TestRequiredLocksObeyTheMemoryLimit`.
