# A schema that the search path named twice made its functions ambiguous

**Symptom.** Found by a model while it fixed another bug. After `SET search_path = public, public`, each unqualified call of a function of that schema got `42725`.

**Cause.** The resolver listed the schema once for each entry, and so each overload twice.

**Fix.** It lists each schema once, as PostgreSQL does.

**Test.** `repeated_schema.sql`.
