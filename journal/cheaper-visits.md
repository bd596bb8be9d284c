# Cheaper visits, gates and conditions

## The problem

`wiki` and `shifts` filled four cores at 250,000 checks a second. With a twelfth of the data they cost nearly as much, so the time was in instructions and not in waits for memory.
A check of `wiki` made 57 visits at about 480 instructions each. A fifth of its checks, those of `edit = (author + parent->edit) & view`, opened a gate at every page.

## Gates

These are instructions for one check of `wiki` by [callgrind](instructions.md), without the compiler's profile, and µs in `BenchmarkEvaluation` at 800,000 tuples. Each pair of builds ran side by side on a busy machine, where equal builds differ by up to 8%.

| Each change, on top of those above it | Instructions | µs, before and after |
|---|--:|--:|
| A shared gate has one goal, in place of two and an entry in a table | 50,500 | 11.6, 11.9 |
| A lone gate on a short record goes straight to its first operand | 40,300 | 11.9, 10.1 |
| Ordinary visits, and those through an empty exclusion, are made in one loop without calls | 36,600 | 9.7, 8.9 |
| `a & (b - c)` is compiled as `a - c`, if the schema shows that a lies within b | 25,600 | 8.2, 6.2 |
| A batch has 128 spare links for each check, which its longest checks may take | Within the noise | 6.0, 5.8 |

- The first gained nothing, and stays because it has one structure fewer.
- The one loop has the rules for a visit a second time, which [an earlier entry](instructions.md) had rejected. It now serves exclusions too. It took 4% off the batch's instructions for `quillhouse`.
- **The largest gain serves only schemas that inherit bans by writing `& view`.** A chain such as `(editor + parent->edit) & active` gets only the other four.
- The spare links halved the time in passes, which begin a check again and take several times as long for each link. A lone check gets no more than its 128, so one that needs a climb still comes to it soon.

Not built: searching without gates and verifying only the way that was found. It would be cheaper still, but each ban that applies would cost a pass.

## Conditions

| Change to `shifts` | Effect |
|---|---|
| A stored context is kept as CEL's values, and not only decoded | 7.2 to 6.8 µs |
| Guarded links are decoded straight into their places | 6.8 to 6.4 µs |
| The climb examines a group for each link of its step, since many have no parents | 10.6 steps a search to 6.4, and 35 marks to 30 |
| A request's context is decoded once if it recurs | Decoding was 6% of a node. It was not timed afterwards |

`shifts` has 3 stored contexts and 24 in its requests. Where each has a time to the second, the first and the last change gain little.

| What lost | Result |
|---|---|
| Most steps for the side with fewer groups: "search: try giving most steps to the side with fewer groups", which the next commit removes | Without the third change, 8.7 steps and 28 marks. It needs a rule for choosing a side |
| Three or four times the links for the climb | 5.1 and 4.3 steps, but up to a fifth more marks on `mesh-tangled` |

An independent tester (a model) compared 8.6 million checks of these changes with its own evaluator, with schemas that just miss the rule for intersections, and found no wrong answer.

## Whole nodes

    TUPLES=10000000 SEED=8601 SETTLE=15 scripts/measure/workloads.sh "--rate 250000 --warmup 6s --duration 8s --sample 5000" "--rate 250000 --warmup 1s --duration 8s --sample 5000"

`f073f0f3` and the same with these changes and [the new hubs](many-centres.md) took turns three times, with four nodes side by side on 32 cores of an AMD EPYC. The cache of requests' contexts and the changes to a start came later.
Each turn began with a start, so the runs come in pairs. No verified answer was wrong. The host withheld most in the first turn of the new build, 26 CPU-seconds, and 19 in the second of the old.

| Workload | p99 before, ms | After | Cores before | After |
|---|---|---|---|---|
| `wiki` | Failed, 100; failed, 195; 24, 80 | 7.5, 9.1; 6.6, 5.8; 5.8, 5.9 | 3.7 to 3.8 | 2.8 to 3.1 |
| `shifts` | 24, 103; 31, 108; 9.2, 88 | 12.5, 20; 10.3, 8.3; 7.0, 7.8 | 3.5 to 3.8 | 3.2 to 3.6 |
| `mesh-cycles` | 9.4, 10.3; 19, 40; 7.7, 14 | 7.5, 8.6; 6.1, 5.9; 5.8, 5.8 | 2.8 to 3.1 | 2.4 to 2.7 |
| `mesh-tangled` | 145, 10.0; 8.4, 8.6; 7.3, 8.8 | Failed, 11.6; 7.2, 8.9; 4.7, 6.9 | 3.0 to 3.3 | 2.5 to 3.5 |

These nodes had no cap on their memory, so the old hubs all fitted.
