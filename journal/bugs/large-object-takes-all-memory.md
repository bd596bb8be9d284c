# One large object takes a node far past its memory

State: partly fixed. No answer was wrong. de224f49 has the same code.

**Found by** [trying the limit on an object's size](../limits-tried.md).

**How it showed.** A document had 2,500 parents with contexts of 25 KB, which is 60 MiB, or a quarter of the limit. Twenty checks and two writes of it a second took a node that had 460 MiB to 1,112 MiB. At the limit, filling it took that node to 799 MiB and three checks to 1,790, and each check failed.

**Causes.** A list is built whole, and no call pays for that.

1. Each revision had its own read, and up to 56 ran at once. A read went on after its check had given up.
2. A read grew its buffers by steps and then copied the result, so it allocated 9 times the list's size, or 15 times with one edit.
3. A read, a merge and an import each hold two or more copies at once.

**Fix.** A list of over a 256th of the node's memory for lists, and over 1 MiB, is left to one reader, and refused if it has waited for half of its time (`fetch/disk.go`). A halo is told that it is too long without a read. Its buffers are sized from the index, so a read allocates 3.3 times its size, or 5.3.

These are single runs of that load for 15 s, with `GOMEMLIMIT` standing in for a cgroup.

| Object, and the process's limit | Before | After |
|---|---|---|
| 60 MiB in 460 MiB | 1,112 MiB, and 80 of 300 checks answered | 600 MiB, and 129 |
| 250 MiB in 3,600 MiB | 3,865 MiB, and 35. A lone check failed | 3,603 MiB, and 71. A lone check took 3.2 s |

**What is left.** The third cause. A node needs about ten times its largest object beside its caches, and in a cgroup it would be killed without that. Refusing the read would not help, since a merge must build the list too.
A lower limit for small nodes would make one write legal in one region and not in another. The whole fix is to build, keep and walk lists in pieces, which changes every reader of a list.
Between a new arrow and the next merge a list's size is understated, so its reads are not yet taken one at a time.

**Cost.** Each read from disk of a resource's list searches one more index for each layer. Long lists are read by one core.

**Tests.** `TestLongListsAreReadOneAtATimeAndHoldUpNoShortOne` and `TestALongListIsNotGrownBySteps` fail without the fix. `TestAReadDoesNotHoldAllOfALongList` is expected to fail.
