# The target's size and peak are beyond this version

State: no fix without speed work or a new design. X46.

**Found by** earlier tests and a reading of the journal and documents.

**How it shows.** One region's share of the peak has a p99 of 17 to 83 ms, against 10. A skeleton runs out of numbers near 7 billion relationships, and [subproblems](../halo.md), which then take over, have not been run at that size. A table of lists over 2 GiB stays on disk, which in a cell one node wide can begin at about 6 billion. docs/sizing.md recommended just that cell for 30 billion.

**Why it stays.** Each is a matter of speed or capacity: answers stay exact, and an overloaded node refuses. Wider numbers and offsets would cost memory on every node, and change the segments' format. The page no longer recommends a cell for that size, and the README states the limits.

**Test.** `TestATableOfTheFullDataSetIsHeldInMemory` is expected to fail. The peak has no test, since speed is shown only in benchmarks.
