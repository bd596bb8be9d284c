# One stall of a voter leaves a wide cell behind the log

State: fixed.

Found in [the second run at 30 billion](../thirty-billion-again.md), on 128 nodes and one voter.

**How it showed.** In the eighth minute at 20,000 writes a second, the voter went from sending 33 MB a second to about 240, and stayed there until the writes stopped five minutes later. Nodes trailed the log by up to 3 s, and most refused checks for a moment.
1.8 million writes failed, and so did many checks with fresh tokens. It began in the second in which every process started a CPU profile.

**Cause.** There were two. The first is by reading, and agrees with the voter's rate, which was that of feeding every node. The second is in its profile.

- A node whose relay is late adds a spare, and after three of those the voter. When the voter is late, all relays are late alike, so all 112 children subscribed to it. That kept it late, and no child ever saw its relay keep up.
- A lone voter took itself for `pemba serve`, and kept a window of 2 MiB with no shared frames. So it compressed the log once for each subscriber, which was 22% of its time. A node that was 0.7 s behind fell out of the window, and read the log again in pieces of 4 MiB, as did all that it fed.

**Fix.** A voter that feeds over 32 nodes of one region excuses a delay of 2 s in its answers to probes, as it does for a large record. Children then return to their relays. A lone voter keeps the whole window unless it has only one node. No protocol changed, and only voters need the fix.

With both, the same run and the same profile were repeated. The voter's rate rose to between 50 and 100 MB a second twice, for four seconds each, and fell back to 28. No node refused checks for lag, and no write failed. We did not try the two changes apart.

**Cost.** While it lasts, the excuse also makes the region's nodes bear 2 s longer with a slow voter. If most relays really are late, their children go back and forth every few seconds. A lone voter with several nodes takes 30 MiB more.

**Tests.** `TestChildrenReturnToRelaysThatAreAllLate` and `TestALoneVoterKeepsAWholeWindowForSeveralNodes`. Both failed without the fix. The first has late links in place of an overloaded voter.
