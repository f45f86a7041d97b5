# A large `NOTIFY` delayed all others

**Symptom.** Found by a model in a code review. With 400 listeners, a commit of 100,000 notifications delayed an unrelated `NOTIFY` by 1.4 s.

**Cause.** Each notification visited each listener of its channel, under the node's one mutex.

**Fix.** Once all listeners of a channel are pending, the further notifications of that commit or poll only join the inbox.

**Test.** `TestBatchOfEntriesVisitsListenersOnce`.
