# Notifications of one node left the order of their commits

**Symptom.** Found by a model that tested the connectors of 0.4.0. A region-durable transaction notified `paid`. Another read that, and notified `shipped`. The listener got `shipped` first.

**Cause.** Notifications entered the outbox when their commit returned. A region-durable commit is visible a round trip earlier.

**Fix.** Once a notifying commit is visible and waits for another region, the notifications of later commits are held until it has finished. They are published by commit timestamp.

**Failed attempt.** The first fix held them from the start of every notifying commit. A model that reviewed it showed that a commit can wait for a row lock, so one idle session withheld all notifications of a node.

**Cost.** That wait for another region delays the node's later notifications, but not their commits. Once 32 MiB wait, its listeners fail instead.

**Tests.** `TestNotificationsKeepTheOrderOfCommits`, `TestUnfinishedCommitDelaysNoNotification`, `TestStalledCommitBoundsHeldNotifications`.
