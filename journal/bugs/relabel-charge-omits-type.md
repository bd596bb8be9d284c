# The charge for labelling groups had them left out of a skeleton that they fitted

State: fixed. No released version has it.

Found by an independent tester (a model), trying the [bounds on the skeleton's memory](../skeleton-upkeep.md).

**How it showed.** A node with 3 million nested groups read a second skeleton, said that a type does not fit, and replaced a whole skeleton with an empty one. A first read did the same if the groups nearly filled the budget.

**Cause.** A read ends by labelling its groups, which takes over half as much again as they do. That had become a charge, and its refusal was taken for a fact about the data. It was refused because of the first graph, or because charges had only a quarter of the budget.

**Fix.** A refusal that another graph, edits or other charges may have caused blames no type. The first graph is given up, and the second is read again. Charges may pass the budget by half, which is enough for a graph of nothing but groups.

**Cost.** Where two graphs fit but the second's labelling does not, the node goes without a skeleton for one read. Groups that nearly fill the budget can still be left out if they form chains millions deep, whose stacks are charged too.

**Test.** `TestGroupsThatFitAreNotLeftOutForTheMemoryThatLabellingThemTakes`.
