# `pemba schema plan` ran far past `--time`

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** One document was shared with 10,000 teams. With `--time 2s` nothing had been printed after a minute.

**Cause.** The time was looked at only between objects, and one object's work grows as the square of its teams.

**Fix.** The limit cancels the reads and the comparisons under way. What they have found is kept, and the type is reported as a sample. The search for rows that block the schema is not limited, since exit status 4 must be exact.

**Test.** `TestAPlanKeepsToItsTimeInsideOneObject` fails without the fix.
