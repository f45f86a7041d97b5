# A table above 6 GB could not move in

**Symptom.** Found by a model that reviewed 0.4.0. The initial copy of a table was one transaction, which fails with `54000`.

**Fix.** [The copy commits in parts](../design/subscription-apply.md#the-initial-copy). The first table is also locked before the other tables catch up with the snapshot, so frequent truncations on the publisher are less likely to make the copy start again.

**Cost.** The progress row has a new column. An interrupted copy starts again from an empty table.

**Test.** `TestCopyInPartsStartsAgain`, with parts of 64 KB. No table of 6 GB was copied.
