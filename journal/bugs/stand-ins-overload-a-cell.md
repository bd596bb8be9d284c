# A wide cell failed checks for seconds after a node had come back

State: fixed for this cause. A cell that is offered over nine tenths of its capacity still refuses a few checks at any stall.

**Found by** [measurements of healing](../healing.md#on-real-processes).

**How it showed.** A cell of two nodes, at what the script took for 80% of its capacity, failed scattered checks for 7 to 22 s after one had restarted or paused, though that was warm within a second.

**Two causes.** We had suspected cold copies of lists, and were wrong.

- *The script's capacity is the best of some probes of 2 s.* Four like cells on 32 quiet cores were offered 31,400, 32,200, 35,700 and 45,200 checks a second. The last two failed checks with no event at all.
- *The router may find the returning node slow,* and its probation lasts 5 s, or twice that after a relapse. Its checks then went to another node, however busy that was. A stand-in must ask the owner, which makes the check far dearer, so the cell was overloaded until the probation ended. Counts in a patched client showed that in two of three pauses: about 8,000 checks a second stood in, and 4,000 to 7,000 were refused, for 6 s.

**Fix.** An overloaded owner already had a stand-in only if that had time to spare. So now has a slow one, provided that it reads its checks in time. A node that has said within half a second that it is busy has no time to spare.

A patched client began a probation with no other fault, beside 25,000 checks a second. Before, 7,534 checks failed in the next 6 s, and with the fix 274. That is one run of each on a crowded machine, where the second also failed 613 before its probation. The whole property was not measured again on quiet cores.

**Cost.** While the others are busy, a node that really is slow gets its own checks. They would have waited for its lists anyway, unless a stand-in had copies.

**Test.** `TestASlowNodesOwnChecksGoToAnotherOnlyWhileThatHasTimeToSpare`.
