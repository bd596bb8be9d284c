# The Go client's Filter with a token and `FullyConsistent` never passed under a rate

State: fixed. It came with [the fix that has such a token judged](fully-consistent-drops-token.md), and was never released.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A filter of 150 ids always got `RESOURCE_EXHAUSTED` from a rested key with `rate=100`, and was charged each time.

**Cause.** The client made the whole call twice, and the first put the key in debt.

**Fix.** The first call only has to find the newest snapshot, so a filter sends no ids, and a count stops at one. If even that has taken the last of the key's rate, the client waits once, for at most a second.

**What the fix broke.** At first a cover also began with a count of one. A second tester (a model) showed that this fails on a condition that a cover only calls inexact, and can take far longer than the cover. Falling back to the cover only when the count failed mended the first alone. A cover is one request, so it is again made twice (`TestAFullyConsistentCoverWithATokenOutlivesACaveatThatFails`).

**Cost.** None.

**Test.** `TestAFullyConsistentCallWithATokenFitsAnyRateOfARestedKey` fails without the fix.
