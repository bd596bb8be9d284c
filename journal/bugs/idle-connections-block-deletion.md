# Idle connections had a small node refuse a large deletion

State: fixed. It was the rest of [a bug from the work on the fourth version](idle-connections-block-imports.md), and was never released.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Beside 1,100 idle gRPC clients, the smallest node refused every deletion of 100,000 rows with long ids, though it was the only call.

**Cause.** Connections may have half of the process's room, which the largest calls need, and only a new connection closed an idle one.

**Fix.** A large call that waits only for the room that connections hold has idle ones closed, until it fits. Connections keep at least 16 MiB.

**Cost.** Those clients connect again for their next call. Connections that have a call open, such as watches, are not closed, and can still keep a large call out.

**Test.** `TestIdleConnectionsMakeRoomForTheLargestCall` fails without the fix. It replaces an expected failure that had only the budget, and no server to close anything. The script passes.
