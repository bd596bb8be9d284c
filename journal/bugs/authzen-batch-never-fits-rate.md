# An AuthZEN batch with several tokens never passed under a rate, and one bad token failed it all

State: fixed.

**Found by** an independent tester (a model), working on the connectors. The second fault was found by reading the code.

**How it showed.** 300 items under two tokens always got 429 from a key with `rate=100`, and half of them were charged. One item with a garbled token gave the whole batch 400.

**Cause.** Each token made a bulk check of its own. The quota admitted each as a call, and the failure of any was the batch's.

**Fix.** The node judges each item's token with its ids, at a snapshot that is proved the latest before any is refused. The sound items then make one bulk check, at the newest of their tokens and the batch's own.
A bad token of the batch itself still fails it all.

The search for actions also makes two calls, and could never pass under `rate=1`. Its second call now counts towards the rate, but is not refused for it.
That mark alone would have let the batch pass too, but a batch of 10,000 tokens would still have made 10,000 calls, one after another.

**Cost.** An item's token that the node has yet to reach costs a trip to the leader, where it cost a wait for the log.

**Tests.** `TestABatchWithSeveralTokensIsOneCallForAQuota`, `TestAnItemsBadTokenFailsThatItemAlone` and `TestASearchOfActionsIsNotRefusedHalfWayForItsRate` fail without the fix.
