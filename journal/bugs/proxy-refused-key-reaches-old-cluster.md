# An HTTP write under a key that had just been refused could land in an abandoned cluster

State: fixed.

**Found by** an independent tester (a model), working on the fix of [proxy-keys-split-clusters](proxy-keys-split-clusters.md).

**How it showed.** While a new key was being added, the old cluster acknowledged 6 of 12 revocations.

**Cause.** The proxy sends a refused key's request to the node that refused it, so that the node can say why. That node was never admitted, and the request was tied to no history.

**Fix.** Such a request names a history that no node has. A node that has taken the key since then refuses it with 503.

**Cost.** None.

**Test.** `TestANodeThatHasRefusedAKeyCarriesOutNothingUnderIt` fails without the fix.
