# `COPY` of a query that writes starved

**Symptom.** Found by a model. `COPY (SELECT place_order(1)) TO STDOUT` restarted until its timeout, if the function read a busy row, wrote, and read another region. Without `COPY` it took 0.5 to 0.7 s.

**Cause.** Each attempt prepares the inner query anew, and its syntax predicts that it only reads. Once the plan showed otherwise, the executor discarded the transaction, and with it the history that makes a retry lock its reads.

**Fix.** The outer statement remembers the effects of a mispredicted inner plan. That applies to every query within a utility statement.

**Test.** `TestCopyOfWritingQueryDoesNotStarve`.
