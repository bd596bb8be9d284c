# What a write costs five regions

## The problem

At the peak, writes may take 4 of the servers' 16 cores. With no checks, 20,000 a second took 6.3 to 7.8. Three voters and three nodes spent 85 to 110 µs on each, against a target of 75 and a limit of about 35.

Profiles on a busy machine divided a write like this. No item was over a sixth of its process.

| Process | Where its time went |
|---|---|
| Three voters, 37 µs together | Go's scheduler 4.8; Pebble's flushes and compactions 4.1, of which Snappy was 2.5; sending 3.4; the journal and its sync 2.8; compressing for links 2.0; decoding envelopes 2.0 |
| A node that owns a quarter and takes no writes, 7.4 µs | The skeleton's edits 0.6, folds 0.8 and sweeps 0.7; merges 1.4; the delta 1.0; remembering edits for copies 0.9; the scheduler 0.4; decoding 0.3; receiving 0.3 |

## What each change gained

These are single runs of 8 s on three cores of a busy machine, where the same build varied by a sixth. The nodes did not change in them, so the last column takes out some of that.

| Build | Leader, and each follower, in µs | A follower's sleeps a second | Voters' time over nodes' |
|---|---|---|---|
| Before | 14.3, 11.3 | 3,160 | 0.64 |
| The leader compresses an entry's records, and disks and pushes take them as they are | 13.0, 9.8 | 2,880 | 0.52 |
| A voter runs on one processor while that is enough | 11.8, 8.7 | 1,830 | 0.47 |
| Small proposals are forwarded as one string | 12.1, 9.0 | 1,840 | 0.43 |

Two further changes were read from profiles. Taking the edits of several records together, with no pointers in them, cut `resident.Cache.Apply` from 0.88 to 0.63 µs. Measuring the delta under one lock cut that from 0.58 to about 0.35.
Two were not timed alone: frames every 8 ms where the log is far away, and writing the records' times every 50 ms.

[The reserve](one-tick.md#voters) had been tried for voters, and gained half as much as one processor. A node cannot risk having only one, since a check would wait. A voter's shortest timeout is 0.5 s, and it looks at its load every 50 ms.

## Together

`scripts/measure/writes.sh cluster peak` ran on a quiet machine of 32 cores, before and after alternately, with a million relationships for the first and four million for the second. The machine sped up from pair to pair. No write was refused or failed. That tool verifies no answers.

| At 20,000 writes/s | Before | After |
|---|---|---|
| Three voters and three nodes, µs a write | 110, 89, 85 | 78, 71, 64 |
| Five regions of four nodes, cores | 7.8, 6.8, 6.3 | 6.1, 5.5, 4.9 |
| Of those, the voters | 1.8, 1.7, 1.6 | 1.1, 1.0, 0.9 |
| One of those nodes, µs a write | 14.9, 12.7, 11.8 | 12.6, 11.2, 10.0 |
| Their writes' p99, ms | 286, 285, 284 | 288, 285, 284 |

**The 4 cores are missed.** About a third of such a node's time is its port, which wakes for each of its 1,000 writes a second. Beside checks those should share a tick, but we did not measure that.

## Wrong guesses, and what is left

- **Skipping what a node does not own** would gain little. Decoding and hashing all of a record take 0.7 µs, and the skeleton and the copies need every change.
- **Timing each frame to arrive just before the leader's next entry** would save four frames of five, or about 0.3 cores by arithmetic. A frame that missed would wait 20 ms more, and p99 has only 15 to spare. Not built.
- **A relay still compresses a batch again.** Only one node in 16 is a relay.
- **Folds and merges** are the largest items. A fold rewrites a hot object's whole record every second, and [merges](merge-cost.md) need a middle tier to be rarer.

## One node under the cap

We expected Pebble's compactions to cause the tail of `heavy-writes`. In ten minutes on a busy machine they took 0.75% of a core, once entries were compressed. They now give way to checks like merges.
The collector is the likelier cause. The heap held 830 to 900 MB under a goal of about 1,020, and 78 MB were allocated each second. So it marked for 20 to 50 ms every 1.8 s, which is more than 1% of the time.
A fifth of that garbage is new lists and slabs, and the rest is spread over a dozen places. The network in memory no longer makes its fifteenth.

Four such nodes then ran side by side on a quiet machine, for five minutes at 120,000 checks/s with seed 641, unverified. Two had the build before this entry, and two a later one that also has other changes to checks. Nothing failed.

| | Checks' p99, and that of the worst minute, in ms | Worst second | Cores | Median write, ms |
|---|---|---|---|---|
| Before | 4.1, 4.3; 3.8, 4.1 | 16; 32 | 1.87; 1.85 | 4.9 |
| After | 3.7, 3.9; 3.8, 4.1 | 11; 88 | 1.53; 1.52 | 6.6 |

Both hold 10 ms, so this shows no gain from pacing, and **the last five minutes were not run**. We take the slower write for the longer gap between frames, which had reached single nodes by mistake. That was mended, and not timed again.
