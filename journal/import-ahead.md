# Reading an import's links before its commit

## The problem

An import's rows bypass the log, so every node read its skeleton's part of them from the owners *after* the commit. A large import's subjects were left to a later read, and until that ended every check needed its subject's list.
On [real machines](peak-on-real-machines.md#onboarding) that happened on 40 nodes at once, and 32% of the run's checks failed. No cell that is sized for checks without rounds can take them all with one.

## Options

| Option | Verdict |
|---|---|
| Make the subjects' links as edits after the commit | [Tried before](skeleton-tracks.md), and worse. Checks with fresh tokens wait for all of the reading, which cannot give way |
| Mark only the subjects that the import touches | The marks must be on every node at the commit, and finding them is most of the reading. Naming them in the record would take megabytes. An import that touches every existing user, as a new company-wide group does, would still take all checks off the fast path. Not built |
| Write edits ahead, with a revision that is filled in at the commit | Nothing to do at the commit, but chains would no longer be in order of revision, which folding relies on. They take 44 bytes a link for the whole wait, and slow the checks of existing objects. Not built |
| Write records ahead for new objects, and hide those objects | A test in every search, and no help for existing objects. Not built |
| **Read, number and sort the links ahead, and keep them beside the graph** | Chosen. Nothing that a reader can see changes before the commit, so an abandoned import needs no undoing |

## What was built

Once an import has passed its validation, the node that commits it announces its parts to every node, and waits. A busy node reads the staged rows from their owners, under the governor. It numbers their objects, and keeps the links sorted, at about 12 bytes each, which count in the skeleton's size.
Announcing during the validation would save a trip, but every refused import would then leave numbers behind.

At the commit:

- The links of subjects, two thirds of all in `quillhouse`, become an *overlay*. A reader adds a subject's part of it to that subject's own links, so this costs nothing for each link. A paced read later writes them into the records. A small import's become edits.
- The links of inner objects become edits. An overlay there would cost a test in every step of every search.
- The labels are there already. Their rule allows for edges that are absent, so the touched hierarchies are labelled ahead, with all announced imports counted in. The commit checks each edge, and labels again if floods have broken many.

No answer depends on the announcement. A node reads the import after its commit, as before, if it was idle, has restarted, has no room, has shed its subjects meanwhile, or was far slower than the others.
An idle node is left out because it has no checks to protect, and a first load would only wait longer.

## The second cause

On the real machines, failures went on for half a minute after most nodes had their subjects back. The run's last metrics show why. In the run before it, each of the 40 nodes had 29 million of its relationships in memory, in about 320 MB.
After `onboarding`, 31 nodes had 8 to 28 million, at 12 to 18 bytes each in place of 11.

A skeleton that lacks subjects stops sparing their lists, and those come before the resources' lists. So nodes that were short of memory unloaded their resources' lists at once. They then had to read them back and number them again, at the pace that an overloaded node leaves to upkeep.
That is an inference from those metrics and the code: we did not repeat the run. Subjects' lists now stay spared while only an import is being read. `TestSubjectsListsStaySparedWhileAnImportIsReadAfterItsCommit` holds that.

We put the stalled imports down to the overload too. An overloaded node leaves all paced work a sixteenth of its cores, and upkeep takes half of that.

## Figures

Each row is one run of `scripts/measure/peak.sh` with one cell of four nodes, the four scenarios, 60,000 checks and 2,000 writes a second. The data began at 4 million tuples.
All servers shared three cores of a busy machine, where the generator was 4 to 9 ms late at p99. So the latencies say little. Without `onboarding` that cell answered 120,000 checks a second, and had a p99 of 12 ms at 60,000.
Every run was verified, and no answer was wrong.

| Code | Seconds | Checks failed | Took a round | p99, ms | Its worst second | Small and large imports |
|---|---|---|---|---|---|---|
| Before | 50 | 17,108 | 16% | 315 | Failed | 19 of 28, and 1 |
| Links read ahead, in a build whose readers did not yet look in overlays. No check of the run names an imported subject | 50 | None | 0.5% | 21 | 60 | 23, and 1 |
| Labels too | 50 | None | 0.5% | 29 | 108 | 18, and 1 |
| Fewer yields too, and other changes to the node | 105 | None | 0.5% | 22 | 66 | 51 of 55, and 2 |

By a profile of the second row, the commit of a million rows still took about 50 ms of CPU, and labelling was 55% of that. The table cannot show what labelling ahead gained.

On a quiet machine each node had a core of its own, with 20 million tuples and 10,000 writes a second. Without `onboarding` the cell had a p99 of 4.6 ms at 300,000 checks a second, and of 21 ms at 500,000.
Beside it, the old code failed 40% of 300,000 a second over 90 s, and finished 14 small imports and one large one.
**We have no such figure for the new code.** Its run was to be verified, which watches every imported row, and passed our time limit before it reported.

That run's log did show commits of 16 to 736 ms. A commit yielded 75 times, and we suppose that each yield cost a saturated node up to 10 ms. It now yields five times. In the table's last row, two nodes' commits took 14 to 107 ms.

One node on four quiet cores had 20 million tuples and 100,000 checks a second. Beside 16 importers none failed, p99 was 7.2 ms, and 85,000 rows were imported a second. That run was not verified.
On three busy cores, `mesh` at 20 million failed none of 45,000 checks a second beside `onboarding`, with a p99 of 46 ms. That run was not verified either. It held four of a large import's five commits, and only 15 small imports.

## Left

- The commit's edits of inner links take time in proportion to the import, about 20 ms for a million rows of `quillhouse`. Checks with fresh tokens walk lists meanwhile. If the edits have no room, those links are still left to a read.
- A large import still voids every copy of a peer's lists, and [a check may wait for an owner that trails](bugs/check-waits-for-owner-after-import.md).
- A halo does not read ahead.
- The announcement adds a round trip to the farthest region. `onboarding` sends one small import after another, and on the real machines at most eight finished in the 27 s before the overload. We did not time that again.
