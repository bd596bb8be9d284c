# A very deep chain of groups is left out of a skeleton that it would fit

State: open. Found while fixing [the charge for labels](relabel-charge-omits-type.md).

**How it shows.** A tree of 100,000 groups fits in a budget with a sixth to spare, and a chain of as many is left out. A real node allows charges 16 MiB more, so there the chain must be far longer. No answer is wrong.

**Cause.** Labelling climbs by Tarjan's algorithm, whose stacks are as deep as the chain. They are slices that are copied as they grow, and are charged about 60 bytes for each level. That is more than a group takes in the graph.

**What is left to try.** Pearce's form of the algorithm, with stacks in pages, needs 12 bytes for each level. So much is charged already for the new labels and the regions, which are made only afterwards. It has not been tried.

**Test.** `TestAChainOfGroupsFitsWhereATreeOfAsManyDoes` is expected to fail.
