# An old token with a leading space beat a newer one

State: fixed. X79.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A session allowed a revoked user on a lagging node.

**Cause.** The client could not read the padded token, and let it win. The node trimmed it, and never saw the other.

**Fix.** A session sends both, so one that is garbled to a lower revision is refused too. `Newer` trims as a node does. It still believes a token's revision, so `Join` is for tokens that may have been altered.

**Cost.** See `client-after-restore.md`.

**Test.** `TestNoTokenHidesAnother`, which also runs the manual's recipe for joining. It fails without the fix, and the script now passes.
