# The package for Node.js refused replies over 4 MiB

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** A filter of 10,000 long ids failed, though it was within the limits. By reading, `official` also ended every Watch after 30 s.

**Cause.** Both were defaults: gRPC's limit on a message, and the official client's deadline.

**Fix.** Replies have no limit, since the node bounds them, and a Watch has no deadline unless its caller gives one.

**Cost.** None.

**Tests.** "a filter may be large, and a consistent one is charged once" and "open streams leave room for a write, and a Watch has no deadline" fail without the fixes.
