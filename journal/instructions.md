# Counting a check's instructions

## The problem

After [the work on garbage](holding-the-peak.md) a node's CPU had not moved, and evaluation was half of it. Every profile was flat, and earlier entries had put that down to waits for memory.
These machines have no counters of instructions, so nobody had counted them.

## Two ways to count

We first stepped through 400 checks with `ptrace`, which took a minute and was upset by Go's preemption. Valgrind's `callgrind` then proved to work on Go, with `GODEBUG=asyncpreemptoff=1` and `--fair-sched=yes`.
It gave the same counts on a crowded machine as on a quiet one. Its call graph is wrong for Go, so we added up its addresses by `go tool nm`. It lacks AVX-512, and counts the node's background work too.

**A check of the peak took about 12,000 instructions**, where we had guessed 5,000. That is for 11 objects visited, 20 links, and 24 links of the subject's. 3,600 were outside the evaluator.
A link took 65 instructions, a visit 280, and a link of the subject's filter 29. A batch that ran twice took 47% as long the second time, so about half of the time is not a wait for memory.

The cause is how Go gives out registers. A call saves all of them, so a loop that holds one, even on a path that is never taken, as in `append`, keeps its variables in memory.

## What was tried

Cells are instructions for one check in `BenchmarkEvaluation`, without hashing and without the compiler's profile. The other workloads have 1 million tuples.

| Design | `roles` | `wiki` | `mesh` | `conditional` | The peak's, with subjects in lists |
|---|---|---|---|---|---|
| Before | 25,600 | 50,600 | 24,100 | 9,000 | 12,600 |
| Ordinary visits in loops without calls, and all others as before | 23,700 | 57,700 | 25,000 | 8,000 | 13,700 |
| **All visits leave their edges to one such loop, and subjects in lists are tested in another** | 23,200 | 47,200 | 22,500 | 8,100 | 10,600 |

The second row had the rules for a visit twice, and gated visits paid for both. The third has them once, and costs the peak's checks 2% more than the second.
Our first version only took the calls out of the loop over one record's edges. That left 44 instructions a link and 85 for each call, and gained nothing that we could time.

| Smaller changes | By itself |
|---|---|
| Two names are hashed under both keys in four lanes of AVX2, in place of one name in two lanes of AVX-512 | 730 instructions, from 1,380 on a processor without AVX-512 |
| The decoder keeps an offset, and names are validated by index | 100 fewer |
| A check remembers its visits only after 12 objects other than groups, as well as 96 links | Not timed alone. A folder with many shares had made every check below it remember, which was 1% of a node |
| An edited hot list gets its cell back at its first read, and not at one in four | Not timed alone. Putting such lists together was about 3% of a node |

| What did not help | Result |
|---|---|
| Batches of 128 | 0 and 6% slower |
| A memo of 4,096 edited records in place of 128 | 2% faster and 5% slower |
| Turning to a search from both ends after 10 links and half of the subject's, in place of four times the subject's | 2 and 3% slower. The search's seeds cost what the descent saves |
| Decoding a token by words | 260 instructions against 215 |
| `PREFETCHT1` | Within a tenth of `PREFETCHT0`, either way |

## On quiet cores

These are the evaluator, the hashing and the smaller changes together (04d6c2dc), against the commit before them. Both builds took turns on one core of an AMD EPYC, in `BenchmarkEvaluation` with 20 million tuples, three scenarios, writes and batches of 100. Neither had the compiler's profile, and two clusters ran on other cores.

| | ns a check |
|---|---|
| Before | 3,942, 4,768, 4,295 |
| After | 3,405, 3,972, 3,852 |

That is 10 to 17% less. **A whole node gained far less**: [2 to 5% against the release](holding-the-peak.md#one-region-at-the-peak-and-at-twice-the-peak).

## What the waits are

On one of these virtual machines, a prefetched line of a gigabyte of huge pages cost 42 to 64 ns, and 19 to 30 if four lines shared a small page. So the host's own pages are small, and a wait is mostly for the translation of an address.
Prefetches that were spread between other work cost 118 to 215 ns with that work, and the same in a burst 81 to 114. A check touches about 30 pages.
Only numbering objects by their neighbours would lower that, and the limit's program gained under a tenth by it.
