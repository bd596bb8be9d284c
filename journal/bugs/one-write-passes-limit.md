# One revocation took an idle node past its memory limit

State: fixed. Versions 6 and 7 have it.

Found by an independent tester (a model), working on memory.

**How it showed.** A service account had 4 million expiring grants, which take 80 MB of the skeleton. Revoking one of them took a node past its limit of 1 GiB.

**Cause.** To fold one edit, the node decoded the whole record and copied it, at about 180 bytes for each link of 20. Sweeps, saves and floods of labels decoded whole records too.

**Fix.** None of them decodes a record now. A fold needs one more copy of the record, and the skeleton's size always counts its largest record twice. See [the skeleton's upkeep](../skeleton-upkeep.md). The script's node now stays at 369 MiB through all its revocations.

**Cost.** One object's links can take at most about half of the skeleton's budget.

**Test.** `TestUpkeepHoldsLittleMoreMemoryThanItHasReserved` counts what a fold allocates.
