# A lone voter's old disk led without having listened for the grown log

State: fixed. The first trigger came with the wait for the time service, and was in no release. The other two are in de224f49's code too.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A log had grown from one voter to three. The first machine was put back from a snapshot, and its time service set the clock 4 s after the voter started. Nothing was cut off.
The voter led alone, acknowledged 176 writes that the log lacks, and allowed a revoked user 48 times. A pause of 3 s just after its start did the same, and so did a round trip of 450 ms.

**Cause.** Such a voter [listens for a second](grown-old-disk.md) before it leads. That was measured by its uptime, which also passes while it loads its disk, waits or is paused, and takes no call. A call also needs four round trips.

**Fix.** The time is counted in the ticks of the voter's loop, and begins again after a pause of over 2 s, which may have ended the handshakes under way. A lone voter listens for 1.5 s, since there one old disk is enough.

**What failed.** It first listened for 2.5 s. Calls that waited through an outage of 3 s then failed, as `TestAChangeThatWaitsForTheLogIsNotProposedForARemovedKey` showed.

**Cost.** A lone voter that others can call restarts in 1.5 s, where it took one. `pemba serve` does not listen.

**What stays.** Voters whose calls take longer than that to arrive are as if [cut off](grown-old-disk.md).

**Test.** `TestALoneVotersOldDiskListensForTheGrownLogHoweverItStarts` has four cases. Three failed before the fix, and the fourth fails if a lone voter listens for only a second.
