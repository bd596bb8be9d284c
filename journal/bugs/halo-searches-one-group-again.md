# With halos, a check through 200,000 sets was refused as depending on over 4,000,000

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** Each of 200 folders in a chain was shared with one group of 100,000 subgroups.

**Cause.** A search of the halo is not remembered, and the guard against repeats counted only those that stopped short.

**Fix.** A long pass that has made searches, and runs out of steps, is made again as a plain walk, and so are the check's later passes. Only a walk may refuse a check as too long.

**Cost.** Such a check first spends 4,000,000 steps, about 2 s, on its searches. One that really is too long takes twice as long to be refused.

**Test.** `TestACheckWhoseSearchesRepeatIsWalked` fails without the fix.
