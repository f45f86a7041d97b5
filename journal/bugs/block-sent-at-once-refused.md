# Some blocks that were sent at once got 53400

**Symptom.** Found by a model testing progress. A hot row refused a block in one query string if that returned 600 KB first, declared a cursor, took a session-level
advisory lock, or ended with `ROLLBACK`.

**Cause.** The exemption was a replay after the refusal, which those statements rule out, and it looked only for `COMMIT`.

**Fix.** When the transaction begins, the session scans the rest of the query string for the end of the block. `ROLLBACK` counts in both protocols.

**What remains.** A pipeline of the extended protocol still depends on the replay, because a look-ahead would delay its first statement until the client sends Sync.

**Test.** `TestHotRowRefusesNoQueryStringThatEndsItsBlock`.
