# Long keys made a bulk commit as large as its rows

**Found by** a model that tested 0.4.0, as a lead. Another repeated it on six processes that shared three cores.

**How it showed.** One insert of 28,000 keys of 4 KB took 16 s and caused two elections. One of 36,000 got `54000`, at 134 MB instead of the documented 6 GB.

**Cause.** A chunk ended at 1,280 bytes, so each long key was a chunk of its own. The commit lists the first key of every chunk in one log entry, which so had all the keys.

**Fix.** A chunk ends only once its keys and values have 48 times the size of its first key, which is the ratio of the two limits. Keys of up to 128 bytes keep their small chunks, which fit in the page cache,
until a run has 8 MiB of first keys. The two inserts took 2.3 and 3.2 s, without an election. Each figure is from one run.

**Cost.** Until a replica has rewritten such rows, a read of one decodes up to 48 changes.

**Test.** `TestRunListsAFractionOfItsKeys`.
