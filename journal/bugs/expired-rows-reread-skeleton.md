# After many relationships had expired, a node read its skeleton without end

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on restarts.

**How it showed.** With 4 million expired links, an idle node read a new skeleton every 9 s, and its status was never clean.

**Cause.** A read numbered the objects of expired rows, which stay in the store for the `history`. Their links were soon dropped, so the new graph was mostly garbage, and was replaced in turn.

**Fix.** A read of whole tracks leaves out what had expired at its snapshot. An import's does not, since an expired row may replace a live one.

**Test.** `TestExpiredLinksDoNotHaveTheSkeletonReadAgainAndAgain` fails without the fix.
