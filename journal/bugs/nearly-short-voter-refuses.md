# A voter just above its floor refuses writes that a majority has room for

State: open, with no attempt yet.

**Found by** an independent tester (a model), trying to break [another fix](can-stop-sends-writes-to-full-voter.md).

**How it showed.** One voter of three had a few MiB more than its floor. A bulk writer in its region was refused 374 times in 35 s, and passed once that disk was fuller.

**Cause.** The voter finds that it alone is short by a write of no size, but admits each write by its own size. The fix to try is to skip its own disk whenever a majority of the others has room.

**Test.** `TestAVoterJustAboveItsFloorRefusesNoWriteThatAMajorityHasRoomFor` is expected to fail.
