# A traced check that was handed over took gigabytes on the peer

State: fixed.

**Found by** an independent tester (a model), working on the core.

**How it showed.** A node that was behind its token handed on a bulk check of 600 traced items, under a schema of 3.5 MB. The peer peaked at 2,789 MiB.

**Cause.** Each trace holds the schema, and the peer encoded the reply with no grant.

**Fix.** A call with tracing is not handed over, and a peer refuses one from an earlier release. Other calls that a peer takes are charged to its budget.

**Cost.** A traced call waits for its own node to reach the token.

**Test.** `TestACallWithTracingIsNotHandedOver` fails without the fix. The script passes.
