# A `DEFAULT` literal was stored with another meaning

Found by a model reviewing stored values. `interval minute DEFAULT '30'` stored zero, a `float8` default was rounded under `extra_float_digits = 0`, and
`regclass DEFAULT 'ratios'` failed once that table was renamed.

**Cause.** A bare literal is read once and stored as text with a cast. It was read without the column's interval fields, printed with the session's
float precision, and not bound to an OID as an explicit `regclass` cast is.

**Fix.** `storeDefaultLiteral` does all three.

**Other places.** Checks, views and other stored expressions also left a literal unbound if only its context made it a `regclass`, as in
`source IN ('a', 'b')`. The compiler now reports those, and they are bound too. So are [the elements of a `regclass[]` literal](regclass-array-blocks-drop.md).

**Test.** `ddl/testdata/portable/default_literals.sql`, whose output is PostgreSQL's.
