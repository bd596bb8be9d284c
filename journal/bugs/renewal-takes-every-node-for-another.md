# Renewing an import's parts took every node for another
State: fixed.

**Found by** reading the nodes' logs after a large load.

**How it showed.** Each renewal or abandoning of parts logged "a node did not say which parts it holds" once for every node. It also waited up to 10 s for a slow node that it did not need. The parts were renewed and removed all the same.

**Cause.** A reply must [name its node](import-counts-one-node-twice.md), and that to a renewal did not. So no reply counted towards a majority.

**Fix.** It names its node.

**Test.** `TestARenewalOfPartsDoesNotWaitForANodeThatItDoesNotNeed` fails without the fix.
