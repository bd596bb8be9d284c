# A key with `rate=1` can never write the schema conditionally

State: fixed.

Found by an independent tester (a model), working on quotas.

**How it showed.** `pemba schema write --read-at` was refused for its quota on an idle node, however long it waited. Through a proxy it needs `rate=3`.

**Cause.** The client first makes another call under the same key, to prove that no node of version 6 will ignore the condition.

**Fix.** The command asks once, where it asked before each try, and then waits as long as the key's quota says. The Go client and the proxy remember the answer for 10 s, so a retry needs no further call.

**What failed.** They first made no such call at all, since they now [refuse a node of version 6](../floor-of-version-7.md) as it greets them. An independent reader (a model) saw that a balancer which drops the header then has the schema overwritten, where version 7 refused. That is worse, so the call is back.

**The first try.** With `rate=1`, that was still refused through the Go client or the proxy. A node now confirms the header on a health check too, which no quota counts, and clients ask that first. A node of version 7 or a proxy does not answer it, so the charged call follows there.
To confirm it in the greeting would not do, since a balancer may treat a stream's headers otherwise than a call's, and a test has one that does.

**Tests.** `TestTheRetryOfAConditionalWriteOfTheSchemaFitsAnyRate`, `TestTheCommandWritesASchemaConditionallyAtTheLeastRate` and `TestNoSchemaIsWrittenThroughABalancerThatDropsItsCondition`. `TestAConditionalWriteOfTheSchemaFitsAnyRate` is for the first try, and fails without its fix.
