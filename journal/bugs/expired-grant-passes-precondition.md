# An expired grant authorized a write while the clocks were in dispute

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** With one voter down, the other two lost power, and one started with a slow clock. A change that was waiting for the log needed a grant that had expired 15 s before, and was saved.

**Cause.** Only the node looked at the offset, once, before it proposed. The leader knew of the dispute, and still judged the expiry by a time that stood where the outage began.

**Fix.** Every attempt that decides anything by expiry goes through `judgeByTime`, which refuses it if the node knows of a doubt, and otherwise marks the proposal with an `Until`. The leader rejects such a proposal while its time is in doubt.
A rejection must hold for a late copy too, so the leader raises the floor below which every claim conflicts. The refusal and status now name the dispute, and no longer advise `accept-clock`.

**Considered.** Holding the proposal at the leader needs no floor, but leaves the caller with a timeout and an unknown outcome.

**Cost.** When a doubt begins, other conditional writes may be tried once more. A deletion by filter still goes on, and may then count a row that expires meanwhile. A node of de224f49 does not know to waive that, so under a newer leader its deletions of expiring rows fail while the doubt lasts.

**Tests.** `TestNothingThatDependsOnAnExpiryCommitsAtADisputedTime` failed before the fix. `TestWhatGoesByExpiryIsRefusedWhileTheTimeIsInDoubt` covers each kind of change.
