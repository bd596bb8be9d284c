# In a flood of writes, a node that applies them a little later gets a smaller share

State: open.

**Found by** a test of fairness that had been removed, and was put back by [a review](../loosened-tests.md).

**How it shows.** Eight nodes are each offered as many writes as the log commits. Four of them apply each record 50 ms after the rest. Those get 31% to 67% of an equal share, and their writes wait up to 5.6 s. Nothing is lost, and the rest are refused.

**Cause.** A node's window grows with how quickly its writes are delivered, and that includes applying them. The first 4 MiB of a flood are also taken for a burst and never refused, so they wait long on a node with a small share.

**Tried.** Not counting the first 100 ms of applying gave every node over a third of its share, but one write still waited 4 s against the test's 3.5. It was not kept, since it also lets a saturated node take on more than it can apply, and was not measured in a real flood.
A longer queue for nodes with small shares passed this test, gained nothing in a real flood, and was removed in c31bb0e5.

**Test.** `TestNoneOfEightNodesIsStarvedInAFloodForApplyingALittleLater` is expected to fail.
