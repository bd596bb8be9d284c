# In Node.js, a session's consistent filter could never fit its key's rate

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** With a rate of 100, a fully consistent filter of 120 ids was always refused.

**Cause.** With both a token and `fullyConsistent`, the whole call was made twice, and the first put the key in debt.

**Fix.** As in the Go client, the first call is only a probe: a filter of no ids, or a count to 1. The second waits out the probe's own share of the rate, once. A check, a cover and a list of grants are still their own probes.

**Cost.** None.

**Tests.** "a filter may be large, and a consistent one is charged once" fails without the fix.
