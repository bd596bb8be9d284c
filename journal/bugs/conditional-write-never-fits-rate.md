# A key with `rate=1` can never write the schema conditionally

State: fixed.

Found by an independent tester (a model), working on quotas.

**How it showed.** `pemba schema write --read-at` was refused for its quota on an idle node, however long it waited. Through a proxy it needs `rate=3`.

**Cause.** The client first makes another call under the same key, to prove that no node of version 6 will ignore the condition.

**Fix.** The Go client and the proxy [refuse a node of version 6](../floor-of-version-7.md) as it greets them, and make no such call. A response that does not confirm the header is an error.
The command is not greeted, so it still asks first. But it asks once, where it asked before each try, and then waits as long as the key's quota says.

**Cost.** A balancer that drops the header is now reported by the Go client and the proxy only after the write. At `rate=1` the command takes a second longer.

**Tests.** `TestAConditionalWriteOfTheSchemaFitsAnyRate` was an expected failure. `TestTheCommandWritesASchemaConditionallyAtTheLeastRate` covers the command.
