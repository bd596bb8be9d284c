# Scans of rows that are often rewritten

## The problem

`TestChaosOnSegments` reached its limit of 20 minutes with the race detector. A node spent 62% of its time on scans for other nodes, and refills took 78 and 197 s.
The witness rewrites about 150 relationships of one type 60 times a second, and reads that type 20 times a second. We found four faults.

1. A scan sorted every version that the delta had, and then stepped through them all.
2. Only a read of one anchor could ask for a merge. Even that merge had to wait for 24 times as long as the last one took, which is longest when the node is short of time.
3. The way to the next live row was one step for the governor, which charges at most 4 ms for a step. So such scans could take more than their half from a refill.
4. A scan that took over 150 ms was sent to a second region, and after 750 ms to a third. When all nodes were slow, that tripled the load that made them slow.

We suspected "store: pass over the blocks that a filter cannot match" and "resident, delta: take several records' edits together". Their diffs clear them: a filter with only a type gets no sieve, and neither changes `Gather`, `Sort` or when a shard is merged. We did not time them apart.

## The changes

| Change | By itself, counted in a test |
|---|---|
| A snapshot's read keeps only each row's newest version before it sorts | Ten rows written 400 times: it sorts 10 versions, not 4,000 |
| A shard is merged without rest once reads have passed over eight times as many dead versions as the merge has rows, counting 4,096 for its files | The dearest of 400 scans passes over at most 1,333 versions, where it passed over 3,990 and grew without end |
| A scan calls its pacer every 64 versions | The same 4,000 versions had been one step |
| A scan that its first holders answered late doubles that time, up to 2 s, and the next 2 s of scans wait so long to hedge | With every peer at 700 ms, peers serve at most 22 scans for 20, not 60 |

The last has a cost. A holder that stops just after a long scan is passed by after up to 2 s, and not after 150 ms. Checks have their own rule, and are not affected.

We ran the test's cluster and load with the detector on four cores, and exported 10,100 rows twice, a minute after the start. Before, the exports had 1,000 rows and none after 14 s. After, they ended in 1.1 and 1.2 s.
That is one run of each on a busy machine, and the second build also has the governor's making up of missed slices.

## What failed

The first three changes were not enough. The test still failed on those four cores, since an export of about 60,000 rows did not end within its 10 s. The profile showed five times as much scanning for peers as for the node itself, where a cell of two should show the same amount. That led to the hedges.
It failed there again with the fourth change, both with and without the governor's. With the detector, the test's reads alone then fill four cores, and many of them run until their deadline of 8 s. Nothing refuses them at the door. That is not mended.

About a third of what scans still cost was neither rows nor segments. A scan of one type looked into every slot that had any written row, so the delta now notes each table's slots. In its test, a scan looks into 1 slot and not 100. We did not time that.

We considered passing over a piece of the delta whose fingerprints have all been seen. But two rows can share a fingerprint, and one of them would be lost. So a scan still reads each version until the merge.
