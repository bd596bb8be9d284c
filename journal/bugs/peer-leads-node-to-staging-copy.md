# One node of a staging copy led the real nodes to its voters

State: fixed. It came with [the second fix for a missed swap](node-misses-lone-swap.md), and was in no release.

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** The voters were stopped and copied, and the copy was started with the same credentials, and had a voter changed. One of its nodes had the address of a stopped real node.
The real nodes went over to the copy's voters and stayed there. They allowed by its grants, and a revocation that they acknowledged was lost with it.

**Cause.** A node with no healthy voter asked other nodes who the voters are. A copy has the cluster's name, and its epoch passes for the log's own at a node that has heard nothing since the copy was taken.

**Fix.** Nodes are no longer asked, and no longer answer.

**Considered.** Taking a node's word only within one epoch would keep most of the gain. It would be a third try at rules for whom to believe, for the sake of a refusal that a restart ends.

**Cost.** A node that misses the swap of all its voters is again stranded if those have stopped.

**Test.** `TestANodeTakesNoOtherNodesWordForItsVoters` fails without the fix. The tester's script passes.
