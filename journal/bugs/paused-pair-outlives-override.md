# Voters that had been given up woke, and went on beside a demoted voter

State: open, with no fix. The manual's pages disagreed about it, and have been corrected.

**Found by** an independent tester (a model), on real processes, just after [lapses](../lapses.md) were built.

**How it showed.** C is cut off for 30 s, and is demoted. A and B are paused. C goes on with a new B through `pemba voter override --accept-loss`, and Eve is revoked. A and the old B wake, still cut off. They allow Eve, and acknowledge a write that is lost when the cut heals.

**Cause.** Both lapse, but they are the only two with a vote, so they vouch for each other. The same holds after a restart, and whenever enough voters have been replaced for their old processes to resume the log alone.

**A wrong guess.** Lapses were taken to make any return after an override safe, and the assumption about voters that were given up was taken out of the promises. It is back.

**Why no fix is possible.** A and B see just what they would if C were dead and they had been paused, or had lost power. To refuse both is to give up [what demotion is for](../demotion.md). C cannot tell them from dead voters, and to refuse it is to have no way on from a loss.

**Test.** `TestVotersThatWereGivenUpBesideADemotedOneDoNotGoOnWhenTheyWake` is expected to fail.
