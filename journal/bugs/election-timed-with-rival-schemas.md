# The simulation blamed an election for time lost to rival schemas

State: fixed. The test was wrong.

**Found by** seed 1582 of `TestSeeds`, in about one run of six.

**How it showed.** "A write took 3.1 s after the leader was killed", where 3 s are allowed.

**Cause.** `crashLeader` shows that writes resume by timing one write of the schema. The log took writes again after 0.74 s. Two of the load's schemas were then saved first, and each sent the timed one back to be evaluated again, as promise W4 says. The third attempt holds rivals back, and succeeded.

**Fix.** The write must still succeed, and the load, the seeds and the 3 s are the same. The 3 s now bound each stretch, from the kill to that write's reply, in which no schema that was sent after the kill is acknowledged. With no rival, that is the old test.

**Considered.** Timing a write of relationships would not do, since a new schema sends that back too. Holding the load's schemas back would change the workload.

**Test.** The seed passed 25 runs of 25. In 15 more, with the old limit, the four that failed had stretches of at most 1.23 s.
