# A table of very many kinds was merged in quadratic time, and could not be opened

State: fixed.

**Found by** a developer (a model), who followed the lead that [an earlier fix](edits-of-many-runs.md) had left. It was shown in a test, and not on a running node.

**How it showed.** One object had a relationship in each of 140,000 relations, which a schema may have. Writing its segment took 69 s, and opening that gave "its footer is malformed", which a node takes for damage.

**Cause.** The writer searched a table's runs from the start for each new run, for each run of each segment that it copied from, and for each row that it dropped. Each edit searched the old list for a mark of overflow. Every read searched a segment's tables in the same way.
The footer was decoded with CBOR's default limit of 131,072 elements to an array, though the writer has none.

**Fix.** Past 32 runs, the writer finds them by a map. It notes a list's overflowed runs once, and tables are found by binary search. The footer takes any number, so files that were written before open too.

**Cost.** Not measured for ordinary tables, which are searched as before.

**Test.** `TestATableOfVeryManyRunsIsMergedInOnePassAndOpensAgain` failed as above, and now writes, merges and opens the table in 1.8 s. It does not cover the marks of overflow or the search of tables, whose answers older tests check.
