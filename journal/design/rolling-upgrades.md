# Rolling upgrades and golden formats

**Problem.** Every release up to 0.3.0 changed the protocol between nodes, so each upgrade stopped all regions, and going back needed a restore. With two fields of
`Priority.Code` swapped, all tests passed.

## One version, raised in two commits

| Option | Verdict |
| --- | --- |
| Each connection and entry carries a version into `Codec` | Not built. Entries are relayed, sideloaded and stored as bytes, so each would need its own version. A new method number or kind says the same, and costs the request path nothing. |
| One commit activates the version | Rejected. A follower can store a new regional command before it applies that commit, and then return to a binary that cannot read its log. |
| Each node's record stores its binary's version | Rejected. A restarted node runs its replicas before its admission is recorded. |
| A required version, confirmed by every member, and then the active one (S40) | Chosen. A node that fails between the commits leaves `finalize` to be repeated. |

Anonymous connections skip the handshake's check of ranges. Only a node that can read the global group refuses a joining one, so a stale peer cannot make a current node exit.

An older node could keep unknown descriptor fields, or refuse the descriptor. It refuses: a node that keeps a trigger but does not run it gives wrong answers. The tag `version`
keeps such a field from being written too early. Documents of 0.1.0, 0.2.0 and 0.3.0 with every field set showed that no release has removed one.

## Golden files

A list of samples in each package would miss new types. The test instead finds `Code` methods in the source and their types in the linker's table, and fills them by reflection.
It takes 1 s, plus 3 s to link. A temporary overlay swapped each pair of statements within every run of consecutive coding statements: the test detected all 1,734 swaps.

The first sampler took every integer type with two constants for an enumeration. A new constant of `kv.NodeID` then changed about 90 entries, so identifiers are exempt.

Protobuf replaced gob in recovery, and the positional messages of server, placement and sessions. Their conversion functions are about twice as long as the `Code` methods
were. Topology records, replication's control messages and the messages of session locks and notifications are still positional, and health and status reports JSON.

## Measurements

`go test ./test/upgrade -full -checkout-rate 100`: five regions of three nodes on 12 reserved cores of a machine that ran other work, one run. It has 47 restarts with no pause between them,
a kill, and index builds without pause during a third of its 155 s. No operation of the shop failed, and both checkers passed. **The latency objective was missed** in 39 of 61 rows:
the p99 of local checkouts was 65 to 77 ms, of cross-region checkouts 0.9 to 1.4 s, and of product pages 36 to 39 ms.

The guess was that restarts caused it. A second run separated the phases. The objective allows 1% of operations above its limit:

| Phase | Product pages over 5 ms | Local checkouts over 25 ms |
| --- | --- | --- |
| 20 s without a change | 0.8% of 9,062 | 0.9% of 1,522 |
| 15 restarts in 47 s | 0.5% of 22,070 | 0.9% of 3,791 |
| 20 s of `DROP INDEX` and `CREATE INDEX` | 7.6% of 10,474 | 8.3% of 1,862 |

So the schema changes cause the miss of these two operations. No product page took over 65 ms then, which fits a wait until each new schema version is settled (S6); that was not traced.
