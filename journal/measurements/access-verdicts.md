# Verdicts on the known bugs of access and secrets

A model judged each entry by a test where one is named, and otherwise by reading.

| Id | Claim | Verdict | Evidence or test |
| --- | --- | --- | --- |
| J42, K31 | A cut-off node accepts a dropped role for `max_login_staleness` | By design | It cannot learn of the change, and the setting is the bound. `TestCutOffNodeStopsTrustingItsRolesOverHTTP`. `/metrics` keeps its documented exemption |
| J43 | An earlier clock extends that bound | Bug over HTTP, fixed | Without the fix the status page was served 2 minutes into a bound of 1. A SQL login still succeeds, and its queries get `58R01`. `TestEarlierClockGivesNoAccessToADroppedRole`. Refusing that login was tried: three tests of S24 need the session. Cost: a rebooted, cut-off minority serves no status page |
| J44 | Clients are accepted before `init` sets the password of `root` | True, but crosses no boundary | With certificates a role without a password cannot log in. Without them, whoever reaches a node can also call `init` itself. `TestBootstrapSetsThePasswordAfterASchemaChange` |
| J45 | Requests for one costly verifier delay the logins of others | Bug, fixed | They take one turn together. `TestRequestsForOneVerifierTakeOneTurn`. They can still keep one processor busy |
| J46 | Keys of a table with `read_replicas = 0` reach other regions | [Fixed for checkpoints](../bugs/unreplicated-keys-leave-region.md), open for ranges and backups | A split alone took none there, but the move of a range does. Every node routes by those keys. `TestRangeBoundaryStillTakesAnUnreplicatedKeyToAnotherRegion` |
| K29 | A backup's secrets stay on every disk | Bug, [fixed](../bugs/backup-secrets-stay-on-disks.md) | `TestSecretsOfEndedJobsAreOnNoDisk` |
| K30 | A receipt takes unreplicated rows to other regions | Bug, [fixed](../bugs/receipt-exports-unreplicated-rows.md) | `TestReceiptTakesNoUnreplicatedRowToAnotherRegion` |
| K32 | Replicas trust the keys in a peer's request | By design | A peer has a node's certificate, and may lead a group or read any row anyway |
| K33 | An archive has the rows of temporary tables | [Fixed](../bugs/archive-has-temporary-rows.md) | A stream filters by key, without the schema of each commit. `TestArchiveHasNoTemporaryRows` |
| K34 | A restore does not detect an altered `plan` | No bug | It never reads that file, and the job that does authenticates it. `TestDamagedFileIsRefusedByNameBeforeAnythingIsVisible` has every other file |
| K35 | Logins and `Parse` bypass admission control | True; no server fault shown | `MaxHandshakes` bounds logins, and a server derives no key in SCRAM. In [the one collapse](fault-simulation.md#logins-after-a-long-outage) the servers were healthy, and shared three cores with the driver. Not measured again |
