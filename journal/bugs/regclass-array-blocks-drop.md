# A `regclass[]` literal blocked a drop

Found by a model testing 28cd9f6. `DROP TABLE` got `2BP01` if a view named the table in `'{notes}'::regclass[]`. PostgreSQL records no dependency there.

**Cause.** The literal was stored as an `ARRAY[...]` of scalar literals, and each of those is a dependency.

**Fix.** It stays one literal, with OIDs as elements. The catalog prints their current names.

**Elsewhere.** Defaults and checks blocked `DROP SEQUENCE` likewise. An array with several dimensions or another lower bound was stored by name, and broke at a rename.

**Test.** `default_literals.sql`, recorded from PostgreSQL 15.
