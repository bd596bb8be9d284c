# One import that did not fit on the disks stopped every node

State: fixed. X92.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** An import of 3 million rows to six nodes with 150 MB each stopped all six. One that just fitted was committed, and its merges then stopped the node at every start.

**Cause.** Nothing looked at the free space before sorting, staging, merging or writing, and a failed write of any file stops the store.

**Fix.** `store/room.go` gives each use of the disk a floor, which a file checks at every mebibyte. Imports stop first, and leave room for their own merges. Writes stop next, and merges and copies after them, so a nearly full node starts and follows the log. [Deletions](deletions-fill-every-disk.md) and [the parts of a refused import](refused-import-blocks-smaller.md) needed further fixes. A node with no room says so in its receipt, and the whole import is refused: going on without it would have it fetch the rows and fill its disk.

**Left as it is.** A write is judged by the disk of the node that takes it. One node with a far smaller disk, or a disk that another program fills, still stops alone, as the promises allow.

**Cost.** Up to 512 MiB of each disk, and some more, cannot be filled by imports. One node without room refuses every large import. A write that adds a ban is refused like any other that adds.

**Tests.** `TestAnImportThatDoesNotFitOneDiskIsRefused` and `TestANodeWithAFullDiskStartsAndTakesDeletions` fail without the fix.

The script passes.
