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
