# One large object takes a node far past its memory

State: the memory is bounded, but a small node refuses checks of the largest objects. No answer was wrong. de224f49 has the same code.

**Found by** [trying the limit on an object's size](../limits-tried.md).

**How it showed.** A document had 2,500 parents with contexts of 25 KB, which is 60 MiB, or a quarter of the limit. Twenty checks and two writes of it a second took a node that had 460 MiB to 1,112 MiB. At the limit, filling it took that node to 799 MiB and three checks to 1,790, and each check failed.

**Causes.** A list is built whole, and no call pays for that.

1. Each revision had its own read, and up to 56 ran at once. A read went on after its check had given up.
2. A read grew its buffers by steps and then copied the result, so it allocated 9 times the list's size, or 15 times with one edit.
3. A read, a merge and an import each hold two or more copies at once.

**A first fix.** A list of over a 256th of the node's memory for lists, and over 1 MiB, is left to one reader, and refused if it has waited for half of its time (`fetch/disk.go`). A halo is told that it is too long without a read. Its buffers are sized from the index, so a read allocates 3.3 times its size, or 5.3.

These are single runs of that load for 15 s, with `GOMEMLIMIT` standing in for a cgroup.

| Object, and the process's limit | Before | After |
|---|---|---|
| 60 MiB in 460 MiB | 1,112 MiB, and 80 of 300 checks answered | 600 MiB, and 129 |
| 250 MiB in 3,600 MiB | 3,865 MiB, and 35. A lone check failed | 3,603 MiB, and 71. A lone check took 3.2 s |

**A second fix**, for the third cause. Heap profiles showed more copies, and each is gone or paid for.

- A merge or an import built each list only to learn its size. It now counts.
- To keep a table in memory through a merge took over five times its longest list. A list that is too long for that now keeps its table on disk.
- Edits copied the payloads twice, and an imported list was first turned into edits. They are now applied in one copy.
- The cache of copies took a list that was larger than itself, and kept a scratch copy for good.
- Each check copied the list that it had waited for. Checks now share a long one, though each is still charged for it.
- The reader of long lists takes twice the list's size from the budget for requests before it reads. After a new arrow no index has the size, so it pays as the list grows.

These are single runs of the same load on shared cores, with `GOMEMLIMIT` at 420 MiB, which is about what a process in a cgroup of 512 MiB sets for itself. The node held no other data. No run had a real cgroup.

| Object | Before: peak MiB, and checks answered of 300 | After |
|---|---|---|
| 20 MiB, imported | 309, 300 | 218, 300 |
| 40 MiB | 460, 275 | 386, 226 |
| 60 MiB | 598, 120 | 442, 110 |
| 60 MiB under a new arrow | 788, 109 | 397, 146 |
| 60 MiB, written | 699, 142 | 500, 140 |
| 60 MiB of plain rows | 1,018, 29 | 459, 18 |
| 250 MiB | 2,326, 32 | 194, 0 |

On starved cores the new peaks were at most 492 MiB too, and as few as 48 checks of the 40 MiB were answered.

An independent tester (a model) then found that deleted and replaced rows count until they are merged, so an object that had been cut down stayed refused for a minute. Such a refusal now asks for that merge, and `TestAListThatWasTooLongForItsNodeIsReadSoonAfterItIsCut` fails without this.

Another found a regression. At first any list of over an eighth of the memory for lists stayed on disk, however much room the process had. One of 11 million plain parents then took longer to read than a check waits, so every check failed where de224f49 answered.
The size is now a fifth of that memory and of what the process has to spare, which is about 16 MiB on the smallest node. `TestALongListStaysInMemoryIfTheProcessHasRoomToMergeIt` fails without this. The table above was measured before it.
That tester also saw an object that was too large stay refused after its rows had expired, since they count until they leave the history, and for up to 69 s after a deletion on busy cores. Neither is fixed.

**What is left.** A list is still read whole, so the smallest node refuses checks of an object of over 80 MiB, which writes allow. A lower limit for small nodes would make one write legal in one region and not in another. The whole fix is to walk lists in pieces, which changes every reader of a list.
A list that waits to be sent to a peer is not charged, and a list with contexts in several unmerged imports takes more than it is charged.

**Cost.** Each read from disk of a resource's list searches one more index for each layer. Long lists are read by one core, and a small node answers fewer checks of them. The other lists of such a table are read from disk too. A read may hold the checks' overdraft.

**Tests.** These fail without their parts of the fixes: `TestLongListsAreReadOneAtATimeAndHoldUpNoShortOne`, `TestALongListIsNotGrownBySteps`, `TestASmallNodeLeavesALongListOnDisk`, `TestAListThatIsFarLargerThanTheCacheIsNotCopied` and `TestALongListIsReadOnlyOnceTheNodeHasRoomForIt`. `TestAReadDoesNotHoldAllOfALongList` is expected to fail.
