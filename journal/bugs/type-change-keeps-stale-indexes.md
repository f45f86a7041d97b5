# A wider type kept stale indexes and checks

Found by a model reviewing stored values. After `ALTER number TYPE bigint`, a unique index on `number << 16` missed a row and admitted a duplicate, and a `CHECK` no longer held.

**Cause.** A type with the same encoding changed only the descriptor. The values stay, but the operators do not.

**Fix.** If the base type changes, each index whose expression or predicate uses the column is rebuilt, and each such check is validated, online as usual.

**Elsewhere.** `isUniquenessImplied` assumed that an expression keeps its value unless a column is converted, and so would have checked the rebuilt index in one region only.
A column that a generated column or a view uses cannot change its type.

**Test.** `internal/sql/ddl/testdata/portable/type_changes.sql`. **Cost.** Such a change now reads every row.
