# GROUP BY did not spill groups that grew

**Symptom.** Found by a model testing SQL.
`string_agg` of 300 MB into 1,000 interleaved groups failed with `53200`.

**Cause.** Only a new group could start a spill, and only later groups spilled.

**Fix.** If a call retains its input, any row can start the spill, and later rows of the groups in memory spill too. Each such group is completed from the file
just before it is returned. The sort is stable, so the order of input is kept, and no accumulator needs an encoding.

**Test.** `TestGrowingGroupsSpill`.
