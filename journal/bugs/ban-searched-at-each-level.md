# A check on 73,000 relationships was refused as depending on over 4,000,000

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** Each of 400 nested folders banned one group of 60,000 subgroups, and the viewer was in 12,000 others. Without the skeleton the check was answered.

**Cause.** A search forgets its marks after a meeting, so each folder searched the group again.

**Fix.** A long pass that has made searches, and runs out of steps, is made again as a plain walk, and so are the check's later passes. Only a walk may refuse a check as too long.

**Not chosen.** Turning to the walk after a few thousand steps of searches would be quicker here. But it would refuse checks that only searches can answer, such as many different bans over millions of groups.

**Cost.** Such a check first spends 4,000,000 steps, about 2 s, on its searches. One that really is too long takes twice as long to be refused.

**Test.** `TestACheckWhoseSearchesRepeatIsWalked` fails without the fix.
