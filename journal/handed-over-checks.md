# What a `new-enemy` check waits for

## The problem

In [ten minutes of the whole peak](holding-the-peak.md#ten-minutes-of-the-whole-peak), only `new-enemy` passed 10 ms, and the overall p99 was 5.6 where the aim is 5.
We also suspected two regressions: that [longer ticks and the shared helper](longer-ticks.md) made an overload worse, and that [the log's longer gathering](write-costs-again.md#all-of-those-together) made `new-enemy` slower.

## How we measured

Separate runs differ by more than these changes do. So a throwaway build switched each variant on or off every 2 s, in all processes at once, by the wall clock. It also logged each step of every `new-enemy` check.
It made **eight times as many of those checks** as the benchmark does, so its figures for that class are steadier than a real run's.

| Run, on an otherwise idle virtual machine of 32 AMD EPYC cores | Tuples, a node's memory, seed | Judged |
|---|---|---|
| Five regions at the peak, with every combination of five variants equally often | 8 million, 900 MiB, 9204 | 320 s |
| Three clusters of one region side by side, with variants drawn at random | 10 million, 512 MiB, 9203 | 56 s at 400,000 checks a second, and 56 s at 800,000 |

No verified answer was wrong. An earlier run of five regions says nothing of the variants: its host withheld two cores, and 1.4% of its checks failed.
These runs have a tenth of the whole peak's data, and no run of the finished code is among them.

## The waits

These are the 9,500 checks that were handed over in five regions, with all variants together.

| From, to | Median, ms | p99 | What it waits for |
|---|---|---|---|
| Due, to read by the lagging node | 1.0 | 3.5 | The generator's one thread, and the node's tick |
| To its handler's start | 0.3 | 1.3 | The evaluation of the rest of that slice |
| To the helper | 0.4 | 2.9 | The helper's one thread |
| To the helper's answer | 0.1 | 1.2 | Rarely a round, since the list comes with the check |
| Back to the lagging node | 0.3 | 2.5 | That node's one thread |
| To the generator | 0.4 | 2.5 | The generator's thread |

**We had guessed that records came late to a whole region. They do not:** for 99% of the checks, a node of the region had the record at least 21 ms before the check was due.

**We had also taken the handed-over checks for the slow ones, and they are not.** They are a fifth of the class, and their p99 was 8.2 ms where the others' was 8.1. Of the class's 202 checks over 10 ms, 42 had been handed over.

## What each change gains by itself

These are from five regions. Each cell has the figure without the change, and then with it.

| Change | All checks' median, ms | Their p99 | Handed over, p99 | All of `new-enemy`, p99 | Nodes' cores | Outcome |
|---|---|---|---|---|---|---|
| **A tick leaves 0.4 ms beside the port's work, in place of 0.7.** So it stays at 1 ms until the port uses 60% of its time | 2.12, 1.93 | 4.86, 4.64 | 8.2, 8.0 | 8.3, 7.9 | 11.87, 12.13 | Kept |
| **On one processor, the handlers of up to four declined checks start before their slice is evaluated** | 2.03, 2.01 | 4.80, 4.72 | 8.5, 7.4 | 8.4, 7.8 | 12.07, 11.93 | Kept |
| Both | 2.12, 1.93 | 4.92, 4.62 | 8.7, 7.2 | 8.7, 7.6 | 11.98, 12.11 | |
| A node asks two peers at once, while it has hedges to spare | 2.02, 2.02 | 4.78, 4.74 | 8.2, 7.6 | 8.1, 8.1 | 11.97, 12.03 | Not kept. It doubles the work of a hand-over, and the class gains nothing |
| The Go client gathers for 0.6 ms, in place of 0.9 | 2.08, 1.96 | 4.82, 4.69 | 8.0, 8.1 | 8.0, 8.2 | 11.92, 12.09 | Not kept. The generator took 6% more, and a real network pays for each packet |

The two losers are 10b3e5c5, and 1d83ccbe removed them. The timed build had no limit of four declined checks, which this traffic hardly reaches. The limit keeps a flood of such checks from going ahead of other clients' calls.

| With both changes, in each third of the run | Without | With |
|---|---|---|
| All checks' p99, ms | 4.81, 4.83, 5.09 | 4.48, 4.68, 4.67 |
| Their p99.9 | 10.0, 10.0, 10.7 | 8.3, 11.2, 9.2 |
| `new-enemy`'s p99 | 8.5, 8.9, 8.7 | 7.4, 7.3, 8.0 |

**No gain is shown for p99.9**, which stalls decide. In the three single regions, fixed ticks of 1 ms took 0.3 ms from the median and 0.8 to 0.9 from a handed-over check's, for 5 to 7% more of the nodes' time. The early start took 0.5 to 0.7 ms from the latter.

## Neither suspected regression is real

| At 800,000 checks a second, in three clusters | Thousands answered a second | Nodes' cores |
|---|---|---|
| Ticks of up to 2 ms | 802, 787, 797 | 3.58, 3.64, 3.49 |
| Ticks of 1 ms | 800, 776, 780 | 3.69, 3.69, 3.66 |
| The shared helper | 802, 794, 776 | 3.67, 3.64, 3.55 |
| A helper at random | 800, 770, 799 | 3.61, 3.69, 3.59 |

Long ticks help an overloaded node a little, so they stay for that. The helper makes no difference that these runs can show.
The clusters failed 0, 2.0 and 1.2% of their checks, and none held 10 ms. The earlier 12 to 24% had twice the data and a busier host.

| The log's gathering, in five regions | `new-enemy`'s p99 in each third, ms | All checks' p99 | Voters' cores |
|---|---|---|---|
| As it is | 7.5, 8.0, 8.1 | 4.69 | 1.56 |
| As it was: frames at most 8 ms apart, and forwarding every 4 | 8.2, 7.9, 8.7 | 4.83 | 1.81 |

With a lone voter, that p99 was 8.9, 7.7 and 9.2 ms with its gathering, and 8.3, 8.3 and 7.9 without. The medians were 3.2 to 3.5 either way. The six pairs that raised the suspicion had compared the slowest of a few hundred checks.

## The collector, and the compiler's profile

A small node's heap profile had about 108,000 live objects. OpenFGA's regular expressions were 28% of them, and the blocks of the delta's fingerprints 20%. Larger first blocks might spare a tenth of the objects, at the cost of the delta's budget, so we left them.
Marking is usually no single stall. In twelve collections of three nodes, on the busy host, it took 11 to 20 ms of processor time, and half of them spread that over more than 60 ms.
But two made allocating goroutines assist for 7 and 12 ms. Go begins a collection only about 4 MB before its goal, so a large allocation during one pays for most of the marking. We did not try to begin collections earlier.

The compiler's profile is not stale. Functions that no longer exist have under 1% of its samples.

## What is left

**A whole peak will probably still show a minute in which one region's `new-enemy` passes 10 ms.** With all variants together, 0.4% of the class did, and three of a region's 240 checks are enough. By arithmetic, at least one such minute in fifteen fails.

The class is sent to every node, so most of its checks need a round to the document's owner. By reading, the reply of such a check then waits for the next tick and that tick's slice, even on a connection that has no other call.
Sending it at once might save 1 ms, and would cost no packet on a connection that is seldom read. We found this last, and neither traced nor tried it.
