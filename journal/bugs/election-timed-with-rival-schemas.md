# The simulation blamed faults for time lost to rival schemas

State: fixed. The tests were wrong.

**Found by** seeds 1582 and 4029 of `TestSeeds`, and 4019 of `TestCostSeeds`. The first failed about one run in six, and the others nearly always.

**How it showed.** One write took 3.1 to 3.5 s after the leader was killed, or beside a flood, where 3 s are allowed.

**Cause.** These faults show that the log takes writes by timing one. Traces showed that the log did, within 1.1 s. But each time two of the load's schemas were saved first, and each sent the timed write back to be evaluated again, as promise W4 says.
The third attempt holds rivals back, and succeeded.

**Fix.** The write must still succeed, and the load, the seeds and the limits are the same. Only if two rival schemas came between the node's snapshot and the write does the limit bound each of its three attempts. Otherwise it is the old test.

**Tried.** Letting any saved schema begin the time again was too loose: a reviewer (a model) made writes late on purpose, and 5 of 23 passed. Counting only the schemas that were sent after the fault mended seed 1582 alone: in 4029 one of them had waited through the election. Timing a write of relationships would not do, since a new schema sends that back too. Holding the load's schemas back would change the workload.

**Review.** A reader (a model) found this as strict with fewer than two rivals, and looser with two. The test counts schemas, not attempts, so a write that is stuck on its own node while two are saved elsewhere may take up to three times the limit.
It accepted the test with that said. To close the gap the node would have to tell its attempts.

**Test.** The three seeds pass. With elections made to take 3 s, `TestSeeds` still fails.
