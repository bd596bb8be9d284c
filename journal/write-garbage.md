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

## Measured again

This is 887e7250, which has [one tick for a process](one-tick.md), against 3be771b, with seed 9241. Each run was `scripts/measure/one-node.sh` on a fresh copy of that build's data, with `--duration 30s --warmup 10s --sample 100000`, and the two builds took turns.
The three loads ran side by side on a 32-core virtual machine, each with four cores for the node and six for the newer build's generator. No check failed, and none of about 100,000 verified in each run was wrong.

**The aim of 95% is still missed on all three.** The ratios rose on two, but the machine and the length of the runs also differ from those above.

| Load | 3be771b, checks a CPU-second | 887e7250 | Ratio of medians | p99 of 3be771b, ms | Of 887e7250 | Peak memory, GB |
|---|---|---|---|---|---|---|
| `quillhouse`, 20 million, 200,000/s | 106,471, 106,867, 109,354 | 99,914, 99,345, 99,342 | 93% | 3.9, 3.8, 3.8 | 3.4, 3.3, 3.3 | 2.5 and 2.1 |
| `mesh`, 10 million, 100,000/s | 54,700, 59,951, 59,712 | 49,288, 49,275, 51,124 | 83% | 4.5, 3.8, 3.8 | 3.4, 3.4, 3.3 | 1.9 and 1.3 |
| `heavy-writes`, 20 million, 120,000/s | 74,225, 80,256, 76,942 | 64,716, 67,022, 70,156 | 87% | 4.5, 3.9, 4.0 | 3.8, 3.6, 3.4 | 2.9 and 3.3 |

The newer build answers sooner: its median check took 1.4 to 1.5 ms against 1.6 to 1.8, and under `heavy-writes` its writes had a p99 of 9.5 to 10 ms against 17.
These runs ended within a minute of the node's start, when [collapsing pages into huge ones](port.md) has taken about 3% of its CPU in other runs. A longer warm-up was not tried.

After the load, the whole data directory took 29.3 B a tuple for `quillhouse`, against 30.7. For `mesh` it took 58.9 B, against 60.3.
