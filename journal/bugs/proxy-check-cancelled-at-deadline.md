# A call whose node went down at its deadline could end as `CANCELLED`

State: fixed.

**Found by** an independent tester (a model), checking a record of clients' requests.

**How it showed.** In half of a node's freezes, one or two of 900 reads through the proxy got `CANCELLED`, though no caller had cancelled.

**Cause.** The router cancels a try whose node has gone down, and reports that as `UNAVAILABLE`. It left the error as it was if the caller's context had ended meanwhile, even by its deadline.

**Fix.** Such a call gets `DEADLINE_EXCEEDED`. Unary calls and streams share that code.

**Cost.** None.

**Test.** `TestOnlyACallerThatCancelsGetsCancelled` fails without the fix.
