# The simulation's timed writes lost to rival schemas

State: fixed. The node was at fault after an election, and the test was wrong in a flood.

**Found by** seeds 1582 and 4029 of `TestSeeds`, and 4019 of `TestCostSeeds`. The first failed about one run in six, and the others nearly always.

**How it showed.** One write took 3.1 to 3.5 s after the leader was killed, or beside a flood, where 3 s are allowed.

**Cause.** These faults show that the log takes writes by timing one. Two or three of the load's schemas were saved first, and each sent the timed write back to be evaluated again, as promise W4 says.
After an election that took too long only because [each retry took two trips](retry-takes-two-trips.md). In a flood each attempt also queues for about a second, as docs/internals/log.md says, so three or four cannot fit in 3 s.

**Fix.** The node's retries were mended, and every fault but the flood has its first test again, unchanged.
In the flood, the node reports each attempt of the timed write. The 3 s begin again only at a rejection that came within them, and only if the log has a schema between that attempt's snapshot and the rejection.
No schema counts twice. As under the old deadline, an attempt must leave the node within 2 s. The load and the seeds are the same.
A second reader (a model) found this equal to the first test where no schema rejects the write, and looser where one does, which W4 allows. At its suggestion only the first three rejections count.

**Tried.**

- Three earlier tests counted the schemas that were saved meanwhile, in every fault, and not the node's attempts. A reader (a model) showed that a write which was stuck on its own node could then take three times the limit.
- Timing a write of relationships would not do, since a new schema sends that back too. Holding the load's schemas back would change the workload.
- After a change of schema the log rejects all of a flood's queued writes and makes no records, so the node's window is not aged, and an attempt's wait grows from 0.6 s to 1.5 s.
  Ageing it at rejections held that to about 0.9 s, but the first test still failed 4019 in 9 runs of 16, on a fourth attempt. That change was not kept.

**Test.** The three seeds pass. With the timed write stalled on its node for 2.1 s, before its first attempt or its second, 4019 fails.
