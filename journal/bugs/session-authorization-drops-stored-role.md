# `RESET SESSION AUTHORIZATION` dropped a stored role

Suspected by a model, and confirmed against PostgreSQL 15. After `ALTER ROLE ... SET role = clerk`, the statement made the login role the current user.

**Cause.** It implied `SET ROLE NONE`. In PostgreSQL it implies `RESET ROLE`.

**Fix** (e68c6cb). It resets `role` too.

**Other places.** `set_config` with NULL shares the code. `DISCARD ALL` was right.

**Test.** `TestResetSessionAuthorizationRestoresStoredRole`.
