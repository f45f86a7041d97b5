# The catalog misreported extensions and operator classes

Found by a model running applications. `drizzle-kit pull` wrote a schema with the class `default_ops`, which neither system accepts. `CREATE EXTENSION pgcrypto` succeeded, but
`pg_extension` stayed empty and `digest` was `42883`. Adding an existing key was `42710` instead of `42P07`, and `pg_stats` was `42P01` instead of `0A000`.

**Operator classes.** The catalog has PostgreSQL's B-tree classes. An index stores a class that is not its type's default, so dumps keep `text_pattern_ops`. Older indexes have lost theirs.

**Extensions.** The database's descriptor records them. Like default privileges, that change conflicts with no running transaction.

| Decision | Alternative | Why |
| --- | --- | --- |
| The functions exist without the extension | Resolve them through the search path | Stored defaults of earlier releases call them without any record. Plans would also depend on one more descriptor |
| Dumps qualify each call, by its location in the syntax tree | A pattern on the text, as for `gateway_region()` | `FROM users digest(a)` looks like a call |
| bcrypt is written on `x/crypto/blowfish` | `x/crypto/bcrypt` | That accepts no salt, which `crypt` needs, and cannot be cancelled |
| `pgp_*` is `0A000` | `x/crypto/openpgp` | That package is deprecated and unmaintained |
| `plpgsql` stays a notice, outside `pg_extension` | `0A000` | Every schema file of Rails names it, and it has no function to call |

**Tests.** `extensions.sql` and `operator_classes.sql`, recorded from PostgreSQL 15; `TestDumpKeepsExtensionsAndOperatorClasses`. The function fuzzer found no difference in 5,000 calls.
