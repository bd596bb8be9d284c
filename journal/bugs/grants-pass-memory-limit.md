# A few hundred calls of Grants took a node far past its memory

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** 400 share dialogs at once, or 400 changes with a required permission, took a small node past 1 GiB, and none was refused.

**Cause.** Eight pages of 10,001 rows were read at once, and charged only when all had come.

**Fix.** A read begins with 32 rows of each filter, and asks for eight times as many each time, up to about 1 MiB. Each round is charged first, by the size of the rows so far.

**Cost.** A relation of over 32 rows takes more round trips: five or six for 10,000.

**Test.** `TestGrantsAreChargedBeforeTheyAreRead` fails without the fix.
