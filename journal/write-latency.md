# A lone write's latency

## The problem

In three idle zones a write took 22 ms, where one node took 2. Four constants made the difference, and all had been chosen for a busy log in five regions.

| Wait | Time | Who paid it |
|---|---|---|
| The [held acknowledgement](held-acknowledgements.md)'s allowance for the push gap and for nodes | 4 + 12 ms | Every write |
| Its allowance for news of a commit that waits for the next batch | 8 ms | Writes beside the leader |
| The leader's cadence | Up to 8 ms | A write soon after another |
| A follower's interval between frames | Up to 4 ms | The same |

## The options

| Option | Verdict |
|---|---|
| Scale the waits by distance alone | Busy zones would lose their batches. Not built |
| Scale them by the rate of commits | One caller that writes in turn makes 400 a second, which gathers nothing. 400 callers' writes gather well. Not built |
| A bucket of entries that may leave at once | That caller would empty it, and then get one write every 8 ms. Not built |
| Scale them by requests that overlap, and make them whole at 125 a second | At 200 writes/s, a write took 21 ms in place of 30, but the servers 1.42 cores in place of 1.15 (one run each). See "voter: gather writes only while they overlap" |
| **The same, at 50 a second** | Chosen. See "voter: gather fully from fewer overlapping writes" |

A request overlaps if it reaches the leader before an earlier one is committed. A commit takes longer the farther apart the voters are, so that one count covers both load and distance.
The waits are also whole while any node limits writes, since its checks are queueing and it may apply a record late. The part of the hold that comes from distance is unchanged.

## Results

All are from three cores of a busy machine, with 100,000 relationships. "Before" is the same commit with `haste` returning zero. Times are in ms.

`scripts/measure/zones.sh` ran three zones of two nodes, with no delay between them. The versions ran alternately, three times each.

| Load | One node, p50 | Before, p50 | After, p50 | Cores before | Cores after |
|---|---|---|---|---|---|
| One caller in turn, by HTTP | 1.0 to 1.2 | 20 to 29 | 2.1 to 3.0 | | |
| 20 writes/s, 2,000 checks/s | 1.6 to 1.8 | 21 to 23 | 3.4 to 3.6 | 0.66 to 0.82 | 0.67 to 0.73 |
| 200 writes/s, 2,000 checks/s | | 29 to 30 | 29 to 30 | 1.16 to 1.33 | 1.12 to 1.29 |
| 300 writes/s, 30,000 checks/s | | 33 to 34 | 33 | 1.74 to 2.01 | 1.62 to 1.88 |
| 5,000 writes/s, 5,000 checks/s | | 37 to 39 | 37 to 39 | 2.35 to 2.59 | 2.37 to 2.62 |

In the first row, the leader's zone took 28 ms before, and the others 20. So the first two waits of the table above cost what they say.

The machine's noise hides the tails. A check's p99 was 3 to 36 ms with a fresh token, and 9 to 29 with none, with no pattern between the versions. The two medians were within 0.04 ms in every run.
At 20 writes/s, a write's p99 was 7 to 38 ms after, and 34 to 41 before, from about 120 writes in each run.
On the simulated clock, `TestALoneWriterWaitsOnlyForTheNetwork` shows that every node has a lone write within 1 ms of its acknowledgement.

`scripts/measure/peak.sh` ran five regions of one node, once each.

| Writes/s | Before, p50 and p99 | After | After, a check's p99 with a fresh token and with none |
|---|---|---|---|
| 20 | 215, 265 | 200, 245 | 4.3, 4.5 |
| 1,000 | 230, 275 | 225, 270 | 15.9, 16.9 |
| 5,000 | 240, 290 | 235, 285 | 7.7, 9.8 |

## Busy zones

From 200 writes a second, three zones were as slow as before. Two waits were not worth their price there. These are medians in ms, from single runs on a busy machine.

| Build | 200 writes/s | 5,000 |
|---|---|---|
| Before | 30.6 | 38.1 |
| News of a commit leaves at once, which costs a small packet for each entry | 25.6 | 30.6 |
| The allowance for nodes is 2 ms plus the farthest round trip, up to its former 16, unless a node limits writes | 11.6 | 19.1 |

On a quiet machine, in three alternate pairs with seed 517, the two together took the median from 28.1 to 9.2 to 10.3 ms at 200 a second, and from 34 to 36 to 12 to 13 at 5,000. The servers took no more CPU.
A check's p99 with a fresh token was 1.6 to 11.9 ms before, and 2.2 to 6.3 after.

## A leader that stops

At 20,000 writes/s in five regions on a quiet machine, the slowest write took 1.0 to 1.1 s when the leader was killed, and 1.6 to 1.7 s when it was stopped, in three runs each. The killed one was eu-west's, and the stopped one us-east's.
That includes the time that the write had already taken. At 10,000 a second on a busy machine, no node acknowledged a write for 1.1 to 1.4 s after each of five stops.

## What is left

- The leader's 8 ms between entries are most of what is left in busy zones. The allowance for nodes is still not measured: they would have to report how soon they apply a batch.
- Five regions have [a p99 of 285 ms](write-cost.md#together) at 20,000 writes/s. With `new-enemy` it is about 580, because that scenario delays all that any voter sends to one node in four, its receipts too.
  Such a node cannot know of a commit sooner, unless a neighbour carries its proposals. A node that is only slow to apply the log answers writes at once, so we did not build that.
