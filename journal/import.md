# Large imports

This is about one stream. [import-commit.md](import-commit.md) is about committing many as one. [sort-once.md](sort-once.md) has since moved the sort to the owners.

## The problem

Every benchmark starts with a load: 20 million relationships into five regions of two cells on one machine, or 200 million
on real ones. One stream is one transaction with CREATE semantics. Sent through the log, every node would decode every
relationship, and each of the ten copies would pass through a write-ahead log, a skiplist and several compactions. The
store applies about 250,000 relationships a second on one core before compaction, so 200 million copies would take 800
core-seconds for that step alone, and the log would carry a gigabyte to each of 40 nodes.

Figures below are from a 32-core virtual machine that other work was using too. Trust the ratios and the CPU times more
than the wall times.

## Rows that do not know their revision

A row's key ends with its revision, and an import has none until it commits.

| Option | Verdict |
|---|---|
| Stage plain rows, and build the tables at commit | Building costs 0.6 µs a relationship. The applied revision would stand still for that long on every node at once |
| Pebble's synthetic suffixes | Only for tables on remote storage |
| **A tag in place of the revision, and a small table from tag to revision** | Chosen. Applying an import costs 20 ns a relationship, which is a few syncs |

Tags are local to a node, and exports rewrite them to revisions, so nothing has to agree on them. The price is that a
read must look at all of a relationship's tagged versions, since they do not sort among the others. There is rarely more
than one.

## Conflicts

The existence check runs at a snapshot, and something may be written between that and the commit.

- *Treat the import as reading its types.* Parallel streams would then abort one another for ever.
- *Let the coordinator watch the log.* That narrows the gap but cannot close it.
- *A Bloom filter in the proposal.* Good enough against writes, but two imports of a million rows always seem to overlap.
- **Sorted 64-bit fingerprints, which only voters see.** Chosen. A false conflict costs one retry. At 8 bytes a row they are
  what limits a stream to 4 million relationships. In the last 20 million load below, the five voters used 20 core-seconds
  in all, and the largest peaked at 360 MB.

## Where to sort

The first sketch streamed sorted parts to the nodes as the client sent them, and merged there. That merges ten times over.
Worse, the coordinator kept nothing, so when a region's relay died the whole region missed its share and had to refill. Sorting
once on the coordinator's disk costs 2 to 3 µs a relationship, once. It finds repeats for free, and lets the coordinator send
again: through another relay, or to a new placement.

## Compaction was most of the cost

I expected the network and the sort to dominate. With 5 million relationships in 40 imports, per relationship:

| Build | Stage | Compact | Bytes on disk |
|---|---|---|---|
| Pebble's defaults: columnar blocks, value blocks, level 0 merged at two layers (`b0032aa`) | 1.4 µs | 11.7 µs | 84 |
| No value blocks, and compactions held while imports arrive | 1.0 µs | 3.9 µs | 70 |
| The same with row blocks (`fc8d8eb`) | 0.6 µs | 2.1 µs | 64 |

The first row was built with cgo. Every share spans the whole key space, so each merge of level 0 rewrote everything loaded so far.

That was not the end of it. After a 20 million load on one node of four cores, compactions still ran for over 90 s. Tables that
ended at arbitrary keys overlapped like bricks, and Pebble stops stacking layers into one compaction at 500 MB, so it merged a
few at a time. The result was then rewritten at each level that it sank through. Now tables end at fixed columns of the key
space, and the first level below 0 may be large (`26fbceb`). The same load is merged once, for 30 core-seconds, and is quiet 25 s after
the last commit.

Warming had the same flaw. Each import empties the engine's cache, and each node began to refill it in every gap between two
imports. Waiting for 2 s without rows was not enough: parallel streams move in step, and between their waves a node still spent
40% of its time warming and compacting. The wait is now twice as long as the last share took to arrive.

## Results

`pemba bench load --tuples 20000000` into `pemba local --nodes 8`, which makes ten copies. One run each, with other work on
the machine, most of all in the first.

| Build | Load | Nodes' CPU during it |
|---|---|---|
| Row blocks, compactions held for 5 s (`271c41b`) | 160 s | 2,130 core-seconds |
| Columns; warming waits 2 s (`b04c993`) | 69 s | 1,120 |
| The wait follows the pace of the load (`a55c89e`) | 46 s | 520 |

Part of that gain is work put off, not saved. In the 45 s after the last load the nodes used 600 core-seconds more, on one
warming and one compaction each, and had not quite finished. So a measurement must wait for both.

One node on four cores takes 20 million in 47 s, and 50 million in 189 s: past 32 layers it compacts as it goes. The second
came to rest 45 s later, at 80 bytes a relationship. 200 million on separate machines has not been run.

## Not done

A node that missed its share refills all its slots. Fetching only the share would need the others to keep theirs, or to scan
their slots for it. An import also empties every node's cache, where it could spare the types that it does not touch.

## Details that the manual leaves out

- Blank lines are skipped, and so are `//` comments outside tables.
- A resumed run sends only the missing parts, provided that its key has the same types as before.
- A row that exists already, or that repeats a row of another part, is found only once all the parts are staged.
- Each run keeps a *note* of its progress in `pemba/` in your cache directory, or in `.pemba/` if you have none. `--resume` takes up the note of the last run with the same file names.
- A name cannot be given to a run that began without a name. So with `--resume` and no note, a new name is refused if a run with no name has imported the same rows.
- If a commit is refused while space is short, the next run may have to send all its parts again.
- While other parts of the same load remain, the space of removed parts comes back only on Linux, with a file system that can make holes in files, as ext4 and XFS can.
- A stream that is never committed is removed at once if possible, and otherwise after 30 minutes.
- A stream that loses a race with another CREATE gives `ALREADY_EXISTS`. Rows that cannot be stored in enough regions give `UNAVAILABLE`, or `FAILED_PRECONDITION` if too few regions have nodes at all. Retry it as any write.
- If a node was down while some parts of a divided import were staged, the commands send those parts again if they can all read their files again. Otherwise the node fetches its share after the commit.
- A commit that begins within about a minute of a waiting command's stop can still take its rows. A command that is run alone after the commit says whether its rows were the ones committed, unless a day has passed or every node has restarted.
