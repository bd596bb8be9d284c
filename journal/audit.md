# The audit trail, and undo

## The problem

Nothing recorded who made a change. Watch gave updates and metadata for an hour, with no time, and only from a token, which nobody has after a bad mass deletion.

## Where it lives

None but the last was built, so the others' costs are reasoning, not measurements.

| Option | |
|---|---|
| On the nodes, beside the rows' history | The history has versions, not requests: a DELETE of an absent row leaves nothing. Every node of every cell would store each author and metadata, refills would have to carry them, and a search by key would still read everything |
| Make `log_tail` a day | No new code. But the tail is cut at 20 million changes so that a lagging node or voter never replays more, which is 17 minutes at the peak |
| **Leave trimmed entries on the voters' disks** | Kept. Raft's log starts where it did, so catching up is unchanged. A write pays for its key's name and two bytes |

The voter already found records on disk by a binary search that takes a missing entry for an early one, so reading the archive needed only a flag. A refilled voter has no archive, and
the reader turns to another. Replacing every voter's disk within a day lost the trail, until [voters came to copy it](bugs/voter-swaps-drop-audit-trail.md).

There is no index. `pemba serve` searched 600,000 `quillhouse` writes in 0.9 s, so a day at 100 writes/s should take 13 s, and a day at the peak 40 minutes, if the disk held it.
`--since` is a binary search, so a narrow period is cheap at any rate.

## What an undo must leave

Comparing states is not enough. A bad deletion takes Bob's row. Bob is then fired, and his revocation finds nothing to delete. The state is as the bad deletion left it, so
an undo would bring him back. The undo therefore reads the log to the present, and skips any row that a later write has *named*.

An offboarding by filter names no row at all when it finds none. We saw that only while designing the skip, and it is why a record now keeps a deletion's filter.
That rule at first would have made the rounds of one partial deletion block each other, so the same filter from the same key does not count.

The write claims each of its rows, like any conditional write, so a revocation that lands while it is in flight makes it decide again
(`TestAnUndoRacingRevocationsRestoresNoneOfThem`). A deletion by filter that is in flight at the same time and finds nothing is not a conflict. The two are concurrent, and the deletion comes first.

An undo above one record's limit cannot be atomic, and checks would see grants back before their bans. Rows are sorted by resource to make that rare, and the operator must ask for it.
On `pemba local`, on a shared machine, undoing a deletion of 99,000 rows took 3.6 s, and an import of 249,000 took 12 s in three parts.

An undo at first skipped what it could not put back, and the docs said to read the list. But a skipped ban lets its grants return alone, and a note is no fix. It now refuses
unless it is told otherwise, also when the skip arises between its preview and its write. Telling bans from grants by the schema would spare most users the flag. That was not built.

## Five ways in which an undo gave access back

This section describes the code in commit 3be771b, and its figures are of that code. [The bug's file](bugs/undo-gives-back-access.md) says what the product took from it.

All five were found by trying to misuse it, and each reported "skipped 0".

| What happened | Why | Now |
|---|---|---|
| A mistaken offboarding was made again on purpose | "The same filter from the same key" was meant for the rounds of a partial deletion, and covered this too | A round must remove something that the round before left, within five minutes and with the same metadata |
| `--object` with `--since` missed a later deletion by subject | The deletion was selected, so it superseded nothing, and it had no row on that object, so it was not shown | What lies outside the selection's filter counts as a later decision. The leader also keeps deletions' filters, so one that finds nothing conflicts with an undo in flight |
| An overwriting import named a ban again | An import showed only as a change of state, and this changed none | The undo reads each later import's rows, for the lists that it touches |
| A document was moved twice | Rows were judged one by one, but a parent is one value in two rows | Any later change to a relation that an arrow follows is about that whole list |
| `--since --apply` took in a revocation made after the preview | The period was read again | Only tokens can be applied, and the preview prints them |

We considered exempting no round at all, which is simplest. But an application's key makes all its writes, so a range of tokens cannot select just one deletion's rounds, and they could then never be undone.
The record does not say whether a deletion was partial. A flag would have needed a new format, and would still not cover the records of the last day.
A partial deletion that is abandoned and then made again on purpose within five minutes, with the same metadata, still cannot be told from its own next round.

### A deletion's count

The count included rows that expired between the read and the commit. Making the proposal conflict with the earliest expiry is one line, but a filter whose matches expire ten times a second would then never commit, and a failed revocation is worse than a wrong count.
So the count is taken afterwards, from the record and the snapshot before it, and only if some row had an expiry. The simulation's judge had compared the count with the record's length, which is the fault itself, and failed on its first seed once that was mended.

## Details that the manual leaves out

- A relation that has been dropped from the schema can still be selected. A selection that names a permission, or that matches nothing and does not fit the schema, is refused.
- A key that is limited to types is shown only the filters that it could have used itself and, unless it has `read-schema`, only its own types' lines of the schema.
- The schema that a restore wrote has `-` for its key, as has any change from before format 2.
- A time is refused in three cases:
  - A change that was made while the voters' clocks were in doubt may lie on either side of the time. `pemba audit` marks such a change, and sets `time_in_doubt` in its JSON.
  - The log's time was ahead of the clocks at some later moment, or was over 5 s ahead of the machine that took the backup, or a backup ends in the future.
  - The time is from before the cluster or its continuous backup reached format 5, since older changes do not show a doubt. Once that upgrade is older than the history, a time between it and the voters' next election may be refused too.
- An undo applies only what it showed. So `--apply` refuses a period that is given by its age or has no end, unless the period can have had only one write, which is not itself an undo.
- An `--until` time that has yet to come is refused, even in a preview.
- An undo of a part of a change refuses, unless you pass `--in-parts`, wherever one check could read both a part that would give access and such a part that is left out. You can always bring back Ana without Bob, unless a wildcard, a group or a parent is involved. It also refuses a selection that begins after the first round of a partial deletion.
- A voter that is new or has lost its disk copies the trail from the others, newest first, as far as it has room. Until then it fails `/healthz`, and a new voter gets no vote unless it replaces a voter that is down.
- A voter that you are removing does not leave while it may have the only copy.
