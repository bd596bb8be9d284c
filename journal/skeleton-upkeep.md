# The skeleton's upkeep: one ticket, and memory in pieces

Two kinds of bug came from the same place: work that the skeleton prepares outside its lock. One [allowed a revoked user](bugs/fold-revives-shed-memberships.md). The other took nodes past their memory limits, [at every start](bugs/expiring-grants-crash-loop.md).

## One ticket

Folds, reads, additions, hubs and labels each had their own test of whether prepared work was still good: an epoch, a context, a comparison of entries, a pointer to the layout, and a field that became nil. The fold read its epoch without the lock, and so could meet half of a shedding.

| Option | Outcome |
|---|---|
| Raise the epoch again at the end of a shedding | It landed first, and passed the script twice. It leaves the five ways, and the next piece of work would choose a sixth |
| A counter for each thing that work relies on, read under the lock | Right, but reads need a context anyway, to stop their calls to the owners |
| **A context for each such thing, fetched under the lock** | Chosen. It is cancelled under the lock, and `install` looks at it under the lock. Long work also stops early |

There are four premises: each of the two parts, the layout, and the labels. A sweep used to run wholly under the lock, and now has a ticket like the rest. The comparison of entries stays, but only to choose the quick way of installing a record. In a build that checks invariants, subjects cannot come back unless their part is empty.

The halo was read for the same mistake, and does not have it. It takes the snapshot of a batch or a subgraph under its lock, raises a stamp before it changes a list, and compares stamps under the lock again.

## Memory

The budget counted the graph, and nothing that its upkeep held. A link with an expiry takes 20 bytes in a record, and took 48 when decoded, and up to 240 in a slice that had grown.

| Work | It held | It holds |
|---|---|---|
| Adding a read's links | A block's records, decoded, on each thread | A piece of 256 KB for each goroutine |
| Folding | One record, decoded twice | A piece, or one more copy of a large record |
| Sweeping | Whole records, decoded. A second copy of all sparse slabs | A piece. It empties as many slabs at a time as half of the free room takes |
| Saving and restoring | A block's whole page | A piece. A large record is cut by ranges of edges |
| Flooding labels, and making hubs | Whole records, decoded | Nothing, and only the plain links |
| Relabelling | 24 bytes or more for each group | A charge |
| The backlog | Up to a second budget | A charge |
| The list of edited objects | Two slices that grew | Pages, counted in the graph's size |
| Sorting a page into stripes | The largest that each of 256 stripes had ever been | 128 links of each |
| A read's staged links | A sixteenth of the budget, and as much for each stripe being written | A sixteenth, with those |
| Recovering changes that were not saved | A quarter of the budget, and a copy | One file of changes |
| Saving the halo | Every bucket that was replaced meanwhile | The same, but counted. The save hurries at a 32nd of the halo, and is given up at a quarter |

A charge is told to the store, whose lists make room, and is refused once graphs and charges pass the budget by half and 16 MiB. With the limit that the manual advises, that is about what is left beside `--memory` and the requests' budget.
A read has one goroutine for each 64 MiB of the budget, at least four, and at most one for each thread.

**One object can be as large as the budget.** Three designs were weighed, and only the last was built.

- Records in chunks would bound everything, but every reader's inner loop assumes one array.
- Charging each copy while it is made would push lists out and load them again at every fold, and a fold could fail.
- The graph's size counts its largest record twice, and large records are made one at a time. The reservation is steady, and what does not fit is found when it is read. The cost is that one object can have only half of the budget.

**Wrong guesses.** A test of 200 KB records showed 160 MB allocated by an idle graph. Two such records left a fifth of each slab empty, so every sweep moved them all, for ever. That was there before. A record now gets its own slab rather than waste a sixteenth of a shared one.
An import of 288 MB of contexts fitted as edits, but not beside their records, since a slab of edits is freed only with its last. Imports now leave room for both, and a fold checks the size as it goes.

## Results

`pemba serve` had `--memory 460MiB` and a limit of 1 GiB, as the manual advises, so its skeleton had 327 MiB. Each row is one run: an import, ten writes, a start from the saved file, and a start without it. The figures are the peaks of anonymous memory, in MiB. The collector may use up to 921.

| Data | Threads | Skeleton | Import | Writes | Restore | Read |
|---|---|---|---|---|---|---|
| One user with 30,000 contexts of 4 KB | 4 | 233 | 618 | 431 | 531 | 442 |
| The same with 60,000 | 4 | Subjects left out | 779 | 569 | 620 | 650 |
| One user with 6 million expiring grants | 4 | Subjects left out | 694 | | 551 | 536 |
| 1,000 users with 10 million expiring grants | 64 | 209 | 652 | | 541 | 654 |
| 1,000 users with 2 million contexts of 100 bytes | 64 | 300 | 783 | 606 | 552 | 860 |
| 12,000 memberships with contexts of 24 KB | 4 | 290 | 719 | 420 | 654 | 638 |
| 6,000 nestings with contexts of 24 KB | 4 | 286 | 652 | | 462 | 603 |
| One group in 3 million, with expiries | 4 | 303 | 625 | 551 | 459 | 575 |
| A tree of 5 million groups | 4 | 235 | 684 | 558 | 393 | 538 |
| A tree of 5 million folders, with expiries | 4 | 273 | 596 | 596 | 383 | 584 |
| 500 types, with 3 million expiring grants | 4 | 35 | 553 | 553 | 215 | 461 |

An empty cell is a run whose writes were refused by a mistake of the script.

The cost in speed, from `tools/bigskeleton` with 100 million relationships on five cores of a busy machine, in seconds of CPU:

| | Before | After |
|---|---|---|
| The first read | 37.4, 35.9 | 34.7, 34.0 |
| A save | 1.4, 1.3 | 2.0, 2.0 |
| 3 million writes, with their folds | 42.5, 40.8 | 46.4, 43.0 |
| A restore, with the replay of those writes | 21.8, 20.2 | 23.3, 22.1 |
