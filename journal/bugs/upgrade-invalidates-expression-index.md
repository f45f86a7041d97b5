# An upgrade invalidated expression indexes

**Symptom.** Found by a model testing upgrades. An index that 0.2.0 had built on `lower(name COLLATE "C")` missed its row, and accepted a duplicate.

**Cause.** Fixes changed the results of immutable expressions, and nothing recorded which release had computed an index's entries.

**Fix.** An index with an expression or a predicate records `schema.CurrentEvaluationVersion`. Queries ignore one with a lower version, and a node
that sees one repairs it in the background, with the passes of a recovery. Writes to a unique one wait. That also covers restored backups. Rows that
become duplicates are kept, and the log counts them. A list of the changed functions would spare most indexes, but one omission would bring the bug back.

**Elsewhere.** Generated columns keep their stored values, and checks are not validated again, as in PostgreSQL. The changelog lists those cases.

**Cost.** Once after an upgrade, each node with clients scans these indexes and their tables, which needs all their regions. Until then queries use other
plans, and a write to a unique one gets `58R01` after `unavailable_timeout`. The duration was not measured.
[Reachable regions and backups](index-upgrade-blocks-healthy-regions.md) do not wait for a region that is down.

**Tests.** `TestOutdatedIndexesAreUpgraded`, `TestIndexUpgradeKeepsRowsThatBecomeDuplicates`.
