# Workloads meant to hurt

A workload that is written beside an engine tends to suit it. So `wiki`, `shifts` and `portal` were model-written without sight of the skeleton, the fetcher or the
copies, though with the evaluator's walk known. Each is a product that someone might build, and takes away one thing that makes a permission a matter of reaching.

| Workload | What it takes away |
|---|---|
| `wiki` | Every page is an inner object, ancestors multiply through second parents, and each level has an exclusion |
| `shifts` | Half of the nesting edges have a condition, under grants to 150 or 700 teams |
| `portal` | A document is shared with 3,000 sets, and each is `member - suspended` |

Checks for each CPU-second, in calls of 50, on one node with 5 million tuples and four cores. The machine was busy with other work, and each figure is one run of 12 s:
`quillhouse`'s two differ by noise more than by their commits. Every run was verified, on 3,000 answers.

| Commit | `quillhouse` | `wiki` | `shifts` | `portal` |
|---|---|---|---|---|
| 9948731 | 262,000 | 22,600 | 26,000 | 23,700 |
| 56ec5b9 | 183,000 | 26,100 | 31,700 | 22,700 |

All three fell far under the aim of a third of `quillhouse`. The profiles, at 9948731:

| Workload | Where the time went |
|---|---|
| `wiki` | Reading each ancestor's whole id from the skeleton, 23%, and finding its links, once for each kind, 31% |
| `shifts` | Searches, 64%. Each conditional way starts another, and finding its group by id is 16%. The conditions themselves hardly show |
| `portal` | A walk of all 3,000 sets, too long for a quick pass: 58% is in long ones. The memo of visits is 26% |

We had expected `portal`'s service account, with its 100,000 folders, and its users in 2,000 accounts to cost too. Neither shows in the profile.

## What was done

| Mechanism | Commit | For |
|---|---|---|
| A search passes `A - B` on any object where `B` has no link and the subject's list does not name it. Elsewhere it leaves the set to the walk | 18acee2 | `wiki`'s `view`, `portal`'s accounts |
| One climb from the subject takes every condition to hold, and is paid for by the work that it would spare. Once complete, it drops conditional ways to other groups, and narrows long runs, of lists too | 18acee2 | `shifts`, `portal` |
| The walk reads an object's links once, and remembers no set that has only direct members | a9d6031 | A million parents |
| One search of an upper bound, the first operand of each intersection, settles most denials. The walk tries its way first | 9a04548 | `wiki`'s `edit` |

The same method as above, but 10 s a run, and both built without a profile. "Before" is 352377b's evaluator and skeleton, and "after" 8924df9's. The machine had a load of 35 to 50,
and the same binary's runs differ by up to a fifth. Microseconds are the evaluator's, from a profile.

| Workload | Checks/s offered | Before: a CPU-second | µs | After: a CPU-second | µs |
|---|---|---|---|---|---|
| `quillhouse` | 200,000 | 117,000 | 3.8 | 108,000 | 3.6 |
| `wiki` | 50,000, then 100,000 | 22,500 | 39 | 54,700 | 12 |
| `shifts` | 50,000, then 100,000 | 29,400 | 28 | 52,200 | 11 |
| `portal` | 50,000, then 100,000 | 18,100 | 47 | 79,500 | 2.3 |
| `mesh` | 100,000 | 50,500 | 14 | 49,100 | 16 |

On this machine each is over a third of `quillhouse`. That is flattered by fixed costs: on a quiet one `quillhouse` does twice as many, and there `wiki`, `shifts` and `mesh`
may be near the line. No top rate was measured.

Options and wrong guesses:

- **Reading links once did nothing for `wiki`:** 17 µs before and after. Its cost was a cache miss for each of about a hundred ancestors, one after another. A search overlaps those.
- **The guiding search** took `wiki` from 17 to 13 µs. We expected it to cost `roles`, where a holder's role may lack the permission, and first kept it to recursive intersections.
  `roles` took 9 µs without and 8 with, so that condition went.
- **Deciding conditions inside a search** was not built. It would evaluate those of every link that is passed, and most lead nowhere.
- **Climbing for any two conditional ways** cost `conditional` a tenth of its evaluation. For five or more, that is mostly gone, and `shifts` is the same.
- **`maxUndecidedSteps` stays.** In a deep mesh the subject may be in thousands of groups, so few ways are dropped: without it `TestConditionsInAMeshCostAboutOneWalk` fails.
- **The new tests on every link made an ordinary check a tenth slower,** 1.08 µs against 0.98 with all in cache, which whole nodes were too noisy to show. Pruning once a batch, and
  following a short record's edges where they lie, gave 0.84 (8924df9).
- **A chain of intersections** asks about each level on its way back, which would search the rest of the chain each time. So a reader remembers the last set that it proved.

Ten bugs were planted in these paths. Four passed the tests as first written, and each now has a test that fails: a ban ignored on an object that has no links, such objects left out of a
narrowed list, one of several roots taken as proven, and a ban in an overflowed run.

## Thresholds

| Past it | What happened | Now |
|---|---|---|
| A million parents, with 4,000,000 steps | Unions and exclusions answered in 0.2 to 0.4 s. Intersections and `all` were refused, at five steps a parent | Three steps, and under 1 s. The node peaked at 2.05 GiB with `--memory 2GiB`: a pass's memory is not budgeted |
| 16,384 entries in one run of a subject's list | Nothing was searched, so an owner of many folders walked every mesh of groups | Only sets that read that run are walked (4c7d065) |
| A subject's list of thousands, short of that | Each entry bought four more links of descent, group or not | Only groups count. A relation that bounds a permission counts as a group, so it still does where folders have no parents |
| 4,096 steps of searches that leave ways | Groups were then walked too | Groups have their own count |

The last three were found by reading. The second and third have a test that counts steps; none was timed on a node. No other threshold was tried.
