# `init` skipped the root password

**Symptom.** Found by a model reading the code. Nodes accept clients just before `init` sets the password, and nodes without certificates trust a role
that has none. If a client changed the schema in between, `init` succeeded and `root` stayed without a password.

**Cause.** `Engine.Bootstrap` took any schema version but 0 to mean that it had already run.

**Fix.** It looks at the role: it sets a missing password, accepts the same one, and fails `init` if there is another.

**Test.** `TestBootstrapSetsThePasswordAfterASchemaChange`.
