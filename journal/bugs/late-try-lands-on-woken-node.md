# A node that had been paused saved a try that its client had given up

State: fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A try of the Go client was held up for over a minute, and reached a node as that woke from a pause. It was saved, and undid a later revocation.

**Cause.** The node compared the try's limit with the time of its own head, which was as old as the pause.

**Fix.** The limit travels in the proposal's `Until`, which every leader already judges by the time that the record would get.

**Considered.** Asking for a fresh head first would leave a pause between that question and the proposal.

**Cost.** Eight bytes in each proposal of the Go client. While the log's time is in doubt, a write that reads something has only its node's judgement.

**Test.** `TestALateTryIsRefusedByANodeThatTrailsTheLog` failed before the fix.
