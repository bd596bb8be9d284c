# A proxy took its own cluster for a stray after the disks were put back

State: fixed. [Declared succession](../succession.md) deleted the memory of other histories that caused it.

**Found by** an independent tester (a model), working on that fix.

**How it shows.** In a cold start, one node behind a balancer heard of the new epoch 9 s late. The disks were later put back from before that start. Two or three of 8 proxies then failed every call.

**Cause.** The late node's health check named the old epoch, so a proxy condemned that as a stray's. The cluster that was put back descends from it.

**Considered.** Never condemning an epoch of the client's own past. But an original that was left for its copy is in such an epoch too. If it ran on behind the balancer and then restarted, a client would follow it, and lose writes.

**Test.** The expected failure called that code, and went with it. `TestARollbackToAnEarlierEpochIsFollowedOnceItIsPromoted` takes its place.
