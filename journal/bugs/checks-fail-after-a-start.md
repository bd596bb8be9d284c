# Checks fail after a start and during a join, and a refill is slow beside checks

State: open, and explained from the code and earlier runs. X40.

**Found by** earlier tests and a reading of the journal and documents.

| How it showed | Cause |
|---|---|
| 2% to 11% of checks failed after a cold start at 500 million relationships | A region's only node is healthy before it has its skeleton, since no other could answer. It walks groups meanwhile, at several times the cost, while it also reads the skeleton. At full load that is an overload, and it refuses |
| Checks failed while nodes joined at the peak | That run was before [warm starts](../warm-starts.md). The new nodes were healthy at once, and had no lists. A node may still be healthy before it has its slots, and then reads every list from its peers |
| Slow seconds on `mesh-linked` | Those runs had next to no spare processor, and the worst came while the skeleton was being read. We did not find more |
| A refill took 40 times as long beside 100 checks/s | A node counts as busy from 50 checks/s, whatever its cores, and a busy pair copies at 4 MiB/s where an idle one may use 256 ([gentle-copying.md](../gentle-copying.md)) |

**Fix.** A copy now goes as fast as it can without delaying a small call to its receiver ([governor.md](../governor.md)). On an overloaded machine that is still three to seven times slower than idle. For the rest, none was tried. Holding back a lone node's health would turn some refusals into all.

**Tried since.** Each check that its batch left undecided waited up to 5 s for the first skeleton, outside the count of its key's waiting checks, as it does for an import. In the test below that ended the refusals. It was taken out: where the fault matters the read takes 25 s or more, so every such check would wait 5 s and then walk anyway, where most are now answered in milliseconds. What is left is an overload, refused at the door, and it ends sooner only with a quicker read. A saved skeleton and a saved halo now survive a new schema, so it needs a node with no usable file.

**A second fix.** In a region with other nodes, a [warming node keeps gRPC clients away](../warming-nodes.md).

**A third fix.** The read of the skeleton has [half of the cores](../healing.md), so the overload ends. Checks are still refused until then.

**What was measured.** At 20 million, with 100,000 checks/s from the first moment of health, three starts failed none, none and 0.17% of the first ten seconds' checks. 0d57b4c failed none, none and 0.27% ([the runs](../cost-of-the-fixes.md)).
The runs at 500 million, and the join at the peak, were not repeated, so these causes are not proved for them.

**Tests.** `TestANodeThatIsReadingItsSkeletonRefusesNoMoreThanAWarmOne` is expected to fail. `TestAFewChecksDoNotSlowTheCopyingOfSlots` fails at a fixed 4 MiB/s. See also [a node without its skeleton](skeleton-dropped.md).
