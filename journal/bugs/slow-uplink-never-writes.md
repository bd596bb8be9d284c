# On a slow uplink the Go client never completed a large write

State: fixed.

**Found by** an independent tester (a model), working on the log's time and slow links.

**How it showed.** At 250 kB/s towards a healthy cluster, a write of 1 MB was cancelled and sent again for a minute, and ended with `UNAVAILABLE`.
A read with a large request, such as `DiffSchema`, failed in the same way.

**Cause.** The ping waits in the socket behind the request, so the node looks down. Each try was cancelled 2 s later, or at once for a read.

**Fix.** A later try of a large request first pings its node. If that answers, the try gets a second more for each 16 KiB, up to 8 s on the second try
and the whole 30 s of a try after that. A first try, and a node that is already frozen, get no more than before.

**What failed.** More time for every later try, without the ping. The second try could reach the same frozen node, and a write took 12.7 s in place of 4.7 s.

**Cost.** The first try on such a link is still wasted, and checks on its connection move to others. A later try takes one more round trip.
A node that freezes between that ping and its answer holds the try for the longer time. A request that cannot be sent in 30 s still fails.

**Tests.** `TestLargeRequestsGetThroughASlowUplink` in `client`, which failed without the fix, and `TestALargeWriteLeavesAFrozenNodeAsSoonAsASmallOne`.
The script now exits with 0.
