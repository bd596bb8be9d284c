# The package for Node.js dropped a check's `consistency`

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** A check that was moved over from the official client ran with no token, so it could be 5 s stale.

**Cause.** Only writes refused unknown fields. Reads picked out those that they knew. The watcher also ignored `fullyConsistent`, and yielded the answers of removed checks.

**Fix.** Every call refuses a field, an option or an argument that it would not send, at any depth. The watcher honours `fullyConsistent`, and drops what comes for a removed check.

**Cost.** A program that passes extra fields to a read must leave them out.

**Tests.** "a call sends all that it was given, or is refused at once" fails without the fix. So does the watcher's test against a stand-in for a node.
