# A role's code ran with another role's privileges

A model that tested 0.4.0 found the first five ways, and the model that fixed them found the others by reading. In several, an ordinary role became a superuser.

| Way | Cause | Fix |
| --- | --- | --- |
| An overload captured a built-in call in a `RETURN` or `BEGIN ATOMIC` body | Built-in names are stored unqualified, and the body searched the caller's path. So did `LIKE` and `ALTER TYPE` | `Environment.HasBoundCalls` |
| A refresh queued a deferred trigger, which fired at the superuser's commit | Only temporary tables looked at the restriction | `Context.CheckUnrestricted`, also for `LISTEN` and `UNLISTEN` |
| A parent's owner added a check to a superuser's partition | No check of the partition's owner | PostgreSQL's checks. `DETACH` needs only the parent |
| A row filter cast to a domain, whose check ran as the consumer | Only direct calls were refused | Such a cast is refused. A decoder checks no domain, since a check can be added later |
| An imported snapshot had revoked privileges in its first statement | A first statement's snapshot counted as fresh | It applies the current privileges too |
| Row expiry ran an inherited trigger as the partition's owner | The session was that of the partition | `Catalog.GetExpressionRole`, also for backfills, index upgrades and recoveries |
| A subscription ran a table's triggers, defaults and checks as its superuser | As in PostgreSQL 15 | `Executor.ConfineRoutines`. PostgreSQL 16 also switches to the owner |
| A superuser's `SELECT` ran the function of a generated region | The reader computes the home of a key | `Host.DropPrivilegesTo`, also for a writer's conversions during a schema change |

**Tests.** `privileges.sql`, `sql/access_test.go`, and `privilege_test.go` in `expiry` and `subscription`. The writer's conversions have none. `security_fixes.sql` tests the behaviour that
PostgreSQL's published security fixes established, for the features that exist here. It already passed before these changes.

**Rejected.** Switching the role around each statement of a subscription: a replay repeats earlier statements, and deferred triggers fire at the commit. The switch is at the call.

**Cost.** A subscribed table's trigger needs its owner's privileges for what it writes. A stored row filter no longer fails on a value outside its domain.

**The first fix of subscriptions was incomplete.** A model that reviewed it found that a default `setval(...)`, or one that calls a function without `EXECUTE`, still had the
superuser's privileges: only the body of a routine was confined. `Executor.ConfineWrite` now switches the role after the plan's privilege checks, for the execution of a change, a `COPY` and the
triggers of a `TRUNCATE`. That is below the replay, and a deferred trigger still switches at its call. Tests: `TestBuiltinFunctionsOfATableRunAsItsOwner` and `TestDefaultNeedsThePrivilegesOfTheTablesOwner`.
Cost: the owner needs the privileges for its defaults.

**So was the second.** The same model found that a write through a partitioned table had one role, so one partition's checks ran as the unrelated owner of another. `Host.ConfineToTable` now switches
for each row's checks, generated columns, index expressions, partition keys and trigger conditions, if the partition's role differs. Test: `TestCodeOfEachPartitionRunsAsItsOwner`.

**The fix of row expiry caused a regression.** The same model found that a partition's rows never expired if the parent's owner lacked `USAGE` on the partition's schema, because the `DELETE`
resolved its target by name as that role. `Environment.AuthorizedTarget` exempts that one name. Test: `TestExpiryNeedsNoUsageOnThePartitionsSchema`.

**So did the check of a partition's owner.** It refused every expression or predicate in an index of the parent if a partition had an unrelated owner. It now refuses only those with a routine or
a domain. Test: `TestIndexOfBuiltinFunctionsNeedsNoPrivilegeOnAPartition`.

**So did the check of `EXECUTE`.** `CREATE TABLE AS` and a refresh checked the query's domain values again, and so gave `42501` without `EXECUTE` on a function of that check. PostgreSQL does not
repeat it, and `dml.NewQueryLoader` no longer does. Test: `domain_copy.sql`.

**As in PostgreSQL 15.** A writer runs the table's triggers as itself, including the `AFTER` triggers of a cascade. Row expiry is such a writer.
