# A refill crawled between hosts that stall

State: fixed on one machine, with a link that imitates theirs.

**Found by** a run on real machines.

**How it showed.** An emptied node took 195 s to copy 3 GB beside the load, over a link that carries 176 MB/s. Its region had one copy meanwhile.

**Cause.** The link took every stall of over 9 ms for a queue of its own making, and cut its rate by 30%. The receiver's streams also all paused together, to load what had arrived.

**Fix.** The link waits out a stall, and slows only for a queue or for stalls that it causes. Transfers are loaded while the next ones arrive. [refill-stalls.md](../refill-stalls.md) has the figures.

**Cost.** A link that is the bottleneck is now nearly full, so a small call queues there for about 2.5 ms at the median, where it was 0.4 to 1.9.

**Test.** `TestStallsThatALinkDoesNotCauseCostLittleMoreThanTheirLength`. It replaces `TestALinkYieldsToLongStalls`, which required the bug, together with `TestALinkYieldsToLongStallsThatItCauses`.
