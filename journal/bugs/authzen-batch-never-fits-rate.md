# An AuthZEN batch with several tokens never passes under a rate

State: open. No fix has been tried.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** 300 items under two tokens always got 429 from a key with `rate=100`.

**Cause.** Each token makes a bulk check, and the quota admits each as a call of its own.

**A possible fix.** Admit the request once, and only charge for its later calls.

**Test.** `TestABatchWithSeveralTokensIsOneCallForAQuota` is expected to fail.
