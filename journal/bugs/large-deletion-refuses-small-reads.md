# Beside a thousand connections, a large deletion had a small node refuse reads

State: fixed. It came with [charging connections](requests-pass-memory-limit.md) in the work on the fourth version, and was never released.

**Found by** an independent tester (a model), working on the fourth version's fixes.

**How it showed.** The smallest node had 1,000 gRPC clients, and each read the schema once a second. During one deletion of 100,000 rows, 380 to 910 of those calls got `UNAVAILABLE`. Checks were not refused, and nor was anything beside 300 clients.

**Cause.** A large call stopped at 16 MiB of room and connections at 12 MiB, but a read had to leave 16 MiB.

Two more ways to refuse a large call were found by reading the same code. Idle connections were closed for a call only at the moment that it began to wait, so one that queued behind another large call never had them closed.
And the call that had the overdraft waited for more behind one that was waiting for that overdraft.

**Fix.** The floors are one list, in which each is 4 MiB above the next: large calls leave 20 MiB, connections 16, reads 12 and writes 8. Checks keep the last 8 MiB, as before.
Idle connections are also closed for whichever call is first in line when memory is given back. The call that has the overdraft goes to the front.

**Cost.** The largest call fits beside 128 busy connections on the smallest node, where it was 170. When reads have taken all that they may, small writes have 4 MiB and not 8.

**Tests.** `TestConnectionsAndALargeCallLeaveRoomForSmallReads`, `TestIdleConnectionsMakeWayForALargeCallThatHadToQueue` and `TestALargeCallDoesNotWaitBehindOneThatWaitsForIt` fail without the fix.
The script had 466 of 3,910 reads refused before, and none in three runs after.
