# An import counted a share that a power cut could still lose

State: fixed.

**Found by** a reviewer (a model), reading the loads that are sorted once.

**How it showed.** Only in a test of the store. With its log stalled, it told a survey that it had all 4,096 slots of a share, and had none after a power cut. Such a copy could have made up an import's majority.

**Cause.** A share is put in memory before it is synced. A commit does not wait for a slow node's sort, but does survey that node, which answered from memory.
Also, a share's key was deleted some time after the share had left memory. A sort of the same parts could store it again in between.

**Fix.** A survey that a commit may count on first syncs a share that has unsynced changes. A share and its key are removed under the lock that saving takes.

**Cost.** None for a share that is durable already.

**Test.** `TestASurveyCountsNoShareThatAPowerCutWouldLose` and `TestTheRemovalOfAShareSparesOneThatHasTakenItsPlace` fail without the fix.
