# Saving only what has changed

## The problem

A restart reads the saved skeleton, and replays the log from the save's beginning. The log keeps 20 million changes, which is under six minutes at the peak, so a save fell due every 210 s.
At 30 billion that is 840 MB a second without pause, by arithmetic. Even then the six minutes of a restore would have outlasted the log. And every upgrade threw the file away.

## Options

The aim was under 20 MB a second. At 16, a save of 30 billion takes over two hours, and the worst restart is behind by two saves. The figures are arithmetic, for the peak's 20,000 writes a second.

| Option | What the worst restart needs at 30 billion | Verdict |
|---|---|---|
| Scale the interval, and the log's tail with it | 92 GB more on every voter, and 900 million records and updates to fetch, decode and hash: 23 minutes at a node's top rate | Not built. One slow node would also set every voter's disk |
| Write the blocks that have changed | Nearly all of them: 14,000 scattered changes a second touch most of 2.7 million blocks in three minutes | Not built |
| Write the vertices that have changed | Little, but a huge group is written whole each time, a relabelling changes everything, and the log must still outlast the restore | Not built |
| **Keep the skeleton's own part of the log beside the file** | About 11 GB on the node, and 320 million changes that are already hashed | Built, as `saved.Changes` |

`tools/bigskeleton` counts 0.69 changes to inner objects for each ordinary write, and one takes about 40 bytes in a file. So the peak writes 0.55 MB a second of changes at any size.

## Why it is safe

- The files are a cache of the log. Each names the stamp that it begins at and the one that it ends at, and only a chain whose last stamp the node confirms is used. That confirms the earlier stamps too, so the file may also be older than `--history`.
- Without a chain that reaches back to the save, a restore asks the log, as it did before.
- Kinds go by name, so a chain goes on across schemas. A file lacks the kinds that its plan did not keep, and the file that fills the gap after a restart lacks those that its plan no longer has.
  A restore drops the tracks of any such kind, and reads them again. We first thought that only kinds which were not kept mattered. A kind that is dropped, and comes back, would then have kept its deleted links.

| Planted bug | Caught by |
|---|---|
| The kinds that a file lacks keep their tracks | `TestAKindThatSomeRecordedChangesLeftOutIsReadAgain` |
| The chain's last stamp is not confirmed | `TestChangesOfAnotherHistoryAreNotReplayed`, and `TestAFileThatIsInAnyDoubtIsThrownAway` |
| The gap after a restart is not filled | `TestASavedSkeletonOutlivesTheLogAndTheHistory` |

**Mistakes.** The first version assumed that a keeper has a head when it starts, which only the package's own tests give it. The simulation caught the panic.
It also looked for full files once a second, and gave up the chain at ten times the peak's rate.
And a replay folded its edits only once many objects had some, so that a long run of changes to a few could fill the budget and fail the restore.

## When the whole is saved

A save is due after a change for each four links, up to 4 million, or for each sixteen objects if that is more. The next never begins before the last has averaged 16 MB a second.
So an idle node may write one save at full speed, as after its first reading. An idle node no longer writes its skeleton every 20 minutes.

## The format

The number in the file's first line replaces the program's version. `testdata/saved` holds files of both common widths with their changes, and a test restores them and compares answers.
The number must also rise with the fix of any bug that could have left a wrong file, which no test can enforce.

## Left open

- A new schema during a save ends that save. So a node of 30 billion that is always busy, and gets a schema every two hours, keeps only its old file and the changes, until those take a quarter of its budget.
- The halo still saves itself whole every 4 million revisions.
- The replay of changes uses one core. A million writes took about 1 s at 40 million tuples, though from the log and not from files.
- A replay folds nothing after an import, so hours of changes behind one may cost the restore its subjects, or fail it.
