# Where the time goes at the peak

## The questions

These were written before any machine was started. One machine cannot answer them: it holds neither 40 nodes of 200 million tuples nor twelve minutes of their writes, and its packets never leave the kernel.
The last run of [five regions on real machines](peak-on-real-machines.md) was of an earlier version, and lasted five minutes, which is before the first merge.

1. Does b3cafb46 answer the whole peak for twelve minutes under the cap, through proxies and then directly, with no failed check and no wrong answer? How far above its floor is each?
2. How does each machine's time divide into computing, the kernel, the disk, its host and idleness? Which functions of a node, a voter and a proxy take the computing?
3. Which machines are last to load, to warm up and to answer, and why?
4. Does any check fail when a node, the leader or a whole region is killed under that load, with full deltas? How long does the region take to come back?

The smallest cluster that answers them is the headline's own: five regions, each of a voter and two cells of four nodes, with four generators, and one machine to verify.
