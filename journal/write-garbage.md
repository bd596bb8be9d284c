# The garbage of a write, and of a start

## The problem

After [the port](port.md), a node had 75% of 3be771b's checks a CPU-second under `heavy-writes`, and held 2.0 GB on `mesh` where 0388a78 held 1.2.

We profiled both builds in turn, on two cores of a busy machine, with 20 million relationships, 40,000 checks/s and 15,000 writes/s, and no profile for the compiler. These are 12 s of each.

| | 3be771b | The port |
|---|---|---|
| All CPU | 11.5 s | 13.1 s |
| Starting writes on the port | 0.55 s | 1.08 s |
| Allocating | 0.29 s | 0.62 s |
| Following the log; merging; the voter's loop | 1.29; 0.39; 0.69 s | 1.20; 0.44; 0.73 s |
| Syncing the log | 0.66 s | 0.47 s |
| Allocated | 545 MB in 1.9 million objects | 945 MB in 4.2 million |

We had suspected the guards, and the shorter time for which writes are gathered. The second authorization, the check for room and the reservation of memory took 0.03 s each, and there were no more syncs to pay for. We took the difference for garbage.

## A write

| Object | Bytes | Now |
|---|---|---|
| The call, its list of needs and their closure | 440 | Reused, unless the write has had a goroutine, whose context may outlive it |
| Its updates | 300 | Reused with the call |
| The attempt | 350 | Reused. It escaped only because the log is an interface |
| The proposal and its encoding | 490 | Reused once committed, unless a copy, a race or an observer may still refer to it |
| The reply, in three pieces, and a captured context | 80 | On the stack |

What is left of the node's part is the message, the grant, and a place in the batch of answers. `pemba serve` also copies each write about eight times between its two halves and into Raft's log, without pointers.

Writing the delta's rows to their file followed each slot's chain through a buffer of many megabytes, and missed the cache at every link: 6% of a flooded node's time. One pass from end to end now sorts them, and the rows are prefetched. Noting each row's kind in a map of its shard took a tenth of following the log, and is now a store into an array.
Neither was timed by itself.

## A start

Reading the skeleton of those 20 million allocated about 2.5 GB, for a skeleton of 110 MB.

| Garbage | MB | Now |
|---|---|---|
| Pages of links, each grown by `append` from nothing | 1,010 | One buffer for each reader |
| Buffers of blocks. A pooled cursor kept eight sources, and a scan has one for each shard | 430 | It keeps as many as fit in 4 MiB |
| A copy of every ID in a shard of the dictionary, at each resizing | 240 | 256 at a time |
| Staged links, and each page as a string | 600 | As before |

The collector's headroom is 30 s of what is being allocated, so that burst earned all 2 GiB, and the pages stayed resident. Collections delay only checks. So a node that has none now gets 256 MiB, or one second's worth.

## Not done

- **Loading lists is three times slower than on 0388a78**, since [lists are no longer on disk](history-files.md) and each name is hashed again. A node with 20 million relationships was healthy after 2.4 to 3.6 s on two busy cores. Saving the lists would give back the 20 bytes a relationship that the change gained.
- **Pebble's compactions do not give way.** A node's Pebble now holds only the timeline and a few keys. A voter's compactions took 2% of `pemba serve` in 3be771b's profile above, and every write would wait for a log whose flushes waited for checks.

## Measured afterwards

`scripts/measure/beside.sh` at ef5ad368, with seed 83, on a 32-core virtual machine. Its four series shared the disk and the caches. That commit also has other changes to the port and to imports, so nothing here shows what this entry gained by itself.

**The gap did not close, so garbage was not its main cause.** These are alternate runs of 20 s, each with about 20,000 answers verified. None was wrong or failed.

| Load | 3be771b, checks a CPU-second | ef5ad368 | Ratio of medians | Median check, ms | Peak memory, GB |
|---|---|---|---|---|---|
| `quillhouse` | 119,680, 126,307, 128,483 | 104,446, 94,023, 90,792 | 74%, from 88 | 1.5 and 1.0 | 2.5 and 1.9 |
| `mesh` | 64,394, 61,317, 63,858 | 53,903, 54,708, 52,972 | 84%, from 87 | 1.6 and 1.4 | 1.9 and 1.3 |
| `heavy-writes` | 80,389, 86,763, 81,507 | 58,157, 60,347, 68,133 | 74%, from 75 | 1.5 and 1.25 | 2.8 and 3.1 |

The shorter medians suggest smaller batches of checks. [That build had shorter ticks](port.md#both-builds-profiled).

The rest are single runs on four cores, and were not verified.

| Checks a second, and what ran beside them | Failed | p99, ms |
|---|---|---|
| 120,000 and `heavy-writes` for ten minutes, capped at 1,336 MB | None, and no write | 8.75. The last three minutes had 15.6, 10.9 and 10.6 |
| 100,000 and 200 scans; 200 watchers; 16 importers; `onboarding` | None | 5.3; 3.8; 7.2; 5.9 |
| 100,000 and 640 large writers | None | 12.2 |
| 100,000 and [a new arrow](new-arrow.md) that puts every document in the skeleton | **21%** | Failed |
| 45,000 and `onboarding` on `mesh` at 20 million, on three cores | **0.9%**, so [the cause that was mended](skeleton-tracks.md) was not the only one | 1,080 |
| 100,000 and a refill of 10 million between nodes of three cores. It took 8.2 s, against 5.5 idle | None | 9.4 |
