# Advisory and table locks delayed timeout errors

Found by models testing progress and clients. In a cut-off region a request took up to 9.9 s with `unavailable_timeout = '1s'`, and a held lock delayed any statement's error by 5 s.

**Cause.** Grants ran with the default timeout, and each release or revocation was synchronous.

**Fix.** Grants use the session's `unavailable_timeout`. A session waits for a release for that timeout but at least 2 s, for 1 s after a cancellation,
and not at all after a `58R01`. It must normally wait, or a `pg_try_advisory_lock` after its response could fail.

**Elsewhere.** The first fix missed the read by which `pg_try_advisory_lock` finds a lock free. A rerun on a busy machine showed it.

**Test.** `TestLocksDelayNoTimeoutInACutOffRegion`.

**Cost.** In a cut-off region, the `57014` of a lock's holder is still up to 1 s late.
