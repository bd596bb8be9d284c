# The Go client's Filter with a token and `FullyConsistent` never passed under a rate

State: fixed. It came with [the fix that has such a token judged](fully-consistent-drops-token.md), and was never released.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A filter of 150 ids always got `RESOURCE_EXHAUSTED` from a rested key with `rate=100`, and was charged each time.

**Cause.** The client made the whole call twice, and the first put the key in debt.

**Fix.** The first call only has to find the newest snapshot, so it is a filter of no ids, or a count of one. If even that has taken the last of the key's rate, the client waits once, for at most a second.

**Cost.** None. A cover or a count with both is no longer computed twice.

**Test.** `TestAFullyConsistentCallWithATokenFitsAnyRateOfARestedKey` fails without the fix.

**A fault of that fix,** which an independent tester (a model) saw in the code: a count fails on a caveat that fails, where a cover is only inexact. A cover whose count fails in that way is now its own first call, as it was before. `TestAFullyConsistentCoverWithATokenOutlivesACaveatThatFails` fails without that.
