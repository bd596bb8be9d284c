# A key with `rate=1` can never write the schema conditionally

State: open.

Found by an independent tester (a model), working on quotas.

**How it showed.** `pemba schema write --read-at` was refused for its quota on an idle node, however long it waited. Through a proxy it needs `rate=3`.

**Cause.** The client first makes another call under the same key, to prove that no node of version 6 will ignore the condition.

**What is left to try.** Delete that call once rolling upgrades start only from version 7.

**Test.** `TestAConditionalWriteOfTheSchemaFitsAnyRate` is an expected failure.
