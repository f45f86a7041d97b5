# A rename changed the rows of a view

Found by a model testing clients. After a rename, a view that compared `archive.orders.id` with `public.orders.id` compared a row with itself. A join of the two failed instead.

**Cause.** A rewrite of the stored text gave the table its old name as an alias, and removed the schema from its references, although another `FROM` item had that name.

**Fix.** Before any rewrite such tables get unique aliases (`ddl/view_bindings.go`). The binder reports which table each reference names, so no second name resolution can differ from it.

**Elsewhere.** Renaming an enum changed the name of an output column that was a cast to it. A `regclass` literal of an index was stored by name.
Renaming a label missed it in an array literal if it was escaped there.

**Test.** `view_bindings.sql`, recorded from PostgreSQL 15.
