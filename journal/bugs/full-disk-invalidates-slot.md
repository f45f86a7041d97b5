# One full disk invalidated a slot

**Found by** a model that reviewed the fix for [deletions on a full disk](wide-rows-exhaust-voters.md).

**How it showed.** One of three nodes reached its disk's reserve. A slot that lagged by 2 MB became `lost`, although two voters had its changes.

**Cause.** Invalidating the feed was a node's only way to release its changes.

**Fix.** The node first asks the other voters of each group with unconfirmed changes. If a majority of the voters has disk space and can serve the oldest of those changes, it discards its own
copy. Readers already moved on from a replica that lacks their position. A node publishes its lack of space before it asks, so two full nodes never rely on each other.
A replica that has discarded changes still delays its group's retirement, which would otherwise hide the gap.

**Test.** `TestSlotOutlastsAFullDiskWhileAMajorityHasItsChanges`, with one full disk, two at once, and two in turn.

**Cost.** Until the consumer confirms them, those changes have one copy less, and a voter that is rebuilt from that node lacks them too. If no copy remains, the consumer gets `55000`.
