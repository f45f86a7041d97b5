# `region_from` refused valid statements

Reported as SQL scripts. A child that preceded its parent in one `INSERT` failed with `23503`, and so did replacing a parent in another region.
An upsert of a child failed with `23505` if the statement had moved its parent.

**Cause.** Only an update of the parent moved children, and only at the end of the statement. The upsert searched just the parent's new region.

**Fix.** Before a missing parent is reported, a child whose region the client did not name moves to a parent in another region (`dml/late_parent.go`).
While moves are pending, an upsert searches every region.

**Elsewhere.** A plain insert of a duplicate is caught when the old child moves. `COPY` has the same fix.

**Test.** `internal/sql/dml/testdata/portable/late_parents.sql`.
