# Notifications of one node left the order of their commits

**Symptom.** Found by a model that tested the connectors of 0.4.0. A region-durable transaction notified `paid`. Another read that, and notified `shipped`. The listener got `shipped` first.

**Cause.** Notifications entered the outbox when their commit returned. A region-durable commit is visible a round trip earlier.

**Fix.** A finished commit is held until each notifying commit that overlapped it has finished, and they are published by commit timestamp.
The order in which commits begin would be simpler, but an update can take its lock within the commit.

**Cost.** A slow notifying commit delays the node's later notifications, but not their commits. Once 32 MiB wait, its listeners fail instead.

**Tests.** `TestNotificationsKeepTheOrderOfCommits`, `TestStalledCommitBoundsHeldNotifications`.
