# A type that had once been too large never came back into the skeleton

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** After a mistaken import of 300,000 folders was deleted, the node still did without folders and all subjects, even after a restart.

**Cause.** Nothing weighed an omitted type again, and the saved file carried the omission.

**Fix.** A graph that lacks a type samples the counts every 30 s. Once they are at most half of the budget, and half of what they were when it did not fit, it has a whole successor read. That earlier figure is saved with the file.

**Not chosen.** The counts err low. Trying again whenever they say that all fits would fill the memory again and again where links have large contexts.

**Test.** `TestATypeThatWasLeftOutComesBackOnlyOnceItHasShrunk` fails without the fix.
