# A lone voter's time stayed ahead after a step of its clock was undone

State: ended by taking out the change that caused it. No release had it.

**Found by** an independent tester (a model), working on the fix of [lone-small-step-back](lone-small-step-back.md).

**How it showed.** The clock was stepped 4 s ahead and back, twice or beside a restart. Expiry then came 1.3 to 2.4 s early, and after larger steps checks were still refused 40 s later.

**Cause.** Commit da1332ad measured steps ahead and steps back from different times. The other bug's file has the details.

**Fix.** f4c345e7 undoes that commit, and the other bug has since been fixed in another way. All of the tester's sequences were run after that, and passed.

**Test.** `TestALoneVoterKeepsNothingOfStepsAheadThatAreUndone` fails with da1332ad put back.
