# Calls that waited for a node kept the proxy busy

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** With every node down and 4,000 checks waiting, the proxy used most of a core over gRPC, and several over HTTP.

**Cause.** Each waiting call ranked all the nodes again every 10 ms.

**Fix.** A standard call now sleeps until a link comes or goes, the routes change, a node refuses the key, or one of its time limits passes. Gathered checks share one look at the nodes every 10 ms, in which each check costs only a comparison of its deadline and its context.

**Result.** With 4,000 checks waiting, in one run of each program, the proxy went from 3.06 cores to under 0.01 over HTTP, and from 1.26 to 0.07 over gRPC. With 10 checks waiting it uses up to 0.07.

**Test.** `TestACallSleepsUntilANodeIsUp` counts 1,113 looks without the fix, and allows 10.
