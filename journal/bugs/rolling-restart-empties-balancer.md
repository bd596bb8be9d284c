# The manual's rolling restart could leave the balancer with no node

State: fixed in the manual's procedure.

**Found by** an independent tester (a model), working on the proxy and the balancer.

**How it showed.** In 6 of 30 rolling restarts of two nodes behind the shipped HAProxy, checks over HTTP/1.1 failed for a moment.

**Cause.** Status is clean as soon as the first node serves again, but the balancer learns that only at its next health check. It could hear of the second node's stop first.

**Fix.** The procedure waits 2 s after a clean status, as the Kubernetes manifests wait 5 s. With that, none of the tester's 14 restarts failed a check.

**Rejected.** Having status call a new node unready for 2 s. It cannot know how often a balancer checks, and every script that waits for a start would pay.

**Cost.** 2 s for each process. A script that follows the old procedure is as exposed as it was, or a little more, since the shipped balancer now [checks less often](balancer-drops-slow-handshake.md).

**Test.** None. The race is between an operator's script and HAProxy.
