# Numbers for objects

**Open.** Lists hold whole 128-bit IDs, which are 16 of their 22 bytes a relationship. This file has what is known, so that the decision need not start afresh.
Where the skeleton has room for subjects, lists in memory now [have its numbers](numbered-lists.md).

## Why it matters

At 500 million relationships the lists take 11 GB, and the benchmark's cap on the whole process is 10.5. So most documents are read from disk, and under the
`on-disk` cap most folders are too. At 11 bytes everything would fit the first cap, and all but the documents would nearly fit the second.
The disk's 53 bytes are 22 of lists and about 30 of rows, most of those being peers' names, which only numbers could replace.

## What each way would take

`tools/numbering` (commit 60d5b7e, since removed) laid 20 million tuples out as the plan does, counted entries, runs, lists and distinct objects for one node, and priced them.
**Only the first column was built.** It came out at 22.06 on a running node and 22.1 in a cell of eight, so the counts are right; the other prices are assumptions.

| Workload | Cell width | Whole IDs | Local numbers | Cluster ordinals | 48-bit prefixes |
|---|---|---|---|---|---|
| `quillhouse` | 1 | 22.0 | 11.6 | 11.2 | 12.0 |
| | 8 | 22.0 | 18.9 | 11.2 | 12.0 |
| | 64 | 21.9 | 28.0 | 11.2 | 12.0 |
| `records` | 1, 8, 64 | 22.2 | 11.6, 18.2, 25.8 | 11.2 | 12.1 |
| `library` | 1, 8, 64 | 19.7 | 9.7, 19.4, 27.6 | 9.4 | 10.4 |

All keep today's three bytes of header for a run, which are 1.9 of each figure. One byte is possible with a table of kinds in each segment.

**Local numbers are worse than none at the real width.** In a cell of 64 nearly every peer is foreign and appears once. They would also make a slot's files mean nothing to another node.
So the choice is among numbers of the whole cluster.

## The difficulty is the same in each

An edit names its peer by ID, and a base would name it by number. Three things then compare one with the other: a removal, a check's subject, and a group in a fresh edit
against a group in the user's list. Each needs to know whether *this* ID is the one that holds *that* number, and only the peer's owner knows.

We first believed that prefixes of the hash avoid all coordination: a mismatch is an exact no, and the owner of a prefix can see whether two objects share it. That holds for an edge that
is followed. It fails in two places:

- **A removal** of X by its prefix also hides a Y with the same prefix in the same list. The entry is then not followed, so nobody asks. The chance is about n in 2^48 for a list of n,
  which is small, and is a wrong answer.
- **A match** of two groups reads neither group's list today. Asking the group's owner costs a second round in a wide cell, and every later algorithm on lists would have to ask too.

| Who learns the number | Read side | Cost |
|---|---|---|
| The reader, by asking the owner | A second mode of evaluation, and a witness for each match | More rounds, for ever |
| The merge, under a certificate that owners put in the log | The same, for edits newer than the certificate | Fresh tokens take the slow path |
| The write: the proposer asks the owners, and the leader keeps a window of new objects | None: every record carries its numbers | A round inside the region for each write, an audit of each import's objects, and a step for the whole cluster after the migration |

The last looks right, with prefixes as the numbers and a small table of exceptions in the log: about 15,000 at 30 billion relationships. Nothing then has to be stored to turn an ID into its number.
It needs a record in memory for every object that is a peer, even one with no list, and tests that shrink the prefix until collisions are common.

Whichever is chosen, a node that has just migrated a released store must serve before the cluster has numbered anything. So runs of whole IDs stay a valid form, and segments were built on them first.
