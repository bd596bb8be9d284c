# A start that does not grow with the voter's age

## The problem

A voter must resume within 5 s of its start, and it listens for 1.5 to 2.5 s of those. It rebuilds its idempotency keys by applying the log again, and it kept them in memory for a day if they fitted, and for six minutes in any case.
Six minutes of the peak are 7 million keys. [A tester](bugs/replay-outlasts-watermark.md) stopped a cluster with 1.6 million.

## What memory must keep

The voter that takes a proposal looks in its index as of the proposal's snapshot, and finds every key that was over a minute old then. The leader refuses a snapshot that is below the horizon, which is at most a minute old.
So the leader needs only the keys that were under a minute old at the horizon. The day and the six minutes were left from formats that had no index.

| Option | Verdict |
|---|---|
| Only renew the watermark first | Needed, and not enough: the log would resume, but late |
| **Keep just those keys** | Chosen. It needs no new format, since a voter of version 6 or 7 relies on no more. It also removes three bounds by size and by history |
| Let the index find the keys that it has not written, and keep only those above the horizon | Not built. It would halve the replay, but needs a format, and a second table on the path of every write |
| Store the table in memory with each mark | Not built. That is 45 MB every 7 s at the peak |
| Load the keys while the voter follows | Not built. Beside a dead voter, the one that restarts may have the longer log, and must lead at once |

One trap: below format 3, a voter that is refilled notes no gap in its index, since the log was never cut past a key that counted. Once such a log is raised, its keys now leave memory at once, and a cut could land on an old entry.
A voter that had missed the upgrade then applied a retry twice, in `TestTheKeysOfAnOldLogReachAVoterThatMissedItsUpgrade`. So the log is not cut at a mark from before the last raise of its format.

## The figures

Three voters, a node and `pemba bench` shared four cores of a busy machine, on loopback, with 20,000 keyed writes a second. The load then stopped, one voter was killed, and another was killed and started twice. The times are from its start to the next saved keyed write.

| Keyed writes behind it | With the bound alone | With the pipeline too | The voter's resident memory, under the load and after its start |
|---|---|---|---|
| 0.6 million | 2.45 s, 2.48 s | | 523 MiB, 373 MiB |
| 4 million | 3.94 s, 3.66 s | 2.70 s, 2.65 s | 569 MiB, 512 MiB |
| 12 million, which is ten minutes | | 2.86 s, 3.03 s | 553 MiB, 537 MiB |

The hour that the issue asked for was [run later](aged-voter.md). `pemba serve` took a write 2.0 s after its start, with 1.2 million writes at 8,000 a second behind it. The earlier version was not run at these sizes.

The bound alone left 2 million records to replay, in 1.26 to 1.32 s: about a third each to read, to decode and to add the keys. Doing the three at once, and growing the table's small buckets in larger steps, made that 0.43 to 0.57 s.
On one core it still takes 1.2 s, so the steps gain little by themselves. Opening the index of keys takes another 0.3 s, which its memory bounds.

## Reading while it listens

After every process was killed [under the peak](where-the-time-goes.md#every-process-is-killed), the voters took 6.8 s to have a leader. A voter first read two minutes of its log, and only then began the 1.5 s for which it must listen for others.
That listening guards against old disks, and [counts only while the voter takes calls](bugs/boot-wait-skips-listening.md), so we did not shorten it.

But to listen, a voter needs only the log's state and members, and the last seconds give those. So it now replays from the mark before what its index of keys has stored, and a second goroutine rebuilds the ids and keys from the older mark.
Until that ends, Raft does not start, and no mark or cut is written, since the first machine would name too new an oldest key. The last seconds are read twice.

A lone voter with 2.7 million keyed writes behind it, on three cores of a busy machine, led 2.36, 2.45 and 2.70 s after its start. It now leads after 1.97, 2.12 and 2.01 s.

**The aim of 3 s for five regions is not shown.** With almost no log to read, `scripts/measure/failover.sh` had a leader 2.7 s after the start, on three cores. That is the listening, the 0.3 s for which voters settle their order, and the election.
Opening the database and the index of keys still comes first, and took about 0.5 s above. So we expect a little over 3 s at the peak. It was not measured there, nor on quiet cores, and the 6.8 s were not reproduced.

**The cost.** Damage in the older entries is now met while the voter runs. So it stops, and sets its log aside as it does, where it used to do that and go on in the same process.

## Regaining a watermark

A pause or a jump of a clock drops the watermark, because the process may have been replaced through an override, or put back with its memory. The drop makes its *restart* safe, and does nothing while it runs.
Once a majority has confirmed a leader, in a read that began after the drop, and the voter has that leader's committed entries on disk, it is part of a log that goes on. Any harm has been done by then, so the watermark is armed again.
