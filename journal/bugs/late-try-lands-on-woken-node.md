# A node that had been paused saved a try that its client had given up

State: fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A try of the Go client was held up for over a minute, and reached a node as that woke from a pause. It was saved, and undid a later revocation.

**Cause.** The node compared the try's limit with the time of its own head, which was as old as the pause.

**Fix.** The limit travels in the proposal's `Until`, which every leader already judges by the time that the record would get.

**Considered.** Asking for a fresh head first would leave a pause between that question and the proposal.

**While the log's time is in doubt,** the leader rejects any proposal that both reads something and has an `Until`. So the node leaves the limit out, in order that access can still be revoked, and judges it alone.
A lead from reading said that a late try could pass then, and a test showed it: the node's head may be 5 s old. It now leaves the limit out only if that is over 5 s beyond its head.

**Cost.** Eight bytes in each proposal of the Go client. While the time is in doubt, a try that reads something must arrive within 55 s.

**Tests.** `TestALateTryIsRefusedByANodeThatTrailsTheLog` and `TestALateTryThatReadsIsRefusedWhileTheTimeIsInDoubt` each failed before its fix.
