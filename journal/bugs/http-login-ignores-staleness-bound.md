# HTTP ignored `max_login_staleness`

Found by a model testing SQL. A cut-off node refused the SQL login of a dropped superuser, but served it `/status.json` and `/debug/pprof/heap`.

**Cause.** A session applies the bound, and HTTP authentication opens none.

**Fix.** `VerifyPassword` reads the roles again within the bound. A request names no database, so the role's setting applies, or else the lowest that a database sets.
`/metrics` keeps its documented exemption.

**Test.** `TestCutOffNodeStopsTrustingItsRolesOverHTTP`.

**Cost.** By default a cut-off node serves its status page for 5 minutes instead of an hour.
