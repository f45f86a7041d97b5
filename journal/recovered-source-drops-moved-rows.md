# After two moves and two lost regions, a recovery drops rows that a healthy region has

**Found by** a model testing the [fix for two moves](two-moves-undo-healthy-deletes.md).

**How it shows.** A table with `read_replicas = 0` moved from us-east to us-west and on to eu-west. Both were lost within a minute. With us-west recovered first,
the table had 0 of its 30 rows, although us-east still stored them and the plan said that it keeps those. In the opposite order it had all 30.

**Cause.** `ListCompleteSpans` takes every group with a quorum as complete. That is false for one that a recovery has rebuilt without the intermediate index.
`applyRewrites` then drops the rows of the first source as deleted. For the same reason the line `may lack rows that an ALTER TABLE moved` is not printed.

**Still open.** A fix must know through which timestamp a rebuilt group is complete, or distrust one that was rebuilt after the later rewrite.

**Test.** `test/knownissues/testdata/regions/recovered-source-drops-moved-rows.py`, an expected failure.
