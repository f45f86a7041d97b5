# An abandoned online change outlasted a cut

**Symptom.** Found by a model testing schema changes. A region was cut off while it built a unique index. Two minutes later the unfinished index still failed every insert elsewhere.

**Cause.** The collector claimed garbage rows and heartbeat rows together, and stopped at the first error: dropped data in the cut-off region.
The heartbeat row then expired together with the same garbage again.

**Fix.** Each kind of row has its own collector, and the rows of one claim are processed concurrently, so none is skipped.

**Test.** `TestUnreachableGarbageDelaysNoSchemaChange`.
