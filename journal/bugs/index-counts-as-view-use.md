# `DROP COLUMN ... CASCADE` dropped unrelated views

Found by a model testing clients. A column in an index expression or predicate counted as used by every view on its table. Without `CASCADE` the drop, or a type change, was refused.

**Cause.** The binder reported the columns of the index definitions that it binds for each table.

**Fix.** It reports only those of the statement's own text. That also covers a generated region column.

**Test.** `view_bindings.sql`, recorded from PostgreSQL 15.
