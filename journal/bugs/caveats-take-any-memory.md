# A schema's caveats could take any amount of memory

State: fixed.

**Found by** reading, after [a large schema had killed a node](large-schema-passes-limit.md). It was measured in a test, and no node was killed with it.

**How it showed.** A caveat that had been evaluated kept 5 KB, and up to 180 bytes for each byte of its text. So a legal schema of 4 MiB could hold 700 MB on every node, and again for each older schema that was kept.

**Cause.** A caveat's program is made at its first evaluation, and was then kept for good. The refusal of a large schema counted only definitions.

**Fix.** A process keeps programs within a quarter of the memory for one call, and prepares only a few long expressions at once. What a caveat holds without its program now counts in the refusal. [The design's entry](../memory-of-schemas.md) has the figures.

**Cost.** If more caveats are in use than fit, some checks prepare theirs again.

**Tests.** `TestTheProgramsOfManyConditionsStayWithinTheirBound` and `TestTheParametersOfCaveatsCountInASchemasMemory`.
