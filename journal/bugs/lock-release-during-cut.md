# Locks released during a cut stayed for 45 s

Found by a model testing clients. A `ROLLBACK` in a region that was cut off for 7 s left its table and advisory locks to block every region until their leases ended.

**Cause.** The session forgot its grants and made one attempt to remove them.

**Fix.** A background task retries until the grants have expired. It removes only rows with its token, since the session may have taken the lock again.

**Elsewhere.** A grant whose outcome is unknown is revoked the same way.

**Test.** `TestLocksReleasedDuringACutAreFreeAfterIt`.
