# Open: a waiting statement misses the recovery of its region

**Found by** a model testing the operator's tools.

**How it showed.** Queries, an insert and a backup began while a region was lost. It served again 11 s later. They still waited for their whole
`unavailable_timeout`, 45 s or a minute, and failed with `58R01`. New statements succeeded meanwhile.

**Cause.** By the code, `RunCalls` in `internal/kv/router/session.go` repeats a call without a `Builder` for the same group until a node answers `NotOwner`.
It does not notice that the group has retired, and so has no node that could.

**Fix.** Open. `StartCalls` could answer `NotOwner` for a retired group, as it does for group 0.

**Test.** `test/knownissues/testdata/operator/waiting-statement-misses-recovery.py`, an expected failure.
