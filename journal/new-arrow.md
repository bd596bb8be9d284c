# Why a new arrow over every document fails checks

## The problem

A node [refused 21% of 100,000 checks a second](write-garbage.md#measured-afterwards) after a schema added `attachment`, with `permission view = doc->view`. We blamed the skeleton, which must then read every document.
**That was wrong. The arrow changes which list holds a document's users.** The last section has the cure.

`plan.chooseHomes` gives the subject's list the direct members of every set that an arrow reaches. So the arrow moves a document's owners, editors, viewers and banned users out of its list, and into theirs. At the schema's revision:

1. Every table of documents' lists and of users' lists is stale, and leaves memory. A check builds its lists from rows on disk until its shard has been merged again.
2. The skeleton lacks the moved kinds, so a check needs the user's list too, which it had done without.
3. Every shard's merge is overdue. Those take up to half of the cores, and do not give way.

## The evidence

One node had three cores of a busy machine, 4 million `quillhouse` tuples and 60,000 checks/s for 14 s. It was 482f380b, without the compiler's profile.
The second row is a throwaway build, in which `chooseHomes` did not call `share` for an arrow to `doc`. The first two rows ran in turn. The last two runs of each verified about 5,000 answers, and none was wrong. No run checked an attachment.

| Change of schema | Failed | Lists built from rows, in the first run | Peak memory, GB |
|---|---|---|---|
| `doc->view` | 3.8%, 5.3%, 6.6% | 97,000, in 4 s | 1.7 |
| The same, with no kind moved. The skeleton still gains 930,000 links | None in three runs | None | 0.7 |
| An arrow to a new `permission inherited = parent->view`, which moves no kind. The skeleton gains 530,000 | None in one run | None | 0.6 |

In the first run, the lists in memory were down to 21 MB of about 85, and were back after 4.3 s. All failures fell within the first 2.2 s. The merges' time follows the size of the store, which fits the larger share at 20 million.

That run showed a second fault, which failed no check. The skeleton had all subjects after 4.8 s, lost them a second later, and had them again at 7.3 s. It looks like a successor that took over, since one does so before it has subjects. We did not confirm that.

## Options

None of these was built.

| Option | What it needs, and costs |
|---|---|
| A kind that has many relationships keeps its home | The second row above. A plan follows from the stored schema alone, so the record must name those kinds, which changes the log's format. Checks through the new arrow are then walked and not searched, for as long as the kinds stay |
| **That, and then move them in steps**: both lists hold the kind, and checks change over once merges and the skeleton have it | We would build this. A table must stay usable while it lacks a kind that no check reads from it yet, and so must the delta |
| Answer from the snapshot before the schema meanwhile | Only for the 5 s that a snapshot is fresh, and not for checks with a newer token |
| Merge on every core | A shorter time, in which more checks fail |

## What was built: both lists hold the kind

The first option would leave a type slow for ever if its rows were loaded before its permissions were written. So the subjects' lists do gain the kinds, and the documents' lists *retain* them.

- The node that proposes a schema names the kinds to retain, if it holds about 16,000 relationships of their type. The record has the names, from format 4 on.
- A check that begins at a document reads its users from its own list, as it did. So it needs nothing that the skeleton or the subjects' lists still lack.
- The delta says for each side since when it is exact, so documents' lists stay in memory.
- The second fault was as we guessed, or at least could be: in a test, a successor took over without subjects. It now waits for them.

One node had two cores of a busy machine, 20 million tuples and 50,000 checks/s. Each is one verified run, with the arrow after 15 s. No run checked an attachment.

| | Failed | Lists built from rows | A second's p99 after the arrow |
|---|---|---|---|
| Before, 35 s | 404,105, in 18 s | 293,000 | Failed |
| After, 50 s | None | 600 | 6 to 53 ms. It had been 8 to 14 in most seconds before |

Three runs at 100,000 a second on four cores failed 1 to 22%. Their host withheld a third of the CPU time and the generator was 29 to 43 ms late, so they show nothing either way.
A later one of 50 s on a quiet machine, at 2da861c2, failed none. Its p99 was 6.4 ms, with four seconds over 10 ms, and none of 4,905 verified answers was wrong.

Left: checks through the new arrow are walked until the skeleton has the documents, which took 30 s here. A node with no room for those drops its subjects first. One that has no subjects still builds users' lists from rows until they are merged.
Retained kinds stay in both lists until the arrow goes, or the data is restored.
