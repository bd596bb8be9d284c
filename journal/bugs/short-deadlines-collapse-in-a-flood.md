# In a flood, checks with short deadlines were answered only after they had expired

State: fixed at twice the top rate, and through a proxy. At five times it, many direct calls still time out.

**Found by** offering a node twice and four times its top rate, with deadlines of 100 ms.

**How it showed.** Directly, most of the excess timed out and was not refused, and on a busy machine some seconds had no answer in time. Through a proxy, a tenth of the checks timed out. [The entry on overload](../one-verdict.md) has the runs.

**Cause.** There were three.

- The port let a queue reach 250 ms before it refused anything, whatever its callers' timeout.
- It then served the first 8 ms of calls after each ping. Those had waited as long as the previous ping, so the work went to expired checks, and kept the queue from draining.
- The router refused only once its oldest message had waited 50 ms. At four times the node's rate, it had queued 200 ms of work by then.

**Fix.** The port's bound is at most half of the callers' timeout, and after a late ping it refuses all until a prompt one. The router measures how fast its node reads, and refuses a check that would spend half of its time in the queue.

**Tests.** `TestInAFloodChecksAreAnsweredBeforeTheirDeadlinesAndRefusalsEndWithIt`, `TestAQueueThatIsLongerThanItsChecksDeadlinesIsCleared` and `TestInAFloodTheNodeReadsAllThatItCanAndInTime` each fail without one of those.
