# A wildcard ban was ignored under the tag of a dropped kind

State: fixed. X64.

**Found by.** An independent tester (a model), working on the answers of checks.

**How it showed.** A relation whose relationships had expired was dropped, and a later one, `locked7601: user:*`, got its tag. A ban written there was
ignored until the shard was merged.

**Cause.** The store gave up its delta's edits only for kinds that moved. The dropped kind's edits stayed under the tag, so they became entries of the
wildcard's run, of which a check reads only the first.

**Fix.** `Homes.Moved` also reports a tag that passes to another kind, however many schemas later. Lists are then built from rows until the next
merge. Segments and cached copies already guarded against this.

**Cost.** After such a change, checks on the shards that had edits under the tag are slower until a merge.

**Test.** `TestAWildcardBanHoldsUnderTheTagOfADroppedKind` failed without the fix. The script passes.
