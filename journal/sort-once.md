# Sorting a load's rows once

## The problem

30 billion rows in 30 minutes on 384 cores leaves 23 µs a row, and the aim was 6. A row cost 12 to 14 µs in a cell of four nodes, and 19 to over 40 in one of 48.
It was sorted on the node that received it, written as a segment for each part on each owner, and then merged several times. Size broke more than the time:

- `pemba import` would have had 60,000 parts, each an open file on every node, all read and sent by one process.
- The benchmark made 30,000 commits. Every node read each one's rows for its skeleton.
- There were two ways to commit, one for a stream and one for parts, each with its own checks.
- A backup was one export, in one process.

## What had to stay

I listed these before designing anything, from the fixes in `bugs/` and from the code.

| Rule | Fixes | Where it is now |
|---|---|---|
| A key's types hold for staging, committing and abandoning, even if the key changes | resume-commits-other-types | A pile's name is masked as parts' IDs are. Packed rows ask the key for each type |
| The schema at the commit admits every row, and steady schemas starve nothing | import-starved-by-same-schema, work-that-may-never-end | The validators, unchanged |
| A repeat or an existing row is refused, or the last row counts | import-changes-rows | The sort keeps the last and notes one repeat. Validators search for existing rows |
| Room on every disk, and no leaked files | import-fills-every-disk, refused-import-blocks-smaller, cancelled-imports-leak-files | Piles and sorts check the same floor, and expire as shares do |
| A majority of regions, counted once for each node, through moves and returns | settle-loses-import, failed-node-returns, crossed-imports, import-counts-one-node-twice, replay-after-missed-import | The survey, now made of the parts and then of the share |
| A slow node is left behind | hung-node-disk-stops-imports | The same allowances, for the sort too |
| A cancelled stream commits nothing, and a keyed one commits once | node-cancel-commits-import, keyed-import-repeat | Unchanged |
| A resumed run never commits twice | the fixes named resume-* | Unchanged |
| An object's limit | object-past-its-limit | The validators, now for streams too |
| Watch, the trail, undo, and the voiding of copies | deletion-starved-by-imports, import-turn-starves-watchers | The record has the same encoding |

That list decided the design. Nearly every rule is about a *share* and its commit, and none is about how the share came to be sorted. So only that changed: parts lie unsorted in a pile, and one sort turns them into one share, whose ID is a hash of their list.
The old commit then runs on a load of one share.

## Choices

Only the chosen ones were built, except where it says otherwise. Figures in this table are calculated.

| Question | Options | Why |
|---|---|---|
| The pile's files | One for each part; one log; **one for each shard** | With the first two, nothing can be freed until all is sorted, and 43 + 29 B a row do not fit in 25 GB. They would also be read in pieces of 6 kB. No file stays open |
| Syncing the pile | Never, with checksums to find what a crash took; **a sync that all waiting parts share** | I built the first, since no commit counts on a pile. The test that cuts every node's power before a restore is resumed failed, and rightly: a pipe cannot be sent again |
| A slot that does not fit in memory | An external merge; **several segments, one above the other** | Layers already give the later row, the validators see repeats side by side, and merges tidy up |
| Writing once | Merge the share into bases; **call it the base, if its slots are empty** | A merge would write every row again. Its rows have no revision, so copies patch one into each record |
| The validators' index of 8 B a row | Keep it; **look in the share** | It existed because there were hundreds of segments. One segment has a filter and an index of its own |
| How machines meet | Records in the log; a coordinator; **posts that every node keeps in memory** | Nothing is safe because of them: the first machine makes an ordinary commit. A lost node loses nothing, since clients post again |
| A stream's conflicts | Reserve its relations, as a load does; **keep its fingerprints** | A reservation every 2 s would hold back writes for a round trip between regions each time, and parallel streams would go one by one. It is one branch in the one commit |
| What a client sends | Protobuf; **the store's own encoding of tuples** | A message is four allocations a row at each end. The old call stays, since it was published |

The sort moves no row. IDs are hashes, so a radix sort on their high halves orders the anchors, and only one anchor's rows are ever compared.

## Results

RESULTS

## What it costs

- Large imports are refused during a rolling upgrade from the fourth release.
- A node that missed one part lacks the whole share. So a client that can read its files again is asked for such parts once, and the node never stops serving. From a pipe, the node fetches its share after the commit.
- If a node had to free its pile for room and the commit is then refused, the mended load is sent again from its start.
- A part costs each node about 6 ms whatever its size, measured with 10,000 tiny parts on a busy machine: two fifths for 64 files, and a quarter for the TLS handshake. With 96 nodes that is about 0.5 µs a row for parts of a million rows.

## Wrong guesses

- I expected the load itself to be the whole cost. In a wide cell whose skeleton fits, every node then reads it all, and that grows with rows times nodes. With 48 nodes and 16 million rows it took 34 µs a row, against about 5 for the load. Two thirds of that was the owners' scan, which spelt and merged rows only to pass over most. They now skim the anchors that only one layer has.
- A sort that was still running when its share was committed stored the rest under the same key. A crash at that moment would have lost slots that the commit had counted. Reading the code found it, and no seed had.
