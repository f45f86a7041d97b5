# A `regclass` literal outlived its index

Found by a model testing [view bindings](rename-rebinds-view-reference.md). After an index was dropped and created again, a view with `'t_index'::regclass` found no row.

**Cause.** The literal is stored as an OID, but a drop looked only for the dependents of tables, views and sequences.

**Fix.** Dropping an index, alone or with its constraint, column or table, needs `CASCADE` if a view, default or check names it, as in PostgreSQL. The stored text is searched,
so existing views need no change. `pg_depend` lists a view's dependency, from which `pg_dump` derives its order.

**Elsewhere.** Index expressions and generated columns cannot hold such a literal. A `regclass[]` literal is no dependency in PostgreSQL either.

**Cost.** A drop scans the catalog for each index, not measured. **Test.** `index_dependencies.sql`, recorded from PostgreSQL 15.
