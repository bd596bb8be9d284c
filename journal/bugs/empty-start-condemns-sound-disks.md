# A moment's start on empty folders had the voters' sound disks counted as lost

State: fixed. Caused in the work on the fourth version, and never released.

**Found by** an independent tester (a model), working on the core.

**How it showed.** After a power cut, two of three voters started for 3 s on empty folders, as when a volume is not yet mounted. Back on their own disks they never resumed, and only `--accept-loss` was offered.

**Cause.** A disk that heard of a later one marked itself as having lost entries ([old-machine-unseats-replacement](old-machine-unseats-replacement.md)). An empty disk gets its number as it starts, before it can have acknowledged anything.

**Fix.** A claim also carries the latest disk that has taken part in Raft, which a voter declares once it has rejoined and the others pass on. Only that condemns an earlier disk.

**Tried and dropped.** Both were ruled out on paper. Never marking the disk would let a replaced one stand in for its replacement. Raising the disk's number only as Raft starts would let a run that was paused there come back after its successor.

**Cost.** The real disks still wait 4 s for the empty ones to fall silent.

**Test.** `TestAStartOnEmptyFoldersThatCameToNothingLeavesTheDisksSound` and `TestAReplacedDiskCountsAsEmpty` fail without the fix. The second also holds a disk that really was replaced to counting as empty.
