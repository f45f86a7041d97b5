# An argument of `EXECUTE` lost its writes

Found by a model that listed the callers of `DiscardTxn` in 5dae3ed3. `EXECUTE query (log_event(1))` succeeded and stored no event, if a function of the
prepared query had changed from volatile to stable since its last run. For a plain query it failed with `25006`.

**Cause.** The arguments ran as a statement of their own, which began as the prepared statement was predicted to. After a wrong prediction, the executor discarded the
transaction and began another. A restart of the second statement kept the writes of the first, and then evaluated the arguments again.

**Fix.** `Executor.Open` adds the effects of the arguments to those of the plan, and evaluates them once the statement has begun for good.

**Tests.** `TestArgumentOfExecuteIsAPartOfItsStatement`, and two statements of `TestRestartAtEachReadChangesNoResult`.
