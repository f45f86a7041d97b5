# A foreign key check depended on key order

Found by a model testing a552651. `DELETE FROM users` got `23503` if a document's reviewer (`NO ACTION`) had a lower key than its owner (`CASCADE`). PostgreSQL and e00228e accepted it.

**Cause.** Events follow the scan, which is in key order here and in physical order in PostgreSQL.

**Fix.** Each event knows the rows that led to it. If a check and a change of one child descend from two rows of one scan, the check runs after the changes.
Checking everything last, as e00228e did, would again delete rows that PostgreSQL protects in every order.

**Elsewhere.** The same holds for `RESTRICT`, and for parents that a cascade deletes.

**Test.** `dml/testdata/portable/action_order.sql`. `TestLargeMutationsStayWithinTheMemoryBudget` expected a refusal that followed from row order. It now expects success there, and a refusal where an orphan would remain.

**Cost.** A statement that PostgreSQL refuses only in some physical orders succeeds, even under `RESTRICT`. A postponed check searches the child table again.
