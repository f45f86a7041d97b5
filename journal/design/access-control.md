# Access control

## Privileges in an open transaction

Privileges came from the transaction's snapshot, so an open transaction outlived a `REVOKE`, and a demoted superuser could still end
other sessions. A writer failed at commit, but a reader never did.

| Option | Verdict |
| --- | --- |
| Fail the transaction with `40001` after any change of access | An unrelated `GRANT` would end every dump. Not built |
| Check a catalog that the node caches for a moment | A `REVOKE` would return before it is in force. Not built |
| Read the current schema version in each later statement, and lay its roles and privileges over the snapshot | Chosen: every check uses the one merged catalog, and the error is PostgreSQL's `42501` |

A read by key inside a block, 1,000 to a query string on one node, took 7.4 to 8.0 µs before and 8.1 to 8.7 µs after (three alternating runs on
a busy machine, with other changes of the transaction layer between the builds). The first statement pays nothing. The other price is
that a fresh statement of an open transaction now needs the read lease, as a new transaction does.

## Logins on a cut-off node

Such a node cannot know that a role was dropped. Refusing all logins would end bounded-stale reads as soon as a pool replaces its
connections, so the exposure is bounded instead: 5 minutes, where it was an hour, and a superuser can choose from 0 to an hour for a
role or database. The real hole was that the bound covered only the login. The session then read for as long as the cut lasted. Its
statements now check the bound too.

## Smaller decisions

- An owner's missing privileges are stored as `RevokedFromOwner`, so older descriptors keep their meaning. `GRANTED BY` another role is
  refused with `0A000`, as PostgreSQL 15 does.
- Besides `RESET`, a role could store `max_staleness` for itself without `allow_connection_staleness`. One rule covers stored values now:
  only a superuser stores what it could not `SET`.
- The salt shown for an unknown role came from a secret of the process, so two nodes disagreed on exactly the roles that do not exist.
  It now comes from the cluster's random identifier, which only nodes and their logs hold. Root's verifier would have changed with its password.
- The data directory loses its permissions for others. PostgreSQL refuses to start instead, which would have broken upgrades. If another
  user owns the directory, as with a mounted volume, its entries are restricted.
