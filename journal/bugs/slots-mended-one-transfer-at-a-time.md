# A refilled node mended its slots one transfer at a time

**Found by** the full CI: `TestACopyIsKeptThoughItMissesEveryImport` waited 90 s for the node to serve. It failed
every time with `-cpu 32`, and never with 18 threads or fewer, which is why no developer had seen it.

**Cause.** A slot that is copied while an import commits lacks that import, and is mended afterwards. Each transfer left
an entry of its own in the disk's list of missed imports, and each entry took a fetch and a sync, one after another.
A refill has one transfer on the wire for each thread, and since it overlaps them with their syncs, twice as many in
all. With 32 threads that made 64 entries, most for four slots and the same two imports. Meanwhile nothing more was
copied, and further imports were missed. No answer was wrong, but the node took minutes to serve.

**Fix.** `firstMissed` takes all the slots that lack the oldest import, whichever entries name them, and the following
imports that they all lack. The number of fetches no longer depends on that of the transfers. The stored list is
unchanged. In that test, on the simulated clock, the restarted node takes clients after 18 s with 32 threads (over 90 s
before), and after 14 s with 64.

**Tests.** `TestSlotsThatLackTheSameImportsAreMendedTogether`, which does not depend on the number of threads, and the
test above with `-cpu 32`.
