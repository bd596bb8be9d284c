# Copying a skeleton, and taking turns to read one

## The problem

An emptied node read its skeleton from rows, at about 700 ns of processor time a tuple, while a restore takes about 40. It also copied slots on at most eight threads.
And a schema that ran out of lanes made every node of a region read a second skeleton at the same moment.

## Where the skeleton comes from

| Way | Verdict |
|---|---|
| The peer encodes its graph afresh, into the stream | Not built. It costs the peer 25 ns a tuple on one core, and the log's tail would have to outlast the copy |
| **The peer sends its saved file, and then its files of changes** | Built. It costs the peer a read. The changes go last, so the copy may take hours |

The receiver only stores the files, and then restores as after a restart. So sums, stamps and the size of memory are judged by the same code, and a doubtful copy is thrown away.

| When to ask | Verdict |
|---|---|
| At every start that has no file | Not built. Every new cluster would wait for peers that have nothing |
| **When the counts show a million objects to read, and no graph serves** | Built. It also covers a node that the log has left behind, and one that replays a large import |

A node asks up to four peers, at most once in ten minutes, so a copy that proves useless is followed by a reading.

**Mistakes.** The first version never copied. An empty node that replays the log counts its slots as served and empty until its disk has missed the import, so the counts showed nothing to read. Only the run with real processes showed that.

## Slots

The aim was 60% of the speed of a plain copy of the files. A base lacks the writes since its merge, and the receiver's delta takes only new revisions. So a sender still merges as it sends, at about 300 ns a tuple on a crowded core, and the receiver makes lists at about as much.
Sending bases as they lie would need the receiver to take old rows into its delta, and was not built. Instead both ends use all their cores, and lists that the skeleton spares wait until the copy has ended.

| `scripts/measure/refill.sh`, with no checks | A plain copy, synced | Slots copied, and the node warm | Of which the skeleton |
|---|---|---|---|
| 32 million, two crowded cores at each end, reading the skeleton | 1.4 s | 19.5 to 24.3 s | |
| The same, copying it | 1.4 s | 17.6 s | 2.7 s |
| 500 million, 16 quiet cores at each end | 12.2 s | 28.9 s | 10.8 s, beside the slots |
| The same again | 23.2 s | 19.7 s | 9.6 s |

The plain copies differ by a factor of two. Against the quicker, the refills reach 42% and 62%, so **60% is not shown.** On small nodes a refill is bound by the processor, at under a tenth of a copy's speed.

Making spared lists wait first left the store in a busy loop: it skipped them, and then asked itself to choose again. That hung `TestSkeletonSeeds`.

## Turns

Before a node reads a large second skeleton, or one that will not fit beside the first, it asks one owner in each other cell of its region. It waits while any of them is reading, or a cell with a lower number wants to.
A peer that does not answer, or whose reading is failing, holds up nobody, and no wait passes two hours. A lease in the log would have been exact, but only speed depends on this.

The cost is that later cells stay slow for longer on the kinds that the schema added. They read for themselves, though the first cell has by then what they need: a node that serves does not copy.
