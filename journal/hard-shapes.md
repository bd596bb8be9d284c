# The shapes that left the batch

## The problem

One node of four cores should hold 250,000 single checks/s on every workload. `scripts/measure/workloads.sh` at `7574183` gave these µs of CPU for each answered check.
Each is one run of 8 s on 10 million tuples, five side by side, on a host that withheld about two cores.

| `wiki` | `shifts` | `portal` | `mesh-tangled` | `mesh-cycles` | `mesh`, `mesh-linked` | `library` | `bindings`, `conditional` | `roles` | `records` | `broadcast` |
|---|---|---|---|---|---|---|---|---|---|---|
| 24 | 21 | 18 | 17 | 16 | 13 | 12 | 11 | 10 | 9 | 7 |

The first five failed 11 to 38% of their checks. Batches left 13% of `wiki`'s checks undecided, 35% of `shifts`' and 20% of `portal`'s. Those paid for a pass as well, whose loads overlap with nothing.

## What each change gained

These are µs a check in `BenchmarkEvaluation`, at 4 million tuples and 500 writes/s, on a busy machine. All builds of a workload ran at once, and took turns of 20 ms.
Each is one run, on seed 4821, which we had not tuned to. Builds that hardly differed came within 5%, or 10% on `mesh-tangled`.

| Change | Workload | Before | After |
|---|---|---|---|
| Goals share a gate; a ban is decided before what lies beyond it; one small table remembers a batch's visits | `wiki` | 17.1 | 9.6 |
| A check may follow 4,096 links, not 2,048 | `wiki` | 9.6 | 9.5 |
| A short record is followed where it lies, through an empty exclusion too | `wiki` | 9.5 | 8.2 |
| A list's long run is tested against the subject's sets, or else read in growing pieces | `portal` | 8.9 | 1.8 |
| Conditions between groups are evaluated as they come, up to six different ones for a check | `shifts` | 12.2 | 8.2 |
| An entry has the weight of a long or edited record | `shifts` | 8.2 | 7.0 |
| Short stored contexts are kept decoded | `shifts` | 7.2 | 6.0 |
| A meeting marks plain links where they lie | `mesh-tangled` | 15.7 | 13.1 |

- `shifts` has only three different stored contexts. Where each edge has its own, neither change to conditions gains anything, and a check may evaluate six in vain. We did not time that.
- All these changes together gave `mesh-tangled` only 3% on that seed, and nothing on seed 6337.
- Most of `portal`'s time was its managers, who are in 2,000 accounts. A pass numbered all 3,000 entries of a list before it tested the first, though one in ten would do.
- Evaluating conditions only inside meetings gained nothing. Each conditional link of the first descent still had a goal, and so a meeting, of its own.
- Sharing every gate cost `bindings` 12 to 17%, and `roles` 15 to 23%. Now only gates that lead to more are shared at once. **Those two are still 3 and 9% slower than before, and `conditional` 6%**, on seed 6337.
- The first version shared gates between different checks. The new property test found that at once.

## Hubs

Profiling a whole node showed what the benchmark hides: on `mesh-cycles`, making [hubs](hubs.md) took 15% of its time. Cuts void them within moments, but one that had served at all kept its low price.
Now the price doubles unless the marks that a hub spared exceed its links, and its loads overlap. On seed 6337, making hubs fell from 19% of the batches' time to 9%.

Seed 4821 made `mesh-tangled` twice as costly as seed 1. There 0.5% of checks must find a lone link between two large cycles, with 10,000 marks each, and labels cannot guide within a cycle.
Such a meeting now asks for a hub where its sides met, and a hub's side may have twice as many groups. With long passes and hubs counted, a check fell from 24 µs to 12 on that seed, which this change was tuned to. Seed 6337 has few such checks, and gained 4%.

## Whole nodes afterwards

**250,000 checks/s at 10 ms is not shown for these workloads.** The one later run, on seed 7759, had a host that withheld 14 of its 32 cores, and it timed out after seven workloads.
The generator shed checks in all seven, and only `bindings` failed none. None of 25,000 verified answers was wrong.
An answered check took 16 µs on `wiki` and `shifts`, 14.5 on `mesh` and `mesh-linked`, 20 on `mesh-cycles`, 26 on `mesh-tangled`, and 11 on `bindings`. The aim needs about 12.

## What did not help

| Tried, on seed 1 | Result |
|---|---|
| Marking a descent's groups only when it comes back to them | 5% more on `mesh` |
| Resting the climb while the descent is far above | 2 to 4% more |
| Longer steps once the two sides are near; a quarter of the first descent | 4 and 5% less, which is within the noise |
| A first table of marks twice as large; steps that grow twice as fast | Within 3% on `mesh-tangled` |
| Batches of 128 | 8% more on `mesh-tangled`, and 1 to 5% more on `quillhouse` |

**`quillhouse` gained nothing.** With three scenarios at 40 million tuples, in cold batches of 100, it took 2.7 and 3.3 µs before and 2.8 and 3.4 after. The table of visits was 2% of that, so groups no longer use it; we did not time it again.
A check visits about 11 objects, of which 4 have no links. Waiting for their entries is 13% of its time, and prefetching 8%. No other line is over 2%.

## At 250,000 checks a second, with mended hubs

**`bindings` and `mesh` now hold 10 ms. `mesh-cycles` and `mesh-tangled` come near it once they are warm, and `shifts` and `wiki` still miss it by far.**

    F="--rate 250000 --warmup 6s --duration 15s"; TUPLES=10000000 SEED=9617 SETTLE=20 scripts/measure/workloads.sh "$F" "$F" "$F"

These are three runs in a row at `2db5142b`, on a new seed, with four nodes side by side on a quiet machine of 32 cores. The first begins 6 s after the node has started. About 150,000 answers of each run were verified, and none was wrong.
No earlier commit ran beside them, and that commit also has [a faster batch](instructions.md), so they do not say what [mending hubs](hubs.md#mending-a-hub) gained by itself.

| Workload | p99, ms | Checks that failed | Cores |
|---|---|---|---|
| `bindings` | 6.3, 5.3, 8.8 | None | 2.9 to 3.1 |
| `mesh` | 4.6, 7.2, 4.0 | None | 2.8 to 3.0 |
| `conditional` | 25, 4.1, 3.8 | None | 2.7 to 2.9 |
| `mesh-linked` | 165, 4.6, 3.6 | 0.1% of the first run | 3.8, 2.9, 2.7 |
| `mesh-cycles` | Failed, 13, 11 | 1.5% of the first run | 3.3, 3.1, 2.9 |
| `mesh-tangled` | Failed, 19, 10.3 | 7% of the first run | 3.5, 3.2, 2.9 |
| `shifts` | Failed, 50, 155 | 4.5% of the first run | 3.6 to 3.7 |
| `wiki` | Failed, 128, failed | 13% of the first run, and 2.5% of the third | 3.8 |

The meshes grow cheaper from run to run, probably as searches pay for their hubs. Making those at a start is the next thing to try.

- A check of `wiki` follows about 90 links, and half of all links are those of `edit`, which is a fifth of the checks. A table of visits eight times as large saved next to none, so the links are real ancestors and not repeats.
- Conditions are a quarter of the evaluation of `shifts`, and CEL's own work is under a third of that. The rest binds the arguments. Those are now reused, which was not timed by itself.
