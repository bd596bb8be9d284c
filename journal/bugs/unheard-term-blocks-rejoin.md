# A voter that died as it stood for election waited for a removed voter

State: fixed. Caused by [the wait for a leader's word](frozen-leader-vouches-for-old-disks.md), and never released.

**Found by** a reading of the code (by a model), and then shown by the test.

**How it showed.** A voter began a term that nobody heard of, and restarted. Its config still listed a removed voter. It waited for that one until the next election, although the others had a leader.

**Cause.** A start counts as cold unless a leader of the latest term is heard, and the voter's own term counted as the latest.

**Fix.** Only the terms of voters that have stayed up count. One of them was in any quorum that changed the members. The starting voter's term proved nothing, since its disk may be any older copy.

**Cost.** None.

**Test.** `TestAVoterWhoseTermNobodyKnowsRejoinsALiveLog` fails without the fix.
