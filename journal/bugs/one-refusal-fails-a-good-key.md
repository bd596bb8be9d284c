# One node's refusal of a key failed calls that another node would have taken

State: fixed.

**Found by** an independent tester (a model), as a lead from the code. A test then showed it.

**How it showed.** While a new key had reached only some nodes, the Go client's or the proxy's first calls got `PERMISSION_DENIED`. So did calls while the connection to a node that had the key was being made again.

**Cause.** With no connection up, the first refusal was final. A refusal comes at once, and a greeting only after the node has caught up.

**Fix.** A refusal ends a call only once the last try has failed for every node, or after a second without a connection.

**Cost.** With a wrong key and an endpoint that is silent, a client's first calls wait up to a second for their error.

**Test.** `TestOneNodesRefusalOfAKeyFailsNoCallThatAnotherTakes` fails without the fix.
