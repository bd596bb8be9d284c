# Dealing an import to many cells

## The problem

One node in each region dealt an import to all the others, so it sent a copy for each cell. It also parsed each frame
again for each receiver. At 1,000 nodes a load ran at a quarter of the speed that it had at 40.

## Options

| Way | Copies from the busiest relay, with 10 cells | Trouble |
|---|---|---|
| One relay for the region | 10 | Grows with the region |
| That relay feeds one relay in each cell | 10 | The same bytes, on fewer connections |
| Each node passes its share to the next cell's owners | 1/20 | Cells' tables differ, so every node would merge 20 streams |
| A chain of cells | 2 | Ten hops, and a dead relay takes half the region with it on average |
| **A binary tree of cells** | 3 | Chosen. Four hops |

Only the first and the last were built.

## Failures

A node that misses its share must copy all its slots again, so a dead relay must not cost those behind it theirs. A relay
that tried other heads for a subtree could spend 5 s on each node of a dead cell. So the tree is only the first attempt, and
whoever is left is dealt to directly, by a node that has just staged its share. That also mends an older weakness: with one
of two cells dead, three relays picked at random could all be dead, one time in about eight.

The order's only new field is a target's group. A node of the previous release ignores it and deals directly, so mixed
clusters load. They do not unstage for each other, and those shares expire.

## Results

2 million relationships into one region of cells 20 wide, on 8 cores that other work also used. One run each. Bytes
are written to sockets and files. Compression, which makes rows about 2.4 times smaller, went in at the same time.

| Nodes | Before: the busiest's CPU | Bytes | Load | After: CPU | Bytes | Load |
|---|---|---|---|---|---|---|
| 20 | 1.1 s | 116 MB | 1.7 s | 1.2 s | 72 MB | 1.8 s |
| 200 | 3.4 s | 497 MB | 9.7 s | 1.3 s | 168 MB | 7.6 s |
| 400 | 5.5 s | 920 MB | 19.8 s | 1.4 s | 142 MB | 16.8 s |

The load's time says little here, since all copies share the cores. It has not been run on separate machines.

The coordinator still sends one copy to each region, and about half a kilobyte of order for each node.
