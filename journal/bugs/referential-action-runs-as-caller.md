# A referential action ran with the caller's privileges

Found by a model testing clients. A role with `REFERENCES` gave its table `DEFAULT setval(...)` and `ON DELETE SET DEFAULT`. A superuser's `DELETE` of the parent then rewound a sequence that the role could not use.

**Cause.** The child's defaults and checks were evaluated as the user of the statement.

**Fix.** While an action updates a child, the session's current user is that table's owner, as in PostgreSQL. That covers every function that checks a privilege, and `current_user`.

**Elsewhere.** `set_config('role', ...)` in such an expression would have regained the login role, and is refused. A cascading delete evaluates only immutable expressions.

**Test.** `action_owner.sql`, recorded from PostgreSQL 15.
