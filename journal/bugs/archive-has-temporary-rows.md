# An archive contained the rows of temporary tables

**Symptom.** Suspected by a model that read the code, and then reproduced. The change files of an archive had the rows of temporary tables, although no base backup has them and no restore shows them.

**Cause.** A stream selects its changes by key, and has no catalog for the time of each commit.

**Fix.** The `StorageID` of a temporary table lies in a range of its own, so its keys identify it. Earlier releases treat that number as opaque, but the tables that they create are still archived.

**Test.** `TestArchiveHasNoTemporaryRows`.
