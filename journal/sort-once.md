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

`scripts/measure/load.sh` on a quiet virtual machine of 32 cores and one disk, built without profiles, on seeds 7 and 8, which I had not tuned to. CPU is in µs a row for each copy, client included.
"After" is what the nodes use from the commit until they rest: merges before this change, and in both versions loading lists and reading the skeleton.

8 million rows into one cell of four nodes, three runs of each version in turn:

| | Time to the commit | CPU to the commit | After | Bytes written a row | Largest node |
|---|---|---|---|---|---|
| The generator, before | 10.6 to 11.8 s | 11.4 to 12.3 | 1.1 to 2.7 | 222 to 253 | 1.3 to 1.5 GB |
| The generator, now | 4.5 to 5.2 s | 4.6 to 5.2 | 2.0 to 2.4 | 72 | 0.7 to 0.9 GB |
| `pemba import` of text, before | 12.4 to 12.6 s | 10.9 to 11.1 | 3.9 to 4.1 | 240 | 1.2 to 1.6 GB |
| `pemba import` of text, now | 6.5 to 7.1 s | 5.9 to 6.5 | 2.1 to 2.3 | 69 | 0.7 to 0.8 GB |

So the aim of 6 µs is met by the generator up to the commit, is just missed by a file, and is missed by both once the warming is counted. A prototype with no parsing, network or checks took 2.3.
By a profile, sorting and writing take 1.3 µs, receiving and packing 0.9, validating 0.7 and the pile 0.2. The client's 2.1 for a file is a third parsing, and most of the rest the two digests and the search for repeats that a resume and its messages need.

Single runs of the new version:

| Cluster | Rows | Result |
|---|---|---|
| Five regions of four nodes | 200 million | Committed in 157 s. The nodes had not come to rest when the run was ended at 270 s, so no checks verified it. This was before the owners skimmed |
| 96 nodes with 64 MiB each, on 28 cores | 100 million | Committed in 37 s, at 8.0 µs, with 9.0 more after. No node passed 164 MB. 13,762 checks were verified, and none was wrong |
| One node and its client on four cores | 250 million | Sorted in 105 s, and not yet committed when the run was ended at 300 s |
| Four nodes on 28 cores, beside that run | 1 billion | Not yet sorted when the run was ended at 200 s. The limit was too short to show anything |

[7.5 billion](thirty-billion.md) has since been loaded, and 30 billion has not. At 5 to 8 µs, a node's 312 million rows take 7 to 11 minutes of four cores, and 13 GB each way on its network.

A stream of 50,000 rows every 2 s, with one load of 5 million, beside 10,000 checks a second on four full cores, three runs each:

| | Checks' p50 | Checks' p99 | Writes' p99 |
|---|---|---|---|
| Before | 1.9 to 2.4 ms | 49 to 69 ms | 55 to 93 ms |
| Now | 2.6 to 3.1 ms | 29 to 33 ms | 32 to 36 ms |

Two later changes, each by itself, on 1.4 million rows of groups on a busy machine:

| Change | Before | After |
|---|---|---|
| Copying a load's rows with a patched revision, in an export of slots | 620 to 870 ms | 95 to 170 ms |
| Skimming, in a scan for the skeleton | 130 to 230 ms | 45 to 86 ms |

A small cache of admitted forms, and hashes in the client's index of rows, showed no gain beyond the noise.

## What it costs

- Large imports are refused during a rolling upgrade from the fourth release.
- A node that missed one part lacks the whole share. So a client that can read its files again is asked for such parts once, and the node never stops serving. From a pipe, the node fetches its share after the commit.
- If a node had to free its pile for room and the commit is then refused, the mended load is sent again from its start.
- A part costs each node about 6 ms whatever its size, measured with 10,000 tiny parts on a busy machine: two fifths for 64 files, and a quarter for the TLS handshake. With 96 nodes that is about 0.5 µs a row for parts of a million rows.

## Wrong guesses

- I expected the load itself to be the whole cost. In a wide cell whose skeleton fits, every node then reads it all, and that grows with rows times nodes. With 48 nodes and 16 million rows, on a busy machine, it took 34 µs a row. In a profile of its start, two thirds was the owners' scan, which spelt and merged rows only to pass over most. They now skim the anchors that only one layer has.
- A sort that was still running when its share was committed stored the rest under the same key. A crash at that moment would have lost slots that the commit had counted. Reading the code found it, and no seed had.

## A load of 400 million

This is a single run at 80cf4083, of 397,305,116 rows into one cell of four nodes. They shared 28 cores of a virtual machine with the generator. Tests ran on two other cores, and on the same disk.

    SEED=9311 TUPLES=400000000 MEMORY=16GiB THREADS=7 SERVER_CORES=4-31 scripts/measure/load.sh

| Phase | Seconds |
|---|---|
| Generating and sending | 75 |
| Sorting, on the slowest node | 39 |
| From then until the load returned, committed | 15 |
| From then until the nodes came to rest | 100 |

The first and third rows are worked out from the times in the nodes' logs. The load was committed in 129 s, or 3.1 million rows a second. A row had by then cost the generator 0.56 µs and the nodes 4.3, and it cost them 3.1 more afterwards.
The largest node had reached 1.9 GB at the commit, and 6.5 GB at rest. For each row 72 B were written. The data directories held 63 B a row just after the commit, and 29 at rest.
Then 14,076 checks were verified, and none was wrong.
