# A Watch ended as `CANCELLED` just before its deadline

State: its likely cause is fixed.

**Found by** the independent judge, with 400 more writers and seed 23, on four crowded cores. It was that run's only violation.

**How it showed.** One Watch, straight to a node, ended after 1.7 s with "stream terminated by RST_STREAM with error code: CANCEL". Its caller had not cancelled.

**Cause, by reading.** A node sends that reset to a gRPC caller only if the call's deadline has passed in the middle of a message, or after two minutes. grpc-go reports it as `DEADLINE_EXCEEDED` if its own deadline has passed too, so the node's was the earlier.
A timeout counted from just before the socket was read. If the thread lost its processor there, the read brought calls that were sent later.

**Fix.** The timeout of a call that only reads counts from the end of that read. That of a change stays early on purpose.

Our first fix moved the time of the read itself. That would have let a write be late, since the same time says when the port last looked for a hang-up.

**Cost.** One more reading of the clock for each read of a socket, which was not measured.

**Test.** `TestACallThatArrivesWhileItsReadIsHeldUpHasItsWholeTimeout` failed without the fix. The judge's seed then passed, in one run, which says little of so rare a race.
In both runs every node served again within 12 s of each repair, where [that seed had twice passed the limit of 90 s](../judging-version-7.md#the-copy-that-was-late).
