# Beside a thousand connections, a large deletion has a small node refuse reads

State: open, and no fix was tried. It came with [charging connections](requests-pass-memory-limit.md) in this round.

**Found by** an independent tester (a model), working on this round's fixes.

**How it shows.** The smallest node has 1,000 gRPC clients, and each reads the schema once a second. During one deletion of 100,000 rows, 380 to 910 of those calls get `UNAVAILABLE`. Checks are not refused, and nor is anything beside 300 clients.

**Cause.** Connections and one large call may together take all of the room but what is kept for checks and small writes.

**What would fix it.** A large call could leave a few MiB more, by closing more idle connections.

**Test.** `TestConnectionsAndALargeCallLeaveRoomForSmallReads` is expected to fail.
