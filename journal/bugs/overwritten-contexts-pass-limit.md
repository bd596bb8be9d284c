# Large contexts that are overwritten and checked take a small `pemba serve` past its limit

State: eased. The case that was first shown stays under the limit, but one cause is still unbounded.

Found by an independent tester (a model), working on memory.

**How it showed.** `pemba serve` had a limit of 400 MiB, for which `GOMEMLIMIT` stood in, and `--memory 64MiB`. One group had 700 subgroups with contexts of 22 KB. Two writers overwrote 100 of those at a time, and four callers checked through the group. The process peaked at 465 to 508 MiB.

**Causes.** We had inferred that the budgets of writes and checks together passed so small a limit. Heap profiles showed five faults instead.

| Fault | Held | Fix |
|---|--:|---|
| The voter was sized by the machine's memory, whatever `GOMEMLIMIT` said. A container's limit did size it | 94 MB | It follows both |
| The edits that a node remembers for its copies were bounded in rows | 39 MB | Their contexts may take a sixteenth of the cache for each of two spans, or 4 MiB |
| The rows that wait for the disk, and the follower's looks at the delta's size, were counted in rows | 53 MB | Contexts weigh in both, so that a queue holds no more than the delta's budget |
| A version of a long list for later waiters was made before it was charged | Up to 51 MB | It is charged first |
| A merge gathered a row's versions in one growing buffer, and each version kept the buffer of its day alive | 255 MB, after 2,000 overwrites of one row | A full buffer is left as it is |

With the first four fixes, three runs peaked at 355, 364 and 375 MiB. The last fault showed only when the tester's four kinds of overwrite ran in turn on one node, which peaked at 516 to 603 MiB. With all five, those peaked at 374 MiB, and at 357 with the 33 MiB of caches that a container would have left. Each is one run. Before the fifth fix, the group's own turn had reached 409 and 456 MiB in two such runs. A profile of the second did not have that fault among its largest parts, so those peaks may recur.

**What is left.** A merge still holds all the unmerged versions of one table in one slot, and those of one row again. Rows that no list holds count in the delta's budget only by their fingerprints. The peaks also pass the nine tenths of the limit that the collector aims at. Under `GOMEMLIMIT`, `--memory` is not lowered to fit.

**Cost.** In a flood of contexts a small node remembers a shorter stretch of the log, so a slow read of a list may have to be made again. A stalled disk holds up its head sooner. The main job's cost [did not change](hot-expiring-list-edits-are-dear.md).

**Tests.** `TestContextsThatWaitForTheDiskAreBoundedInBytes`, `TestTheContextsOfRecentEditsAreBoundedInBytes` and `TestAMergeHoldsEachVersionOfARowOnce` fail without their fixes. `TestGOMEMLIMITLowersALimit` and `TestANewVersionOfAListIsPaidForBeforeItIsMade` cover only the new functions. `TestAMergeHoldsFewOfARowsUnmergedVersionsAtOnce` is expected to fail.
