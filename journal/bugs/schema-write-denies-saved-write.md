# `pemba schema write` said that nothing was done about a schema that it had saved

State: fixed.

**Found by** an independent tester (a model), working on the commands.

**How it showed.** The first reply was lost, and the retry was refused for the key's quota. The command printed only that refusal.

**Cause.** It had a retry loop of its own, which returned the last try's error.

**Fix.** It uses package `outcome`, as [the Go client](go-client-denies-reset-write.md) does, and so does `pemba erase`. Every command's connection now doubts a refusal that is not a node's, which covers the commit of an import.

**Cost.** None that was measured.

**Tests.** `TestASchemaIsDeniedOnlyIfANodeHasRefusedEveryTry` runs the shared table of cases.
