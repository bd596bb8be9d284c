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
An object with a million parents was not tried.
