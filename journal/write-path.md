# A write's path through a node

## The problem

Every node receives and applies every write, and one node also accepts it. Those took 4.6 and 17 µs at the peak, against limits of about 2 and 5, and made half of a node's garbage.
Profiles of `scripts/measure/region.sh small` with 20,000 keyed writes and 50,000 checks a second showed three kinds of cost.

- **Garbage.** Each frame of the log was allocated, and copied again if the node was behind. An idempotency key took ten allocations. A slot's fingerprints were copied five times over as they grew.
- **Long steps.** The decoder delivered 128 records at a time, whatever their size, which is 12,800 updates of a directory sync. A delta's index was copied whole when it grew. A new table copied the list of all tables.
- **Waits for memory**, spread over dozens of places. No function was over a tenth of applying.

All figures are from two one-thread nodes on a shared machine, whose load was 35 to 300 on 32 cores. Each node owns half of the slots, which is twice its share at the peak. Neither build had a profile for the compiler.
The same build varied by a tenth or more, so only the counts of bytes are firm.

## What was built

| Change | Why it is safe |
|---|---|
| The window copies frames into pages of 1 MiB. The replica and relays *borrow* a batch, and return it | A page that any other reader has seen is never filled again. The decoder copies payloads, authors and schemas, so only names are borrowed. A build with invariants gives each borrower a copy, and overwrites it afterwards |
| A step ends after 256 updates | A record is never cut, so the largest write is still one step |
| Writes of up to 256 updates start on the port, from a pooled copy of the message. Pools are by size | A write that has had a goroutine is left to the collector, since its names may have been kept |
| Fingerprints lie in blocks that never move. An index is copied 32 cells at each edit. Tables are sorted when a reader wants them | Readers see a new index only once it is whole |
| Prefetches come in bursts: for the delta, for the copies, and for the writes that a frame answers | They read nothing |
| The disk is looked at in the background, just before the last look expires | Looks are no older than before |

## What each change gained

These are µs of a node's CPU for each write, in single runs of 30 s. Each row has the changes above it.

| Build | Following the log | Of that, the store; the copies | Starting a write | Answering it | Garbage of the node, MB/s |
|---|---|---|---|---|---|
| Before | 6.0 | 2.6; 1.6 | 10.5 | 2.2 | 32.4 |
| Pages, and pooled writes | 5.8 | 2.8; 1.4 | 9.3 | 2.7 | 19.6 |
| Bursts for the delta and the copies, and blocks of fingerprints | 5.5 | 2.4; 1.3 | 8.7 | 2.1 | 19.0 |
| Prefetched ends of buffers, a quick table of relations, and bursts of answers | 4.4 | 2.0; 1.0 | 8.3 | 0.8 | 19.7 |

The last row's run had some writes refused, as one run of the old build did. Afterwards the old build and a later one ran alternately. The later one also has changes to the skeleton, the port and the voter.

| | Before | After |
|---|---|---|
| Following, receiving and writing rows, µs | 7.5, 7.0 | 6.9, 6.0, and 6.4 in a last run |
| Of that, the skeleton | 1.0, 0.9 | 1.3, 1.0, 1.1 |
| Starting, sending and answering a write, µs | 15.6, 14.7 | 14.0, 12.0, 12.0 |
| Garbage of following, MB/s | 7.7 | 2.3 |
| Garbage of accepting 10,000 writes a second, MB/s | 8.9 | 0.4 |

**The aims of 2 and 6 µs are missed by far.** The garbage went, and the time fell by only a sixth. Taking out allocations gained little time, since a pooled object that has waited for a trip between regions is as cold as a new one.
The voter also became quicker meanwhile, so batches are smaller, and receiving and sending frames cost more than before.

| Smaller changes | By itself |
|---|---|
| The look at the disk in the background | Writes with a goroutine fell from 1.0 µs for each write to 0.05 |
| The arena's index is prefetched without a wait for its header | That wait had been 0.2 µs a write |
| A lane does not ask the waiters of writes that it sent within the last second whether they still wait | That sweep took 1.7 ms, twice a second. It was not timed afterwards |
| Sorting tables lazily | With 10,000 copies of a schema of four types, 100,000 rows took 5.0 s of CPU, against 2.1 with ten copies. Before, the node fell over 5 s behind the log. It still takes 1.4 GB, most of it for the skeleton's labels of each type |

## A directory sync

`BURST=200000` sends 2,000 writes of 100 new memberships a second. It ran for 30 s beside 30,000 checks and 5,000 ordinary writes a second. These runs are unverified, since the verifier's Watch cannot keep up with them.

| Build | Updates saved a second | Beside them |
|---|---|---|
| The changes above | 54,000 | The sync filled its key's memory. 3,181 small writes and 638 checks failed, and p99 was 74 ms |
| The lane gets more of the limit | 62,000 | The same |
| The door refuses a sync past 16 MiB of weight, and the lane's window is 48 MiB | 52,000, and 49,000 in a later run | Nothing else failed. p99 was 13 and 18 ms |
| The same, with no limit from the governor, and the old window of 16 MiB | 121,000 | Nothing else failed. p99 was 21 ms |
| The same, with no limit from the governor | 174,000 | The nodes were saturated. 6,873 checks failed |

Three things held the rate down. The medium lane had a third of the limit, which is 85,000 updates a second on a node with one thread. The leader's window came to 120,000, since it hears only after half a second that a record is applied.
And the nodes take about 3 µs for each update before any merge. The first two are lifted. The limit's floor is as it was, at 45,000 updates a second, and on this crowded machine the checks queued enough to keep it near there.

The final build and 179c1c54 then ran alternately, twice each.

| | Updates saved a second | Checks' p99, ms | Small writes that failed | A node's peak memory, MB |
|---|---|---|---|---|
| 179c1c54 | 56,000; 53,000 | 130; 125 | 8,024; 8,333 | 1,984; 2,041 |
| Now | 73,000; 71,000 | 10.6; 10.0 | None | 641; 700 |

A burst of 10,000 updates a second was all saved, and none of 20,462 answers beside it was wrong.

**The target of 200,000 beside half of the peak's checks is missed here, and was not run on four nodes.** By arithmetic, a node of four needs 0.6 cores for the burst and 0.4 for the rest. The burst also adds twice the delta's budget, so debt would slow it before its end.
Of applying such an update, the store is 40% and the skeleton 33%.

## Not done

- **The delta's edits and the copies' chunks are still left to the collector.** They are most of the 2.3 MB/s, of which the delta's part halves at the peak. Any view may hold them for any time, so reusing them needs a pin in every reader. Neither has pointers now.
- **Readers that copy from the window** would have been simpler than borrowing. But each slow watcher would then hold a megabyte of its own.
- **Writes of 100 updates in the small lane** would have had the whole limit and the door's refusals with no new rule. They would also have queued ahead of their key's small writes.
- **One remembered edit for each change**, in place of one for each of its lists, would halve what the copies write. That is about 0.1 µs.
