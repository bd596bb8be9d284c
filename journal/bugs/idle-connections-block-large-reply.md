# Idle connections had a small node refuse the reply to a large call

State: fixed. It was the rest of [a bug from the work on the fourth version](idle-connections-block-deletion.md), and was never released.

**Found by** an independent tester (a model), working on access and connections.

**How it showed.** Beside 1,100 idle gRPC clients, the smallest node refused a legal bulk check of 14 MiB at once, though it was the only call. It did so over gRPC and HTTP, and on every retry.

**Cause.** Only a charge that waits had idle connections closed, and only enough for itself. A unary reply is charged without a wait, since it is in memory already.

**Fix.** Any charge for memory in use closes idle connections before it is refused, if the call is large and they alone keep it out. It does so on the spot, so no reply waits uncharged.
That also covers a request's buffered data, and the lists of one large check.

**Cost.** Those clients connect again for their next call.

**Test.** `TestIdleConnectionsMakeWayForALargeReply` fails without the fix. The script passes.
