# An escrow assignment stored an oversized row

**Symptom.** Found by a model testing the core. `SET version = version + 1, note = ...` took a row past 16 MiB, and no later backup could be restored.

**Cause.** The gateway admits 2 KiB of assignments without knowing the row's size, and a restore applied the limit to rows that were already stored.

**Fix.** The leader grants no hold on a row of over 12.5 MiB, which leaves room for concurrent assignments of all 1,600 columns. The update then locks
exclusively, and that path checks the size. A preceding lock cannot store such a row beside holds. A restore accepts the oversized rows of earlier releases.

**Elsewhere.** `ADD COLUMN` with a constant default changes no stored row, so its backup restores. A later update or rewrite would store the default,
and gets `54000` if the result exceeds the limit, as documented.

**Cost.** Updates of a row of over 12.5 MiB are not concurrent.

**Tests.** `TestEscrowAssignmentRespectsTheRowLimit`, `TestOversizedRowIsRestored`.
