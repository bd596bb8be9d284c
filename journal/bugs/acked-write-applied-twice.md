# A write that had returned a token was applied again after a long partition

State: fixed. X74.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A grant's first try sat in a cut connection for seven minutes. The second succeeded, the grant was revoked, and then the first arrived.

**Cause.** Nothing bounded when a try arrives, and the log had forgotten its key.

**Fix.** A node's greeting gives the log's time. Each try carries a limit, a minute ahead by that clock, and a node proposes nothing for it once its own snapshot is past that. Tries begin within a minute of each other, and the log knows a key for longer. No wall clocks of client and node are compared. Other clients send no limit, and rely on keys lasting a day. So does this one while the log's time stands still, and against nodes of an earlier release.

**Cost.** One header on each write. If the log's time jumps ahead by over a minute, one try is refused and the client connects again.

**Test.** `TestATryCannotOutliveItsKey`, which gives the late try a key that the log does not know. It fails without the fix, and the script now passes. The longer life of keys would make the script pass too.
