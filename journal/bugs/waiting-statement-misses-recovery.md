# A waiting statement missed the recovery of its region

**Found by** a model testing the operator's tools.

**How it showed.** Queries, an insert and a backup began while a region was lost. It served again 11 s later. They still waited for their whole
`unavailable_timeout`, 45 s or a minute, and failed with `58R01`. New statements succeeded meanwhile.

**Cause.** `RunCalls` in `internal/kv/router/session.go` repeats a call without a `Builder` for the same group until a node answers `NotOwner`.
A fenced or retired group has no node that could.

**Fix.** With `CallOptions.LeavesFencedGroups`, which reads set, `RunCalls` answers the repetition for a fenced regional group with `NotOwner`. The read
then waits for the new group, as one that began after the fence does. A backup starts over with a new snapshot.

**Elsewhere.** Forwarded statements and escrow holds have a `Builder`, and route each attempt anew. The calls of a commit and of a bulk write are
unchanged: an earlier attempt may have been logged, so `NotOwner`, which means that it was refused, would be wrong.

**Cost.** One lookup for each repeated read.

**Test.** `TestS20WaitingStatementContinuesAfterTheRecovery`.
