# Many unread exports at one node make other regions' reads miss their deadlines

State: its likely cause is fixed. Only long runs have shown it. [An hour](../chaos-availability.md) with the fix played `hoard` three times, and no other region refused a call. That run had eight cores and another seed, where the earlier ones had four or five cores.

**Found by** `pemba chaos --seed 21`, in both of two runs, and again by seed 8701.

**How it showed.** About 666 s in, during the fault `hoard` at a node of eu-north, reads and lookups at two nodes of eu-west took over 8 s. Those of two nodes of us-east followed. The time and the nodes were the same in both runs. No answer was wrong.

**Cause, by reading.** The exports queue at their own node, which makes each one's page late. A late page is asked of the next cell too, and then of each other region. So all 500 exports reached every region.
All processes shared a few cores, so starvation may have had a part.

**Fix.** A node asks a node of another region for at most four large pages at once. Small reads, and reads of one object, do not wait for those.

**Cost.** While a region lacks some slots, all the exports of one node share four pages for each round trip to each holder.

**Test.** `TestAFloodOfExportsReachesOtherRegionsOnlyAFewPagesAtATime` fails without the fix. Short runs of `hoard` on real processes, with up to a million relationships, passed both with it and without, so they show nothing.
