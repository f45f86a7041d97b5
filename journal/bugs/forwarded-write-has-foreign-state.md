# A forwarded write saw the state of another connection

Found by a model testing 5dae3ed3. After one client's function had set `app.actor`, another client's default read that setting as `''` instead of NULL.
`pg_listening_channels()` in a stable function returned no row.

**Cause.** A pooled worker kept the names of the custom settings that its statements had defined. A stable function hid its use of notifications from the plan, and the worker
answered from its own.

**Fix.** A worker starts each request from the shipped settings alone. It declines a statement that uses notifications, which then runs at its gateway.

**Test.** `TestForwardedWriteHasTheStateOfItsOwnConnection`.
