# Why a new arrow over every document fails checks

## The problem

A node [refused 21% of 100,000 checks a second](write-garbage.md#measured-afterwards) after a schema added `attachment`, with `permission view = doc->view`. We blamed the skeleton, which must then read every document.
**That was wrong. The arrow changes which list holds a document's users.** It is not mended.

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

None was built.

| Option | What it needs, and costs |
|---|---|
| A kind that has many relationships keeps its home | The second row above. A plan follows from the stored schema alone, so the record must name those kinds, which changes the log's format. Checks through the new arrow are then walked and not searched, for as long as the kinds stay |
| **That, and then move them in steps**: both lists hold the kind, and checks change over once merges and the skeleton have it | We would build this. A table must stay usable while it lacks a kind that no check reads from it yet, and so must the delta |
| Answer from the snapshot before the schema meanwhile | Only for the 5 s that a snapshot is fresh, and not for checks with a newer token |
| Merge on every core | A shorter time, in which more checks fail |
