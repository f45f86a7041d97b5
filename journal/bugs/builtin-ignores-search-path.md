# A built-in function ignores its position in the search path

**Found by** a model, while it wrote the expected failures for [falsely immutable indexes](index-outlives-its-expression.md).

**How it showed.** With `search_path = other, pg_catalog`, `abs(-1)` calls the built-in function although `other.abs(int)` exists. By PostgreSQL's documented rule the earlier schema wins; no server was compared.

**Cause,** by reading. `selectRoutine` lets a built-in function hide each routine with the same argument types, without consulting the search path.

**Open.** No fix has been tried. One must keep stored expressions bound, in which an unqualified name means the built-in function. The expected failure is `TestSearchPathStillGivesTheBuiltinOfTheSameSignature`.
