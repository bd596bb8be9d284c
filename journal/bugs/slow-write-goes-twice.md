# A slow write with no deadline was sent to the log twice

State: fixed.

**Found by** an independent tester (a model), trying [an earlier fix](paused-sender-misses-hang-up.md), whose file has the design.

**How it showed.** At 300 kB/s, a deletion of 30,000 rows took 11.4 s, against 5.8 s in version 7.

**Cause.** Each attempt had a fixed limit, which allowed for neither the proposal's size nor the queue.

**Fix.** The limit follows what writes have lately taken. A proposal of over 256 KiB at first had none, so [it could land late](large-write-lands-late.md). It now has a lease.

**Test.** `TestASlowLogIsNotGivenEveryWriteTwice`. The tester's script passes.
