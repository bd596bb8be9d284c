# Streams through a proxy outlived a declared rollback

State: fixed. It was what remained of [an earlier bug](declared-rollback-needs-no-promotion.md).

**Found by** an independent tester (a model), on real processes, within an hour of that fix.

**How it showed.** After `pemba voter rollback`, the proxy refused plain checks. But a stream of watched checks that was already open went on saying that a revoked user was allowed.

**Cause.** A fork can now begin while nodes serve. Only the check stream looked at the epoch again, and every other call was compared with its client's history once, as it began.

**Fix.** A call that names its history fails once the log has forked since. That is tested wherever its key is, which is before each message and each change. A cold start still ends no stream.

**Cost.** One more look at the headers as a call is admitted, and an atomic load for each message to a proxy or a Go client. It was not measured.

**Test.** `TestADeclaredRollbackEndsARoutersCallsAndStreamsUntilItIsPromoted` fails without the fix. The script passes.
