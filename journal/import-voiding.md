# Which copies an import voids

## The problem

Every import emptied every node's copies and closures, and failed its fetches in flight. A node sees none of the rows outside
its own slots, so only the log record can tell it which copies to give up.

## Options

| The record holds | Trouble |
|---|---|
| The kinds of relationship | New documents void every document's copy, and copies are keyed by hash, with no type |
| A Bloom filter of the lists, about 1.3 B each | Each node would test every copy, on the log's goroutine, and lose 1% of them to each import |
| 32 bits of each list's key | With 100,000 keys, one copy in 43,000 is lost for nothing: a hierarchy of 15,000 groups at three imports in ten |
| **40 bits of each key, sorted, as differences: about 4 B** | Chosen. The arena's index is addressed by those bits, so the cost follows the import. The kinds come too, so that closures are searched only for relations that gained subgroups |

The figures in that table are calculated. Only the last was built. The record has the plan's fingerprint, since keys depend
on the plan. With another plan, or with over 262,144 keys, it voids all. Probes have keys of their own, which doubles the record for direct viewers.

## Measured

`TUPLES=1000000 scripts/measure/imports.sh "--rate 10000 --duration 12s --warmup 3s --sample 5000"`, with and without `TYPE=tag`. One cell
of three nodes had three cores of a busy machine, and the generator shared a fourth with the importer. "Before" is the same commit with
every import voiding all. Each is one run, with no failed check and no wrong answer.

| Beside 50,000 rows every 2 s | No round | Two rounds | Three or more | p50 | p99 | Generator late |
|---|---|---|---|---|---|---|
| No import, with a younger cache | 48% | 12% | 0 | 0.59 to 0.76 ms | 2.7 to 4.6 ms | 0.5 to 1.0 ms |
| Another type, before | 30% | 23% | 10% | 0.96 | 11.9 | 3.7 |
| Another type, after | 63% | 7% | 0 | 0.74 | 10.6 | 4.2 |
| New documents, before | 31% | 23% | 10% | 1.25 | 14.1 | 3.4 |
| New documents, after | 63% | 7% | 0 | 0.74 | 11.6 | 4.1 |

The caches now go on warming through the imports. p99 still misses 10 ms here. The likely cause is the import's own use of the same four cores,
which made the generator late too, but that was not separated.
