# `pemba schema plan` failed under a key with a quota

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** Under `concurrency=4` it always ended with advice to try again.

**Cause.** It makes 16 reads at once, and repeated only those that were `UNAVAILABLE`.

**Fix.** A read that is over a quota waits as long as the refusal says, and is made again.

**Test.** `TestAPlanWaitsOutAQuota` fails without the fix.
