# One start from an older copy made the majority check reject the current disk

**Symptom.** Found by a model testing the [persistent marker](persistent-marker.md), which caused it. With one voter lost, another started from an older copy, which never voted.
Its current directory was then refused too, with `--disk-check majority`.

**Cause.** An older log reuses the numbers of the lost frames, so its start saved the highest possible number as its verdict. All copies of the disk share that file.

**Fix.** The file also holds the process that wrote the frame. A start compares it with the log's ancestry, as a progress observer does, so an older log stays exposed however far it grows,
and leaves the file alone. It still saves the verdict if one of its members may vote, after 32 unconfirmed starts, or if only a marker in shared memory exposed it.

**Cost.** Four more bytes in a file that no release has written.

**What remains.** If the older copy runs beside another voter until its log is longer than the current one, that voter takes the current disk for the older one, and the group stays unavailable.
The first version of the test showed this; it now keeps that voter down.

**Test.** `TestMajorityCheckAcceptsTheCurrentDiskAfterAStartFromAnOlderCopy`.

**Later.** [Confirmed processes](../design/confirmed-processes.md) replaced this mechanism and its tests.
