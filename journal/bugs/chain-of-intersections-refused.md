# A chain of 7,000 folders was refused if an `&` had its operands in one order

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** With `view = in_org & (viewer + parent->view)`, the lowest folder's check always failed with `MAXIMUM_DEPTH_EXCEEDED`.

**Cause.** Each level searched `in_org` up the whole chain, and only the last success was remembered.

**Fix.** A long pass that has made searches, and runs out of steps, is made again as a plain walk, and so are the check's later passes. Only a walk may refuse a check as too long.

**Cost.** Such a check first spends 4,000,000 steps, about 2 s, on its searches. One that really is too long takes twice as long to be refused.

**Test.** `TestACheckWhoseSearchesRepeatIsWalked` fails without the fix.
