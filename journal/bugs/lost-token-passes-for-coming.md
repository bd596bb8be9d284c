# A lost write's token was waited for, and then called unavailable

State: fixed. No answer was wrong.

**Found by** `TestTermSeeds`, at seed 1100150.

**How it showed.** After every disk was put back, checks with the tokens of 73 lost writes got `UNAVAILABLE` after 5 s, with the advice to try another node. They should have been refused as lost.

**Cause.** A node that lacks a token's revision waits for it if the token's term could be one of the next few. A term of another epoch looks so by chance, once in 32,768. The wait then lasted until the log had used that revision again.

**Fix.** If that wait fails on a node that is fresh, it asks for the head of the log, and judges the token by that.

**Cost.** Such a token's refusal still takes 5 s.

**Test.** `TestALostTokenThatPassesForOneOfAComingTermIsRefusedAsLost` fails without the fix. The seed passes.
