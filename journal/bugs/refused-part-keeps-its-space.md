# A part that was refused kept its space while its load went on

State: fixed on Linux.

**Found by** an independent tester (a model), working on imports.

**How it showed.** One machine of a shared load waited with 1,000 rows. The other was refused for room, and so was its mended run, since 125 MiB of the first run stayed.

**Cause.** A pile's parts share its files, which went only with the last part.

**Fix.** The ranges of parts that are dropped, or fail on their way in, are made holes once they come to a sixteenth of the pile. Neighbours are joined first, since only whole blocks are freed.

**Ruled out.** Files for each part would be 64 for every 500,000 rows. Writing the pile again needs the room that is lacking. Abandoning the pile would have every machine send all again.

**What is left.** Without holes, as on macOS, the space stays until the load ends. So does that of parts which were arriving when the node was killed.

**Test.** `TestAPartThatStaysDoesNotKeepTheSpaceOfThoseThatGo` fails without the fix.
