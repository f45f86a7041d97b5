# A void parameter shifted named arguments

Found by a model testing 50276263, which caused it. `make_interval($1, days => 2)` with a `void` parameter returned 14 days instead of 2.

**Cause.** The `void` parameters that JDBC sends for a callable statement's results were removed after the named arguments had got their positions.

**Fix.** A positional one is dropped as it is bound. A named one stays, and gives `42883` as in PostgreSQL. No other code removes arguments.

**Test.** `TestVoidParameterDoesNotShiftNamedArguments`.
