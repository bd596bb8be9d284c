# A key that was first used during an outage was refused by the proxy for good

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** The proxy's endpoint was down, and other keys worked through nodes that it had learned.

**Cause.** A new router borrowed a connected sibling's list of nodes once, and none was connected then.

**Fix.** All routers share [one directory](proxy-keys-split-clusters.md), which also outlives an idle hour.

**Cost.** None.

**Test.** `TestAKeyThatIsFirstUsedInAnOutageFindsTheNodesAfterIt` fails without the fix.
