# Evaluation in thin batches, with cold caches

## The problem

In [the peak on one machine](peak-on-one-machine.md) the evaluator took 9.8 µs a check and 58% of a node, against 2.4 µs in one quiet node's full batches. The whole peak on 16 cores needs about 3.

## Where the time went

`BenchmarkEvaluation` now takes scenarios, a size of batch, writes, and memory to read between batches. These are µs a check before any change: 20 million tuples, batches of 24,
10,000 writes/s, and each scenario at its share of 2 million checks/s. They are single runs in one process, on a busy machine.

| Plain | With `huge-group` | With `hot-folder` | With `deep` | With all three |
|---|---|---|---|---|
| 4.4 | 3.9 | 4.4 | 5.7 | 6.4, 6.1 |

- So a `deep` check took about 17 µs, and a tenth of the checks were over a quarter of the time. An allowed one went down 25 levels, and waited for memory twice at each.
- A third of the time was in prefetch instructions, and about a sixth in loads that nothing had prefetched: the bit for "has links", blocks' headers, the dictionary's headers and the delta's edits.
- Half of the process's memory was on huge pages. A table of a few megabytes gets few, since its neighbours in the heap have touched the pages at its ends.
- One random load took 130 to 170 ns in as little as 4 MB, and 290 ns in 1 GB of huge pages or 580 of small ones. Sixteen at once took 12 to 61 ns each. So the shared cache hardly helps here.
- Batches of 64, no writes, and no reading between batches each changed less than the noise between processes.
- These machines have no counters of misses or instructions, so we counted neither. Checks with fresh tokens were not timed apart. In one overloaded region, 1% of checks came alone, and took 10 µs.

The same build took from 2.5 to 7.4 µs on plain traffic as the machine's load changed. So each comparison below ran both builds at once, taking turns on one core after every batch. A build differed from itself by up to 4%.

## What each change gained

Each row is against the one before, in two to four samples of 2 or 3 s, on the seed that we tuned to.

| Change | Less time |
|---|---|
| Prefetch in bursts from one loop; list pages of one kind together; reuse the last meeting's memory | 7% and none on plain traffic, and 20% with `deep` |
| Load a round's entries in one loop; queue links and search a subject's edges without branches; apply a few plain edits without sorting; tell from the delta's index alone that a list has edits; trails | With the row above, 29 and 30% on plain traffic, and 24% with `deep`. Not timed apart |
| Prefetch a copy, or the newest edit, only of a list that is not in place; while there is room, copy every fourth list that is put together | 4 to 13%, rising as the copies were made |
| No bit for "has links". It spared lines, but was a third wait in every round | 3 to 10% |
| **All of these, with the three scenarios** | **30 and 31%**: 8.7 and 8.4 µs became 6.0 and 5.8 |
| Collapse small pages wherever all 512 are resident | About 15%, before and after in one process: 4.1, 3.8 and 4.6 µs became 3.5 three times |

`mesh` is within 7% of what it was. Long searches were at first a tenth slower, until a meeting noted only its first 64 groups for a trail.

### Trails

A closure of a hot group would be exact only until the next cut below it, and `deep` has ten a second. A *trail* is one way down that an earlier meeting took. It is only a hint: the next meeting loads all its
groups at once, and reads each link at its own snapshot. So nothing has to end it, and it takes 512 KiB for a whole graph. An allowed `deep` check's meeting fell from 25 steps and 200 marks to 4 and 124.

Looking only from the descent's first group found a trail for half of those meetings, and looking from four finds one for 88%. We did not learn why the first so often had none. With 6 links a step in place of 12,
a meeting took 7 steps and 97 marks, which we did not time. In `mesh` a ninth of the meetings that met had a trail, since it asks about so many different groups.

## At the peak

This is "router: do not take a lull on a long route for a growing queue" against the same with only these changes, in turns, on a machine that ran nothing else. `peak.sh` had five regions, 20 million tuples,
seed 83 and 1 million checks/s, for 10 s. Each run verified over 20,000 answers, and none was wrong. The compiler's profile had been made before the changes.

| | Before | After |
|---|---|---|
| The evaluator, µs a check | 7.2, 7.3, 7.2 | 4.7, 4.9, 5.0 |
| Its share of a node | 50, 49, 50% | 38, 39, 40% |
| Server cores | 16.7, 17.5, 15.5 | 14.5, 15.3, 14.3 |
| p99, ms | 7.2, 12.2, failed | 6.3, 8.4, 120 |
| p99 of the worst class in any region | 11.3, 21.9, failed | 11.9, 13.4, 148 |
| Checks that failed | 0, 0, 548,722 | 0, 0, 849 |
| Seconds that the machine's cores waited for its host | 5, 124, 169 | 9, 71, 194 |

The host starved the third pair. The generator shed checks in three runs, of which two failed none while they were measured. **The aim of 3 µs is missed, and no run held 10 ms in every class.**

Collapsing pages took 2 to 3.4% of a node's time in these runs, which began seconds after its start. That should end once the heap stops growing, but we did not run long enough to see it.
Nor did we time the peak with everything but the collapsing, so its net gain and its effect on the tail are not known.

## Resources in the graph

A schema that has an arrow to `doc` makes documents inner objects, so the skeleton then holds them all with no new code. Their direct grants lie on the subjects' side. The same build ran both schemas.

| | In lists | In the graph |
|---|---|---|
| Plain, µs | 2.8, 4.2, 4.0 | 2.1, 3.9, 3.7 |
| The three scenarios, µs | 5.5, 5.4 | 4.9, 5.1 |
| The skeleton, B a tuple | 9.4 | 16.4 |
| From the start to the first check, about | 16 s | 20 s |

We had expected a third, and four of the five samples gave 6 to 12%. A document still takes a cell, an ID, an entry and a record, and each subject's record grows. The lists would also have to stay, for the reasons in
[batches](batches.md#why-resources-stayed-in-lists). So resources stay in lists. The cost to writes was not measured, and a graph of only a node's own resources was not built.

## What did not help

| Tried | Result |
|---|---|
| Prefetching the next round's entries after every eight visits | 1 to 2% more time |
| Beginning a meeting while the check's other visits go on | 1 to 3% more |
| Batches of up to 128, with 90 checks at a time | Within 4% either way |

We had guessed that the prefetches stalled because they were scattered, and that bursts would give back most of that third. By themselves they gave little: the waits moved to the next load that nothing had prefetched.
Since neither larger batches nor fewer rounds help now, what is left seems to be the number of lines and instructions, spread evenly over names, lists, the walk and meetings.

Not built, by arithmetic alone: a cache of hot resources' numbered lists could gain only part of what the graph did. Closures of hot folders would serve about two thirds of checks and spare a sixth of the time,
but writes go to the same hot objects, one for every 20 of a region's checks.

## Linked hierarchies

At 3 million tuples, `mesh-linked` costs 2 to 2.6 times `mesh`, and `mesh-tangled` 3. In the second, 1.1% of meetings ran out of links with about 4,200 marks each, and went on in a pass. The rest were nearly as cheap as in `mesh`.
We suppose that those are denials between two hierarchies that one edge has given the same origin. That is not mended.
