# Reading a batch's cold lists together

## The problem

A list that was on disk cost its check a reader's goroutine, two system calls, and a batch of its own afterwards. With the page cache capped and uniform documents, one thread answered 17,800 of 25,000 checks a second, at 56 µs each.
The aim was 20 µs. [merge-stalls.md](merge-stalls.md) has an earlier design, which read through the page cache.

## Ways to read

A small C program read random pages of real segments under a cap of 30 MB, on one core of a virtual machine. Each figure is one run of 1.5 s, in µs of processor time for a read.

| Way | 1 at a time | 16 | 64 |
|---|---|---|---|
| `readahead` for each, and then `pread` | 47 | 11.6 | 10.1 |
| `io_submit` with `RWF_NOWAIT`, which only begins the reads, and then `pread` | 54 | 12.9 | 12.7 |
| io_uring, through the page cache | 50 | 14.0 | 13.3 |
| **`io_submit` with `O_DIRECT`** | 37 | 6.7 | 4.7 |
| io_uring with `O_DIRECT` | 42 | 6.2 | 4.6 |

We had expected one submission to be the gain. It is not: the page cache's allocation and reclaim are half of the cost, however the reads are submitted. io_uring adds nothing, and containers commonly forbid it.

A direct read loses where the cache would have had the page, which costs about 2 µs. Asking the cache first starts a read through it, and `cachestat` needs Linux 6.5.
So one rule decides: lists are read directly once the memory that the process's limit leaves could hold under a third of their files. Popular documents have copies in memory either way.

## What was built

- A turn's misses are queued together, and one reader takes up to 64. It reads their blocks in one step without a processor, makes the lists, and resumes the checks as one batch. Peers' requests join the same batches.
- A list that is long, has many edits, or must be built from rows goes to the old readers, so it holds up no batch.
- The batch is only a cache of blocks. Checksums are tested where they always were, and a read that fails is repeated the plain way, which reports the error.
- A list that ended its block used to read the next block to learn that. The index knows, so it no longer does.
- Reads give up their processor on a node of any size. Before, 48 readers could hold all of a node's.
- The index of blocks is searched from where the ID's value points. The binary search was 4.7% of a cold check.

Parking the checks on the port's thread, and polling at the next tick, was not built. It would save one change of thread for each batch, which was under 3% of the profile.

## Results

These are `CAP=disk scripts/measure/large.sh` with the `cold` scenario on a quiet machine, once each, with under 1% of the lists in memory and answers verified.

| | Offered | Answered | p50, p99 ms | µs a check |
|---|---|---|---|---|
| 250 million, one thread, before | 25,000 | 17,800 | 83, failed | 56 |
| The same, after, but for the index's search | 25,000 | All | 1.7, 10.3 | 35 |
| 1 billion, two threads, while merges took a quarter of the time | 40,000 | All | 3.2, 11.3 | 41 |
| 60 million, one thread, with nothing to merge | 20,000 | All | 1.2, 3.9 | 27.7 |
| The same | 30,000 | All | 1.5, 5.2 | 23.3 |
| The same | 40,000 | All | 1.9, 6.7 | 20.3 |

Each was judged for 8 to 15 s. In the last three, 72% of the checks read a list from the disk. That disk's limit was not measured. The one in the first table gave 75,000 reads a second.

**20 µs was missed,** narrowly on a small node that is nearly full, and by far on a large one. System calls alone took 12 µs of the 35. On a crowded one, a check's time divided as follows.

| Step | Share |
|---|---|
| Finding the block, and the record in it, and making the list | 28% |
| The reads | 18% |
| Evaluating, twice | 16% |
| Tasks, flights and their replies | About 12% |
| The port, the scheduler, the log and the collector | The rest |

A file holds rows with names, so each read hashes about eight names to find its record, and then each subject's. Lists stored with IDs would spare most of that, for 22 more bytes a tuple on disk.
The first evaluation could stop as soon as it lacks the resource's list.
