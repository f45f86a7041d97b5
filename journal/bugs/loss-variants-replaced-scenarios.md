# Variants had replaced the scenarios of the loss simulation

Found by a model auditing changed tests. Since 41f02d99 each seed of `TestPermanentLoss` drew direct commits, a rewrite and a lagging read replica. The original scenario of such a
seed no longer ran, and with a lagging replica the count of partial commits may go unchecked.

**Fix.** Each seed, and each test of a single scenario, runs `plain` as before that commit and `varied` as since.

**Cost.** Twice the running time.
