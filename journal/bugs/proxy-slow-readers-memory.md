# Slow watchers took the proxy past its memory limit

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** 400 watches that were read slowly took 690 MiB, and none was refused.

**Cause.** gRPC fills a window of 1 MiB with each stream's replies while the proxy waits for the caller, and nothing paid for that.

**Fix.** A stream whose reply has waited for 100 ms is charged for a window until that reply is sent. If there is no room, the stream fails with the budget's refusal.

**Rejected.** A smaller window: it is set for the whole connection, whose stream of checks needs it between regions. Charging every stream: that would allow only as few prompt watches.

**Cost.** The proxy keeps a little over 100 slow streams of one kind at a time. Prompt ones are not limited by this.

**Test.** `TestStreamsThatAreNotReadKeepWithinTheBudget` fails without the fix.
