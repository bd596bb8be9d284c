# Committing an import in constant time

## The problem

A skeleton that had [read an import ahead](import-ahead.md) still did work for each link at the commit. It made an edit of every inner link, and checked the labels of every nesting. Checks with fresh tokens waited meanwhile, on all cells at once, since all follow one log.
That took up to 432 ms on real machines, and [an import of 5 million failed 131,930 checks](events.md#the-full-form-again) on one machine. We reproduced it with `events.sh small`, where the commit took 59 ms on a node that was a fifth busy.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Stagger the commits between cells | A check with a fresh token still waits in the cell whose turn it is, and the pause still grows |
| Edits made ahead, whose revision is filled in later | The log's edits would land on top of them, out of order. They take 44 bytes a link for the whole wait |
| A second page of entries for each block, with the merged records, and a switch of pages | The log must write both versions until the commit. Two imports that overlap spoil each other's pages, and readers of the old pages would meet freed records |
| Readers merge an overlay into what they read, as they did for subjects | Nine places load entries. A hot object would be merged again for every check |
| **The commit lists the links, and the first reader of a vertex applies that vertex's** | Chosen. One test where an entry is loaded, and readers then see what they always saw: a record and some edits |

## What was built

- An overlay has a bit for each vertex whose links the graph lacks. `Reading.Entry` and `LoadEntries` test it, only while some overlay is listed. The reader that finds it set becomes the writer for that vertex.
- It puts the links in as edits, beneath the later ones. So the log's own path has no test at all. Over 128 links go straight into the record, since every check would otherwise sort them. That gives up the snapshots before the import, so checks no longer stay there for the sake of a peer that trails.
- A paced read applies the rest: a small import's as edits, and a large one's into the records after a second.
- Folds stop one revision before an overlay. We first let them stop at it, as for other reads. A fold could then draft a record, a reader add the import's edits, and the fold drop those as folded.
- An announced import's nesting keeps the labels' rule from before the commit, since floods and relabellings follow its edges. Our first version had floods follow them before the new labels were in. That blurred the old labels for nothing.
- The log's own goroutine commits, before the head is published. So no check is ever ahead of the skeleton, and the rule that had checks wait for a commit is gone. No cell pauses, so there is nothing to stagger.

An import that was read ahead had three ways in: edits at the commit, an overlay for subjects that three kinds of reader merged, and a read afterwards if inner links were being read. It now has one. One that was not read ahead still has two, edits and a read.

## What followed the commit

`events.sh` has a new event, `regrant`. It imports, back to back, new relationships of every group and folder, and of 150,000 users and documents. One object of each type gains 20,000 links.
It showed a second stall: the second of the commit had a p99 of 76 ms, beside 3 to 6 before and after. The import's lists were not in memory yet, so every check of a document that it touched read the disk. The benchmark's imports hide that, since nobody checks their documents.
A node now loads those lists when the import is announced, unless that would push out others that checks need. The same second then had 3 ms. Each of those is one run of the small form on a busy machine, at 30,000 checks a second.

## Figures

`events.sh half` ran on 16 of 32 quiet AMD EPYC cores, three times for each build, in turn. It had 5 million relationships, 200,000 checks and 5,000 writes a second, an import of 5 million, and seed 8411. Each run verified about 3,000 answers, and none was wrong.
The later build has all of the above and the shared validation below. It also has twenty minutes of other changes, to merges and copying among them.

| | Before | After |
|---|---|---|
| A skeleton's commit, least to most of 12 | 120 to 410 ms | 18 to 35 µs |
| Checks failed | 0, 0 and 8,592 | None |
| The worst second's p99, ms | 24, 195, and failed | 14, 16 and 14 |
| Seconds over 10 ms, of 34 | 17, 3 and 3 | 3, 1 and 3 |
| The import took, s | 35, 28 and 28 | 22, 21 and 23 |

The controls' worst seconds were 6 to 14 ms. The full form, and real machines, were not run again.

`onboarding` ran once for each build, in `region.sh small` at 70,000 checks a second, on a machine with a load of over 200. Neither failed a check, so that did not reproduce the failures. The first four large commits took 26 to 130 ms before, and 46 to 122 µs after.
Neither run could be verified, since the verifier's Watch of the imports did not end in time.

## Sharing the validation

In a load of 200 million, [one cell validated for 16 s](where-the-time-goes.md) while 36 nodes waited. The cells of the committing node's region now each take a range of the slots. Its gain by itself was not measured: it is a part of the import's time above, with two cells.
Other regions still wait. Writes to the load's relations are held back while the validators catch up, and a far validator would add its round trip to that. A stream keeps to one cell, since most are small.

## Left

- **An import that joins all hierarchies makes checks dearer for good.** The first `regrant` gave each group one of 1,000 shared new parents and children. The commit took 39 µs, but 190,668 checks failed in the 30 s that followed, and the run ended that way. The traces show searches from both ends, for denials. With one connected part the labels rule out little.
  We infer that the same data would do that however it was written, and did not try. The event now joins nothing.
- A large import still voids every copy of a peer's lists. That costs rounds for clients that do not route, and was not measured here.
- A node that is idle, has no room, or takes over four times as long as the others, still reads the import after its commit. A halo always does.
