# A restored dump sold one region's stock everywhere

**Symptom.** Found by a model that tested 0.4.0 as a user. After `pg_dump | psql` into regionsql, a `BEGIN ATOMIC` or `RETURN` body and a trigger's `WHEN` had the name of one region instead of `gateway_region()`.
In PostgreSQL, a quoted body that called it failed with `42883`.

**Cause.** The dump spells the call as a constant with a comment. Each statement that stores an expression had to read that comment, and only defaults, checks and views did. Quoted bodies were dumped unchanged.

**Fix.** The parser reads the hint as the call, so no statement can miss it. A dump also has the hint in quoted bodies, and `CREATE FUNCTION` stores the call again.

**Cost.** One search for a substring in each parsed text. Release 0.4.0 reads the hint in a quoted body as a constant, so a dump for it needs `regionsql.dump_locality = on`.

**Test.** `TestDumpKeepsGatewayRegion`.
