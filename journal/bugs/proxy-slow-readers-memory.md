# Slow watchers took the proxy past its memory limit

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** 400 watches that were read slowly took 690 MiB, and none was refused.

**Cause.** gRPC fills a window of 1 MiB with each stream's replies while the proxy waits for the caller, and nothing paid for that.

**Fix.** A stream falls behind while it waits for its caller, and catches up while it waits for the node. Once it is 100 ms behind, it is charged for a window until it has caught up. If there is no room, its window is emptied and it fails with the budget's refusal.

**The first fix failed.** It charged only while one reply was late, and waited for room. Its test had callers that read nothing. The script's read a message a second, so they took turns at the charge while all their windows filled, and it still reached 685 MiB.
A caller that took 20 ms for each reply was never charged. And gRPC keeps what has arrived of a cancelled call, so a refused stream went on holding its window, and delivering it.

**Rejected.** A smaller window: it is set for the whole connection, whose stream of checks needs it between regions. Charging every stream: that would allow only as few prompt watches.

**Cost.** The proxy keeps a little over 100 slow streams of one kind at a time. Prompt ones are not limited by this, unless a large write keeps more than that many waiting for 100 ms. Those must resume.

**Tests.** `TestStreamsThatAreNotReadKeepWithinTheBudget` fails without either fix, and `TestStreamsThatAreReadSlowlyKeepWithinTheBudget` with only the first.
