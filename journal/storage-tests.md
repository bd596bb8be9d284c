# What the segment store's first model test missed

The store's first model test passed. A model-made review of the code then predicted faults, and each became a
directed test before its fix.

| Fault | Why random histories missed it |
|---|---|
| A write that an import replaced came back, if the import's row had expired and a crash fell between a merge's last two steps | Crashes fell only between calls, and no import overwrote |
| A deleted relationship came back when its kind was dropped and returned to another list | No kind was ever dropped |
| Merging only a load's later parts put an earlier part's row into the history | Every load had one part |
| A migration on a full disk waited for ever for a compaction | No test ran the migration |
| `Close` during `Drop` or `Ingest` removed a file that the manifest named | Nothing ran concurrently |

For the first, clearing the delta in the manifest's batch was rejected, because a copied base has the same overlap with
the delta. Reads now pass over the delta's rows at or below their base. For the second, starting the deltas afresh at
every dropped kind was rejected, because it merges the whole store. The layers remember the homes of dropped kinds.

The model test now counts the rare paths, and fails if one is not taken. That showed at once that no run had ever
overflowed in it. Of twelve planted bugs it and the fault tests caught nine. The others needed a directed test or
assertion: an overflow mark under a reused tag, a merge that overtakes a cursor as it opens, and a shard migrated twice.

## Costs that must not grow

One run each on four shared cores, with the disk in memory. The commands are `go test -bench 'Subgroup|LiveViewers'`
in `internal/storage/store` and `internal/query/resident`.

| | 96acf78 | Now |
|---|---|---|
| Add a subgroup to a million: the cache | 72 ms | 2 to 4 µs |
| The same: the store | not measured | 5.9 µs, and 5.6 for a thousand |
| List 200 viewers beside 530,000 past ones | 176 ms | 275 ms until the merge that the read asks for, then 0.12 ms; 0.05 with none |

The first benchmark of a group with a closure showed no cost, because it had never derived the closure. Once it did,
one addition to 200,000 subgroups took 6.6 ms. Mending from the added edges alone takes 20 µs, and still copies the
bitmap. A removal still scans the group's edges, and the next check of a long list still copies it once.
