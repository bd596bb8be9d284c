# Idle connections took the room of a small node's calls

State: fixed, in two steps. Caused in the work on the fourth version, by [charging connections](requests-pass-memory-limit.md).

**Found by** an independent tester (a model), working on that fix.

**How it showed.** On the smallest node, 900 connections that arrived during one large upload had the deletion of one row refused. And 750 idle ones had a JSON import of 14 MiB refused, though it was the only call.

**Cause.** Connections could take the last of the process's room, and so could not leave what is kept for small calls. They may also have half of it, which the largest call needs, and only a new connection closes an idle one.

**Fix.** Connections stop at 12 MiB of room ([now 16](large-deletion-refuses-small-reads.md)), and small writes may use the room down to 8 MiB.

A large call that waits for room [closes idle connections](idle-connections-block-deletion.md), which came later. Undoing the charge would let idle connections get the process killed, which is worse than a refusal.

**Tests.** `TestConnectionsAndALargeCallLeaveRoomForSmallWrites` fails without the fix.
