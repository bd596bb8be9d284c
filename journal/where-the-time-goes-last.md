# Where the time goes, on version 8's last code

## The questions

These were written before any machine was started. [The last run](where-the-time-goes-again.md) came before many fixes, some on a check's path, and its hosts withheld much of their time. One machine holds neither 40 nodes of 200 million tuples nor twelve minutes of their writes.

1. With the worst hosts replaced, does the last code answer the whole peak for twelve minutes under the cap, through proxies and directly, with no failed check and no wrong answer?
2. Where does the time go, and which machines are last?
3. Does a check fail, or is an acknowledged write lost, when a node, the leader or a region is killed under that load?

The smallest cluster that answers them is still the headline's own, of 65 machines and one to verify. Spares are held only until every host has been measured.

A fourth came from the direct run, in which every node sent its clients away: do fewer checks fail on the same machines if none does?
