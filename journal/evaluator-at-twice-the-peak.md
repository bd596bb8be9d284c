# The evaluator, for twice the peak

## The problem, and the outcome

Four one-thread nodes can hold 800,000 checks a second only if finding lists and evaluating take about 1.4 µs a check.
**That aim is missed. A real node's evaluator fell from 2.2 µs to 2.1, and the whole node by 1 to 4%.** No class of visits was removed: each design for that lost, by measurement or by arithmetic.

Two regions ran side by side on 32 quiet cores of an AMD EPYC, and swapped cores each time. Each was `region.sh` with 30 million tuples of seed 9141, which nothing was tuned to, 600,000 checks and 20,000 writes a second, for 15 s after 15.
They had no cap, and no merge had run, so their deltas were young. No check failed, and none of 5,500 verified answers in each run was wrong. The runs lack [the last change](#a-cost-that-we-found-late).

| | Before | After |
|---|---|---|
| `Evaluator.Run`, µs a check | 2.24, 2.21, 2.22 | 2.13, 2.11, 2.14 |
| The nodes, µs a check with the writes | 5.82, 5.76, 5.69 | 5.75, 5.55, 5.63 |
| p99, ms | 5.5, 5.5, 5.6 | 5.5, 5.2, 4.8 |

About 0.03 µs of the evaluator's gain only moved out of `Run`, to the end of the batch.

## How we measured

The same build differs by up to a quarter between processes, even on quiet cores, and these machines have no counters of misses. So each change was given a temporary switch, and one process turned the switches every few batches.
That resolves about 1%. `BenchmarkEvaluation` now times a pinned thread by its own clock, asks about fresh writes, gets huge pages as a node does, and can sleep between batches.

## Where a check goes

These are counts for one check in `BenchmarkEvaluation`, at 20 million tuples with writes. The scenarios have their shares of 800,000 checks a second.

| | Plain | With `huge-group`, `hot-folder` and `deep` |
|---|--:|--:|
| Groups with no subgroups | 4.1 | 5.7 |
| Other groups | 2.1 | 3.7 |
| Folders and organizations | 2.6 | 2.9 |
| Of all those, objects with edits | 0.17 | 0.23 |
| Links of the subject; entries of the list | 31; 4.3 | 24; 3.9 |
| Searches of the subject's links | 1.06 | 1.09 |
| Searches from both ends | 0.01 | 0.12 |
| Rounds, for a batch of 50 | About 16 | About 19 |

A check took about 8,700 instructions by callgrind. We then left parts out in turn, which gives wrong answers and shows the most that any cure could gain. This is one run of the mix on a busy machine, in batches of 150.

| | ns a check |
|---|--:|
| Everything | 2,023 |
| **The same batch a second time, so that nothing waits for memory** | **1,432** |
| **No rounds at all: only hashing, the names, the subject's links and the resource's list** | **1,129** |
| Both of those | 692 |
| No list that has edits, nor its walk | 1,774 |
| No search from both ends | 1,868 |
| No round after the twelfth | 1,955 |

**That is what stands in the way.** A perfect cache would only just reach the aim, and a walk that cost nothing would leave over half. The benchmark edits about four times as many lists for each check as a node of the peak sees, so it overstates the fifth row.

## What each change gained

Cells say how much slower a check was with that change switched off. The real nodes are those of a third region on the quiet cores, with the same load, in three runs. The benchmark's column is one run on a busy machine, on data that had taken 40 s of writes.

| Change | Real nodes, % | The benchmark, % |
|---|---|--:|
| [A burst is prefetched in three passes](dropped-prefetches.md) | 1.9, 1.2, 1.0 | 2.7 |
| A round's entries are prefetched before they are loaded | 0.6, 0.4, 0.9 | 1.0 |
| A port's batch has up to 256 checks, in place of 64 | 2.8, 1.1, 1.0 | 2.4 |
| The skeleton's chains of edits are prefetched together | 1.2, 1.0, 0.8 | 1.2 |
| Edited lists' parts are prefetched together, and hot lists are numbered together | 0.1, -0.4, -0.5 | 0.7 |
| **All five** | **5.4, 3.3, 3.2** | **6.6** |

- The fifth gains nothing while a node has room to copy its edited lists. It gained 2.9% in one run of the benchmark in which few were copied, as under the cap, and that is why it stays.
- Each record's edges are now sifted at once, so the fans that waited for the end of a round are gone. We could time no gain from that, and it stays because it is simpler.
- The memo of edited records has twice the slots, each one cache line with room for six edges, and is prefetched. That was not timed apart, and takes 128 KB for each evaluator in place of 40.
- Nothing new is remembered past a batch, and no record, edit or saved file has changed its form. So the skeleton's size is the same. A write's cost was not measured: it has the new bursts, and a changed `list.Apply`.

## A cost that we found late

The other workloads ran as separate processes on the quiet cores, three times each. All but one were within the noise, and `bindings` was 11, 45 and 39% slower.
Its spaces have long chains of edits, which the prefetching followed for 64 steps before the reader followed them again. It now stops after four to six.

These runs came after that, with switches, at 2 million tuples on a busy machine. Cells say how much slower a check was with all five changes off, in percent.

| `bindings` | `mesh` | `roles` | `records` | `conditional` | `wiki` | `library` | `broadcast` | A lone check |
|---|---|---|---|---|---|---|---|---|
| -2, -2, -1 | 0, 0, 4 | 0, 2, 3 | 3, 3, 4 | 3, 4, 5 | 2, 4, 8 | 3, 6, 10 | 6, 6, 7 | 0, in one run |

## What lost

| Design | Result |
|---|---|
| A bit for each object that has links, so that a leaf group is never visited | From 3% slower to 1% faster, in two forms and two runs. The bits cost what the entries did. The trial did not keep them up to date, and we did not keep it |
| [Queuing all links unseen, and sifting them in flat passes](unshipped/sift-in-flat-passes.patch), as the limit's program does | 60 instructions a link in place of 57, and the same time |
| [One loop without calls for the addresses of records](unshipped/records-in-one-loop.patch) | No gain. Only its first part, which finds an entry's place once, gained: 2% |
| Allowing a check from its list, before its subject's links are read | About 1% in a real node, for a second place that decides |
| Searching from both ends at once, for a subject of four sets or fewer | 2 to 3% faster on the mix, and 11% slower on `bindings` |
| Half or twice the descent before a search | Within 1%, and 4% slower |
| Filters of two or four times the size; filling hot cells a quarter as often; prefetching the dictionary's headers | Each within about 1 to 2% |

**Closures of hot folders or documents were not built.** They are the only design that would remove visits, so here is the arithmetic. The walk is 44% of a check, and three quarters of it lie behind folders.
With 16 MB for closures, about half of the checks would find one. A closure has about 40 sets to test where the usual walk stops after 12 visits, so it would save perhaps 60% of that walk.
That is a tenth of the evaluator, less the cost of making them. An exact rule for ending a closure needs an index from every group and folder to the closures that hold it, since checking a stamp for each would cost as much as the walk.

## Wrong guesses

- **That fewer instructions would show.** Go spends about 125 on a visit and 42 on a link even in a function by itself, and three arrangements of those loops took the same time.
- **That the empty rounds at the end of a batch were costly.** They are 3%.
- **That the benchmark stood for a node.** The first form of the prefetching [gained a tenth there and made nodes slower](dropped-prefetches.md#our-mistake). Gains in nodes were about half of the benchmark's.

## What is left

The part before the first round is now the larger one, and no piece of it is over a tenth: hashing two names, four loads to reach the subject's links, making its filter, and finding and sifting the list.
The limit's program does that part in a fraction of the time because it stores each subject's filter, and finds a record in one step from a name. Both would change the skeleton's form and cost memory that a capped node lacks.
