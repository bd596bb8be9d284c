# A key with `rate=1` can never write the schema conditionally

State: fixed, but the first try may still be refused.

Found by an independent tester (a model), working on quotas.

**How it showed.** `pemba schema write --read-at` was refused for its quota on an idle node, however long it waited. Through a proxy it needs `rate=3`.

**Cause.** The client first makes another call under the same key, to prove that no node of version 6 will ignore the condition.

**Fix.** The command asks once, where it asked before each try, and then waits as long as the key's quota says. The Go client and the proxy remember the answer for 10 s, so a retry needs no further call.

**What failed.** They first made no such call at all, since they now [refuse a node of version 6](../floor-of-version-7.md) as it greets them. An independent reader (a model) saw that a balancer which drops the header then has the schema overwritten, where version 7 refused. That is worse, so the call is back.

**What is left.** With `rate=1`, the first try through the Go client or the proxy is refused for its quota. Nodes could confirm the header as they greet, with no charge.

**Tests.** `TestTheRetryOfAConditionalWriteOfTheSchemaFitsAnyRate`, `TestTheCommandWritesASchemaConditionallyAtTheLeastRate` and `TestNoSchemaIsWrittenThroughABalancerThatDropsItsCondition`. `TestAConditionalWriteOfTheSchemaFitsAnyRate` is an expected failure for the first try.
