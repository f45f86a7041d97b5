# Escrow updates ignored the disk reserve

**Symptom.** Found by a model testing storage.
`SET version = version + 1, body = ...` was never refused. The disk filled, and the node could not restart.

**Cause.** `isGrowth` exempted every delta, although a delta can assign up to 2 KiB.

**Fix.** A delta with assignments is growth. One that only adds to integers still continues on a full disk.

**Test.** `TestFullDiskRefusesAnEscrowUpdateWithAnAssignment`.
