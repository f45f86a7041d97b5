# A skipped Parse replaced the unnamed statement

Found by a model testing the fixes to transactions. A pipeline's retry failed in a `SELECT`. The next Bind of the unnamed statement ran the `UPDATE` that had followed it.

**Cause.** 3d5660d undid only the changes of named statements.

**Fix.** The unnamed one is recorded too. Closing the last step's statement does not count against the retry's 16 MiB, since that step already holds it.

**Test.** `TestFailedReplayRestoresTheUnnamedStatement`.
