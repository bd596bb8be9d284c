# A large schema stalled the log for minutes

State: fixed. X28.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** 8,000 chained permissions had all checks refused for 54 s, and 4 MB of tenants for 505 s.

**Cause.** Every node prepares a schema before it applies the next record, and six steps of that were quadratic or worse: finding a repeated kind,
choosing tags, finding a set's bounds, flattening it, the table of its moves, and listing the tables to read. Each caveat was also compiled in an
environment of its own.

**Fix.** Taken tags point past their run, which gives the same tags. Moves are a sorted list. Each set may have 64 parts, and those that need more
share four million; one that needs more still is walked, which is exact. A stored caveat is prepared when it is first evaluated.
`journal/large-schemas.md` weighs the options for flattening.

**Tried, or ruled out.** An equal share for all sets would take the search from one large union among thousands of small ones
(`TestALargeUnionIsSearchedAmongManySmallOnes`).

**Cost.** A search finds a link's move in a short list, not by index; that was not measured. In single runs of `pemba serve` on three shared cores, 4
MiB of tenants, of chained permissions, of wildcards or of definitions held a fully consistent check for 1.0 to 1.5 s, and none failed. The process
peaked at 650 MB. 490,000 usersets held it for 3.5 s, so the limit on parts was set at 300,000.

**Test.** `TestAStoredSchemaIsPreparedInBoundedMemoryAndStillSearchesItsGroups` counts the memory that is kept, and failed on 0d57b4c.
`TestATagIsTheFirstFreeOne` holds the tags. The script passes.
