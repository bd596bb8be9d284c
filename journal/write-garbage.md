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

We had suspected the guards, and the shorter time for which writes are gathered. The second authorization, the check for room and the reservation of memory took 0.03 s each, and there were no more syncs to pay for. The difference was garbage.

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
