# A Pebble table replaced by another of the same size went unnoticed

State: fixed for files that the fourth release or a later one has opened. For the rest no fix is possible. X10.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** A table was replaced by one from a copy of the directory that had another schema, and a banned user was allowed.

**Cause.** Pebble's checksums cover a block's content and not its place, and its manifest has only each table's size.

**Fix.** Each table gets a random number among its properties, and the seal lists a checksum of each table's size and two ends. A start compares them, for a node and for a voter. Earlier releases read the longer seal as before.

**Cost.** A start reads up to 32 KiB of each table.

**Tests.** `TestAnotherTableOfTheSameSizeIsCorruption` fails without the fix. `TestASoundSegmentInTheWrongPlaceIsNotBelieved` shows that every swap of the second release's segments is noticed once they have been opened. The script passes.

## Why no fix is possible

What is left is a file that an earlier release wrote, and that was swapped before the first start of a release that lists files: Pebble's tables before the fourth release, and the segments of the second.
Take two lone nodes that began as copies of one directory, and got the same writes but for one value: a ban in the first, and a grant of the same length in the second. Their tables have the same number, size, bounds and sequence numbers, which is all that was recorded of them.
Put the second's table in the first's place, and the directory is, in all that tells of its rows, the second's own. The second must open and allow. The first must not, and no program that reads it can tell which it has.

| Design | How it fails |
|---|---|
| Compare each old table with all that Pebble's manifest has on it | We compared those fields for such a pair, and they are equal. The test below still does |
| Compare an old segment's slots and revisions with its layer's | Built, and it [catches some swaps](../segment-identity.md#files-of-version-1), but not one of two imports' shares |
| Replay the log over the old files | The log keeps an hour or a day, and never had an import's rows |
| Take no old file on trust, and copy the slots from other nodes | A lone node has no other. In a cluster, every copy is as old, and a refill may have spread the swap already. If two differ, nothing says which is right |
| Refuse old directories | Stored data must open |

An old table is listed at the first start, and has no random number until Pebble rewrites it. `TestATableThatWasSwappedBeforeAnySealListedItIsCorruption` is expected to fail.
