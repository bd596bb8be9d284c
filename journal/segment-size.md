# What a tuple takes on disk

## The problem

At 4706286 a tuple took 53 bytes on `quillhouse` and 135 on `long-names`. The targets were 35 and 60, and we expected a compressor to reach them. **Both are missed: 52 and 78.**

Figures are from a 32-core virtual machine that other work overloaded, so times are good to about a fifth. Sizes of stores are of 20 million tuples, loaded by `pemba bench load` and merged.
The rest is `go test ./internal/storage/segment -run NONE -bench Formats`, on 400,000 tuples in memory.

## Where the bytes are

One shard of each store, with its rows cut into blocks of 16 KiB and each compressed whole:

| Bytes a tuple | Lists | Rows | With S2 | With Huffman codes alone | With Zstandard |
|---|---|---|---|---|---|
| `quillhouse` | 22.3 | 28.5 | 28.5 | 27.7 | 28.5 |
| `long-names` | 22.0 | 98.4 | 80.9 | 68.8 | 59.3 |

The guess was wrong for `quillhouse`. Its ids are random digits that were already packed, and blocks are in order of hash, so no name repeats within one. The subjects' rows alone are 15.7 bytes, and the documents' own names 2.2.
With the lists that is 40, whatever becomes of the rest.

## Designs

Times are ns for each tuple. A merge *copies* the anchors that have not changed, and *rewrites* the rest. A seek is one step of a lookup.

| On `long-names` | Bytes | Copy | Rewrite | Scan | Seek, µs |
|---|---|---|---|---|---|
| Version 1 | 133.8 | 137 | 380 | 99 | 2.4 |
| Base64 packed, and other long ids apart under S2 (65637e8) | 94.2 | 233 | 651 | 147 | 6.3 |
| **The same under Zstandard's fastest level** (b13eda5) | 76.7 | 614 | 1,085 | 238 | 11.8 |
| Its default level | 76.6 | 685 | 1,138 | 210 | 10.4 |
| With base64 left to the compressor | 81.0 | 642 | 1,039 | 224 | 13.6 |
| With half as much text in a block | 78.2 | 654 | 1,175 | 295 | 8.5 |
| With three times as much | 75.7 | 505 | 941 | 186 | 14.8 |

Only ids that cannot be packed reach the compressor. So `quillhouse` never calls it, and its times did not move (copy 103 and 101, rewrite 447 and 446). It gained a byte because blocks of rows no longer end in padding.
Lists are byte for byte as they were. A seek now bisects its block instead of hashing every name on the way, which took it from 4.3 to 3.3 µs on `quillhouse`, and to 9.9 on `long-names`.

**What it costs.** With long names a merge takes three to four times the CPU, and a step of a lookup four times. Loading 20 million and merging them took 203 core-seconds against 131. With the shares of imports
left uncompressed, as they are soon merged, it took 152 against 120. A probe of a long run is a seek too, so it takes about 10 µs instead of 4. It would have decompressed a block at each step of its search, so a table remembers the first rows of those blocks.

## The design that meets both targets

Lists follow from rows, so the disk need not hold them. A throwaway benchmark built them all from the rows:

| | Bytes a tuple | To get the lists into memory, ns a tuple | Reading them as they are |
|---|---|---|---|
| `quillhouse` | 29.0 | 151 | About 32 |
| `long-names` | 54.6 | 246 | 32 |

At 500 million that is 60 to 110 more core-seconds at each start, where the target is to serve in 10 s on four cores. A list that is not in memory would cost a seek and its hashing on top of the read, and each merge would
have to build the lists that it now copies. Disk is the cheapest thing that a node has, so we kept the lists. It would have one more gain: no change of schema would ever rewrite a file.

## Costs that grew faster than the data

| | 4706286 | Now |
|---|---|---|
| Importing 200,000 and 2 million members into a group that has as many, core-seconds | 4.3 and 52 | 1.1 and 10.3, as into an empty one |
| Heap to write one list | Six times its size | Under twice. IDs are sorted where they lie |
| Read-ahead of an audit or a merge | 256 KiB for each part | 4 MiB between them, or one block each |

A list of over 256 MiB is left out, and reading it is an error. Refusing the write instead would need each list's length at the log, which holds no graph.

A schema that moves a kind now marks only the shards whose delta has rows of it. Our first version looked at the kind's old tag alone. The model test found the case: a kind that moves *onto* a tag inherits another's deletions.

## Huge pages

`MADV_NOHUGEPAGE` bans huge pages on a range, where we meant to withdraw advice. `MADV_COLLAPSE` leaves no advice, and on one thread it took the same time (66f9c3d). On four threads 3 GB took 0.67 to 0.93 s against 0.08 to 0.19, and
another thread's page faults took 1.4 to 3.7 ms at p99 in every run, where the old way ranged from 0.1 to 7. It appears to work under the address space's lock. So the advice stays, but only under the policy `madvise`, where the ban is the default anyway.
