# A Go client behind the proxy never followed a restore

State: fixed. It came with [another fix](stray-taken-for-successor.md), so no release has it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** The proxy followed a restore, and its Go client failed every call until it was restarted.

**Cause.** The proxy answers health checks itself, and names no history. The client's census took that for silence, which counts against a restore.

**Fix.** An answer that names no history now counts for nothing. The proxy takes its own census.

**Cost.** A census learns nothing through any other front that answers or refuses gRPC's health checks itself.

**Test.** `TestAClientOfAProxyFollowsARestore` fails without the fix.
