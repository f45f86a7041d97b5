# A plan called rows lost that a surviving voter had in its log

**Found by** a model testing reboots beside a lost voter.

**How it showed.** The only surviving voter of an unexported group had restarted, and so had applied none of its log. The plan said `no copy`, `its rows are lost`.
The recovery itself kept the rows: it applies that log after the fence, and plans again.

**Fix.** The plan names the voter with the unapplied log. Its timestamp is known only after the fence, since a plan changes no replica.

**Test.** `TestS20RecoveryKeepsACommitThatOnlyAnUnappliedLogHas`.

## Not a bug: entries of an earlier term are omitted

If a survivor knows of a leader of which no surviving voter has an entry, no voter applies the end of its log, although that may have an acknowledged commit.
This section is from reading the code. Two histories leave the same survivors:

1. Voter S leads, replicates entry e, acknowledges it, and restarts without its commit index. The next leader keeps e.
2. S leads, appends e alone, and restarts. The next leader overwrites e, and the client is told that its transaction has aborted.

Applying e would commit an aborted transaction in history 2, and nothing would report that. Omitting it loses a commit in history 1, but one above the printed timestamp, which
counts only applied entries. A commit that a witness has is replayed from there, so no global or region-durable commit is affected.
