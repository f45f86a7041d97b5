# A reference PostgreSQL server could lose its port before it started

**Found by** a run of `.ci/run`, in which `TestScriptsOnPostgres` failed with `Address already in use`.

**Cause.** The launcher asked the kernel for a free port and released it. A concurrent test could get the same port before PostgreSQL had bound it.

**Fix.** The launcher leaves a connection of that port in `TIME_WAIT`, so the kernel does not assign it, while PostgreSQL can still bind it. Repeating the start was rejected:
the launcher would first try to log in to the other test's listener.

**Test.** `TestReservedPortIsAssignedToNoOtherListener`.
