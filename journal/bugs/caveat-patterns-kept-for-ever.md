# A caveat's compiled patterns took all of a node's memory

State: fixed.

**Found by.** An independent tester (a model), working on schemas and caveats.

**How it showed.** One check of a 75 KB caveat with 600 patterns such as `(?:...){1000}` took a node to 3 GB.

**Cause.** Each pattern was bounded, but not their sum, and each stayed compiled for as long as its schema was cached.

**Fix.** A process keeps compiled patterns in one cache of 32 MiB, by a high estimate of their sizes, and empties it when it is full.

**Cost.** Patterns that do not fit are compiled again, so such a caveat is slow on every check, up to the check's deadline. Each match takes a read lock.

**Test.** `TestCompiledPatternsAreKeptWithinALimit` found 66 MB and 89 MB kept without the fix. The script passes.
