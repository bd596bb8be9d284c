# Numbers for 30 billion, and other fixed limits

## The problem

A link was one 32-bit word: at least three bits of lane, and the far end's number. That made 536 million numbers. A census of `quillhouse` at 30 billion has 2,400 million groups and folders, and 400 million users.

## Options

| Form | Verdict |
|---|---|
| Keep one word, and give each lane a range of it as large as its far type | A user's lanes lead to groups once and to folders three times, which is 5.6 billion. Not built |
| Two words for every link | About 6.6 B a relationship for 4.9, by arithmetic, on every node of every size. Not built |
| Five bytes for every link | About 5.3 B. A cell of the benchmark's peak has about 5% of its memory to spare. Not built |
| Far links among the conditional ones | Free for small graphs, but at 30 billion most links would be decoded one by one, and a huge group on each visit. Not built |
| **One word until the numbers run short, and then a successor with two** | Built. Readers test one flag that never changes |

`BenchmarkEvaluation` at 40 million, in turn on a busy machine, gave medians of 1,434 to 2,301 ns a check before (24 samples), and 1,519 to 2,335 after (16). So this noise shows no difference, and could hide one of a few percent.
The skeleton took 4.898 B a relationship in both. A wide graph's speed was not measured, and none has held more than a test's objects. Tests start its numbers just below 2^29 and 2^32.

A narrow graph asks for its successor at seven eighths of its numbers. We did not choose from counts, so a node that has no saved skeleton wastes the reading of its first 536 million objects.

**A mistake:** edits were sorted by a key that packed the edge above its age, which dropped a wide edge's lane. The test that replays random chains caught it once half of its tables were wide.

## Other limits

| Limit | Now |
|---|---|
| 256 nodes a cell | 4,096, one for each slot. Tables are derived from the members and never stored, so old placements give the same ones. A 257th node is refused below format 4. Loads differ by one slot, which is 25% at 1,000 nodes |
| 2 GiB of lists in a table | Merges already split at 2^25 rows, which long contexts could still take past it. They now split at 1 GiB of lists too. One slot cannot be split, and reaches 2 GiB at about 400 billion relationships |
| 16,384 slabs of records, or 137 GB | 240 GB. A wide graph of 30 billion needs about 104, by arithmetic |

These were found by reading, and are left:

- From a billion objects on, a dictionary's cell has no spare bits of the ID, so each probe waits for an ID.
- At 30 billion, growing one of the dictionary's 1,024 shards would hold up the log for some 60 ms.
- Labelling afresh takes 24 B a group outside the budget, which is 19 GB at 30 billion, and runs on one core.
