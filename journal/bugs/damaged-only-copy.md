# A single node continued on a damaged log or manifest

Found by a model testing storage, in two forms.

- With the last block of its log overwritten, a single node served 161 of 200 acknowledged rows, without a warning.
- With one bit flipped in the last record of Pebble's manifest, it deleted the table file that held its rows, and then answered only `58R01`.

## Cause

Both readers take a damaged tail for an incomplete write. In a cluster the peers notice the loss. An only voter has none, and `--single-node` did not even have a marker.

## Fix

Before an only voter opens its store or log, it reads both without changing them. It exits if the marker of that disk names a later frame, or if a group's checkpoint
lies before or after the entries of the log. A single node now has a marker.

Refusing every invalid manifest record was rejected, since a power loss can leave one. Comparing the marker's process was not enough: a deleted segment takes the record
of that process with it. So the marker now also holds 31 bits of the disk's identity.

The same check finds a deleted segment, a deleted manifest pointer and an emptied store.

After a reboot there is no marker, and a model testing that fix lost commits again. So a frame with entries of an only voter is now followed by a second synced write,
of its number to `wal/end`, before anything in it is acknowledged. Sharing one sync was rejected: a power loss could then keep the number without the frame.

## Test and cost

`TestOnlyVoterWithDamagedSyncedDataExitsAndChangesNothing`, which also recovers from torn tails. An only voter reads its log twice at a start. Starting one from an older
copy at the same path needs the marker deleted. Each of its commits takes two syncs instead of one. Groups with several voters pay nothing.
