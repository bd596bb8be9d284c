# A voter just above its floor refuses writes that a majority has room for

State: fixed.

**Found by** an independent tester (a model), trying to break [another fix](can-stop-sends-writes-to-full-voter.md).

**How it showed.** One voter of three had a few MiB more than its floor. A bulk writer in its region was refused 374 times in 35 s, and passed once that disk was fuller.

**Cause.** The voter finds that it alone is short by a write of no size, but admits each write by its own size.

**Fix.** Each voter reports its room in bytes. Reports are late, so a voter's own disk still stands for the others. It is now credited with what more a majority of them has than it had itself in the last two to four seconds. Equal disks under a flood earn no credit.

**Ruled out.** To skip its own disk whenever no other is short would admit a write of any size while all are just above their floors.

**Cost.** A bulk writer's refusals no longer hold the fullest disk at its floor, so that disk can fill, as it could through any other region.

**Test.** `TestAVoterJustAboveItsFloorRefusesNoWriteThatAMajorityHasRoomFor` was an expected failure. On real processes, eight bulk writers still left three equal disks above their floors.
